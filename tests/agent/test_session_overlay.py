"""A full disk still records the traffic, in space that the agent has preallocated."""

import errno

import pytest

from fleetgrad.agent.store import FileStore
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_lease import may_act


class FullFileStore(FileStore):
    is_full = False

    def write(self, name, document):
        if self.is_full and document:
            raise OSError(errno.ENOSPC, "cannot write")
        super().write(name, document)


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    return FullFileStore(tmp_path)


def start_device_and_fill_disk(world, store, **options):
    device = Controller(world, store=store, **options)
    world.run_until(lambda: may_act(device), HOUR)
    store.is_full = True
    return device


@pytest.mark.parametrize("uptimes", [[HOUR], [1800, 10, 1800]], ids=str)
def test_budget_holds_if_a_full_disk_recovers_at_a_reboot(store, uptimes):
    """recorded-18a."""
    device = start_device_and_fill_disk(world := World(), store, byte_budget=60_000)
    world.change_blocks(200)
    for uptime_seconds in uptimes:
        world.run_for(uptime_seconds)
        device.start_agent()
    store.is_full, recovery_time = False, world.now
    world.run_for(2 * HOUR)
    assert device.compute_max_hourly_bytes() <= 60_000
    assert device.sum_bytes(recovery_time) > 30_000


@pytest.mark.parametrize("byte_budget", [30_000, 300_000])
@pytest.mark.parametrize("uptime_seconds", [10, 60, 600])
def test_reboots_on_a_full_disk_use_the_budget_and_do_not_exceed_it(store, byte_budget, uptime_seconds):
    """review-14 (0.8.0)."""
    device = start_device_and_fill_disk(world := World(), store, byte_budget=byte_budget)
    world.change_blocks(100)
    while world.now < HOUR:
        device.start_agent()
        world.run_for(uptime_seconds)
    assert byte_budget / 4 < device.compute_max_hourly_bytes() <= byte_budget


@pytest.mark.parametrize("byte_budget", [10_000, 30_000, 300_000])
@pytest.mark.parametrize("has_changing_address", [False, True])
def test_device_acts_soon_after_a_reboot_on_a_full_disk(store, byte_budget, has_changing_address):
    """review-14 (0.8.0) and outlier-4."""
    device = start_device_and_fill_disk(world := World(SMALL_SPEC), store, byte_budget=byte_budget)
    device.has_gradients = False
    world.run_for(2 * HOUR)
    if has_changing_address:
        device.get_source_host = lambda: str(device.rng.random())
    device.start_agent()
    world.run_until(lambda: may_act(device), 10)


def test_restored_reservations_do_not_delay_the_first_fetch_on_a_full_disk(store):
    """followup-5."""
    device = Controller(World(), delay_seconds=40, store=store)
    device.world.run_for(60)
    assert device.requests and not device.replies
    store.is_full = True
    device.requests.clear()
    device.start_agent()
    device.world.run_for(1)
    assert device.requests


def test_later_session_supersedes_the_overlay(store):
    device = start_device_and_fill_disk(world := World(), store)
    world.run_for(600)
    store.is_full = False
    world.change_blocks(100)
    world.run_for(900)
    device.start_agent()
    assert device.agent.get_metered_bytes(device.get_clock_time()) > 0.95 * device.sum_bytes()


def test_interrupted_overwrite_keeps_the_previous_document(store, tmp_path):
    store.preallocate("name")
    assert store.read_overwritten("name") is None
    for value in range(4):
        previous, content = store.read_overwritten("name"), (tmp_path / "name").read_bytes()
        store.overwrite("name", {"value": value})
        complete = (tmp_path / "name").read_bytes()
        end = 8 + next(index for index, byte in enumerate(complete) if byte != content[index])
        (tmp_path / "name").write_bytes(complete[:end] + content[end:])
        assert store.read_overwritten("name") == previous
        (tmp_path / "name").write_bytes(complete)
        store.preallocate("name")
        assert (store.read_overwritten("name"), len(complete)) == ({"value": value}, len(content))
    with pytest.raises(OSError, match="above the reserved"):
        store.overwrite("name", {"value": "x" * len(content)})
