"""Open bugs of the agent."""

import errno
import itertools
import shutil
import subprocess
import sys
import time

import pytest

from fleetgrad.agent.store import FileStore
from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_budget import restart_with_unanswered_fetches_on_a_full_disk
from tests.agent.test_lease import FailingStore, may_act, restart_offline
from tests.agent.test_settings import PROVISIONED, update_job
from tests.agent.test_short_sessions import run_sessions
from tests.c_client.conftest import build_programs
from tests.c_client.harness import CDevice
from tests.c_client.test_program import (
    create_gateway,
    fetch_policy,
    limit_file_size,
    roll_back_policy,
    start_waiting_submit,
)
from tests.c_client.test_retries_in_flight import terminate_fetch_after_rollback
from tests.c_client.test_rollback_progress import fail_after_download, fetch_with_one_reply


@pytest.fixture(scope="module")
def c_program(tmp_path_factory):
    return build_programs(tmp_path_factory.mktemp("build"), "CFLAGS=-O0") / "fleetgrad-client"


@pytest.fixture
def c_device(c_program, tmp_path):
    with CDevice(c_program, tmp_path, create_gateway()) as device:
        device.world.commit_round()
        assert fetch_policy(device, "--activity", "1")["may_act"]
        yield device


@pytest.mark.xfail(strict=True, reason="recorded-8: a disk that refused every write has no trace of the stop")
def test_stop_outlasts_a_disk_that_recovers_only_at_the_restart():
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore(), get_unix_time=lambda: world.now)
    world.run_until(lambda: may_act(device), 60)
    device.store.error_number = errno.EROFS
    world.commit_entry(create_rollout(0.0))
    world.run_until(lambda: not may_act(device), HOUR)
    device.store.error_number = 0
    restart_offline(device)
    assert not may_act(device)


@pytest.mark.xfail(strict=True, reason="recorded-18: each start on a full disk gets the budget of 3 minutes")
def test_budget_holds_through_a_restart_every_minute_on_a_full_disk():
    world = World()
    world.change_blocks(40)
    device = Controller(world, store=FailingStore(), byte_budget=30_000)
    device.store.error_number = errno.ENOSPC
    for _ in range(60):
        world.run_for(60)
        device.start_agent()
    assert device.compute_max_hourly_bytes() <= 30_000


@pytest.mark.xfail(strict=True, reason="client-1a: until the first reply, a fetch relies on the wall clock")
@pytest.mark.parametrize("loss", [0.0, 1.0])
def test_full_budget_holds_if_the_clock_steps_forward_at_each_restart(loss):
    world, offset = World(), 0
    world.change_blocks(200)
    device = Controller(world, get_unix_time=lambda: world.now + offset, byte_budget=30_000)
    world.run_for(2900)
    device.loss = loss
    for _ in range(60):
        offset += 2 * HOUR
        run_sessions(device, 1, 10, 10)
    assert device.compute_max_hourly_bytes() <= 30_000


@pytest.mark.xfail(strict=True, reason="recorded-8a: neither the disk nor the cluster has the revocation")
def test_revocation_on_a_read_only_disk_outlasts_a_restart_and_a_restore():
    world = World(SMALL_SPEC)
    device = Controller(world, store=FailingStore())
    world.run_until(lambda: may_act(device), 60)
    device.store.error_number = errno.EROFS
    world.commit_entry(Revocation([device.agent_index]))
    world.run_until(lambda: not may_act(device), HOUR)
    restored = Controller(World(SMALL_SPEC), store=device.store)
    restored.world.run_until(restored.count_applied, HOUR)
    assert not may_act(restored)


@pytest.mark.xfail(strict=True, reason="recorded-8a: neither the disk nor the cluster has the revocation")
def test_c_revocation_on_a_read_only_disk_outlasts_a_restore(c_device):
    for name in ("lock", "revoked"):  # unlike a file mode, a symlink loop also fails the writes of root
        (c_device.state_directory / name).unlink(missing_ok=True)
        (c_device.state_directory / name).symlink_to(name)
    c_device.world.commit_entry(Revocation([2]))
    c_device.run_command("fetch")
    c_device.gateway = create_gateway()
    c_device.gateway.world.commit_round()
    assert not fetch_policy(c_device)["may_act"]


@pytest.mark.xfail(strict=True, reason="lease-5: the original directory has no trace of the copy's stop")
def test_return_to_the_original_state_directory_does_not_undo_a_stop(tmp_path):
    world = World(SMALL_SPEC)
    device = Controller(world, store=FileStore(tmp_path / "a"), get_unix_time=lambda: world.now)
    world.run_until(lambda: may_act(device), 60)
    device.store = FileStore(shutil.copytree(tmp_path / "a", tmp_path / "b"))
    world.commit_entry(create_rollout(0.0))
    run_sessions(device, 1, 60, 60)
    device.store = FileStore(tmp_path / "a")
    restart_offline(device)
    assert not may_act(device)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outlier-4: two refusals use the credit")
def test_changing_address_does_not_delay_the_policy_on_a_read_only_disk():
    world, hosts = World(SMALL_SPEC), map(str, itertools.count())
    device = Controller(world, store=FailingStore(), byte_budget=30_000)
    device.store.error_number = errno.EROFS
    device.get_source_host = lambda: next(hosts)
    world.run_for(60)
    assert may_act(device)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="outlier-5: logging.shutdown waits")
def test_blocked_log_handler_does_not_block_the_exit():
    program = """
import logging, os
from fleetgrad.agent.runtime import logger
logging.basicConfig(stream=os.fdopen(os.pipe()[1], "w"))
logger.error("x" * 2**21)
"""
    subprocess.run([sys.executable, "-c", program], timeout=20, check=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trial-3: nothing reveals the unsaved fetch")
def test_submit_keeps_an_unsaved_fault_if_the_replay_refusal_is_lost(c_device):
    update_job(c_device.world, PROVISIONED)
    fetch_policy(c_device)
    (lock_path := c_device.state_directory / "lock").unlink()
    lock_path.symlink_to("lock")  # without the lock, a fetch writes no record
    fetch_policy(c_device, "--fault", "2")
    lock_path.unlink()
    c_device.gateway.steps = ["drop_last"]
    c_device.submit_gradient(c_device.write_gradient(0, c_device.world.version))
    (session,) = c_device.world.gateways[0].list_sessions()
    assert session.fault == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followup-5: reservations block the credit")
def test_restored_reservations_do_not_delay_the_first_fetch_on_a_full_disk():
    device = restart_with_unanswered_fetches_on_a_full_disk()
    device.world.run_for(1)
    assert device.requests


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="thermostat-2: the download cannot be saved")
def test_short_c_fetches_reach_a_lease_after_a_rollback_on_a_full_disk(c_device):
    roll_back_policy(c_device)
    assert any(fetch_with_one_reply(c_device, **limit_file_size(0))["may_act"] for _ in range(2))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="thermostat-2: each reply to submit is a stop")
def test_repeated_c_fetch_needs_one_reply_after_a_rollback_during_a_submit(c_device):
    roll_back_policy(c_device)
    fail_after_download(c_device)
    process = c_device.start_command("fetch", "--timeout-seconds", "8")
    replies = c_device.take_replies()
    start_waiting_submit(c_device, c_device.write_gradient(0, 2))
    c_device.gateway.is_connected = False
    c_device.send_replies(*replies)
    assert c_device.wait_for_result(process).lines[-1]["may_act"]


@pytest.mark.slow
@pytest.mark.xfail(
    strict=False, raises=subprocess.TimeoutExpired, reason="linger-1: fetch waits for its retry (a race)"
)
def test_retries_do_not_delay_a_c_fetch_on_a_link_that_was_slow_before(c_device):
    for exit_timeout_seconds in (60, 2):
        process = c_device.start_command("fetch")
        replies = c_device.take_replies()
        time.sleep(4)
        c_device.send_replies(*replies)
        assert process.wait(exit_timeout_seconds) == 0
        c_device.discard_requests()


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, reason="marker-2: after a rollback, SIGTERM during the wait discards the result"
)
def test_c_fetch_prints_its_download_after_a_rollback_despite_sigterm(c_device):
    assert "version" in terminate_fetch_after_rollback(c_device).lines[-1]
