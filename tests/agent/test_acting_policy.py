"""The weights that choose each action agree with the reference model of docs/rollout.md."""

import errno
import random
from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.policy.spec import PolicySpec
from tests.agent.harness import HOUR, FailingStore
from tests.agent.rollout_model import CheckedController, ModelWorld

SPEC = PolicySpec(27, 1, "continuous", (160, 160), 0, block_count=64, lattice_step=2**-7, gradient_bits=4)
"""An update of every block has about 30 parts."""


def create_world(seconds=1500, rotation_versions=1):
    world = ModelWorld(SPEC, rotation_versions=rotation_versions)
    world.learner.max_delta = 20
    world.run_for(seconds)
    return world


def create_device(world, name="device", *arguments, **options):
    device = CheckedController(world, name, *arguments, **options)
    device.identity = replace(device.identity, root=world.root)
    device.has_gradients = False
    device.start_agent()
    return device


def get_digest(world, version):
    return world.archive.get_coefficients(version).digest


def wait_for_digest(device, digest, timeout_seconds=HOUR):
    return device.world.run_until(lambda: device.acting_digest == digest, timeout_seconds)


def create_stable_device(version=45, **options):
    world = create_world()
    device = create_device(world, **options)
    world.promote_digest(get_digest(world, version))
    wait_for_digest(device, get_digest(world, version))
    return world, device


def list_stable_parts(device, world):
    version = world.archive.state.stable_policy.version
    return [r.fetch.first_part for _, r in device.requests if r.fetch and r.fetch.target_version == version]


def start_download(world, device, version=20):
    world.promote_digest(get_digest(world, version))
    world.run_until(lambda: any(list_stable_parts(device, world)), HOUR)
    world.run_for(2)
    assert device.acting_digest != get_digest(world, version)


@pytest.mark.parametrize(
    "seed", [0, 1, *[pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 10)]]
)
def test_random_commands_agree_with_the_model(seed, monkeypatch):
    monkeypatch.setattr("os.urandom", random.Random(seed).randbytes)  # it draws the canary group
    world, rng = create_world(600, 30), random.Random(seed)
    devices = [create_device(world, f"device-{d}", d, 0.9, 0.05, seed) for d in (0.5, 20, 300)]

    def draw_digest():
        return rng.choice(list(world.origin_versions))

    def replace_while_stopped():
        world.set_share(0.0)
        world.run_for(rng.choice([5, 300]))
        world.promote_digest(draw_digest())
        world.set_share(1.0)

    commands = [
        (2, replace_while_stopped),
        (4, lambda: world.promote_digest(draw_digest())),
        (
            2,
            lambda: (
                world.phases[-1].stable_digest
                and world.promote_digest(None, rng.choice([0.0, 0.0, 0.5, 1.0]))
            ),
        ),
        (2, lambda: world.roll_back(draw_digest())),
        (2, lambda: world.set_share(0.0)),
        (5, lambda: world.set_share(1.0)),
        (1, world.update_job),
        (0.5, world.restore_cluster),
        (0.5, world.replace_key),
        (2, lambda: rng.choice(devices).restart_process()),
        (2, lambda: rng.choice(devices).start_agent()),
    ]
    for _, command in rng.choices(commands, [weight for weight, _ in commands], k=40):
        command()
        world.run_for(rng.choice([5, 60, 300, 900]))
    world.set_share(1.0)
    world.promote_digest(digest := draw_digest(), 0.0)
    for device in devices:
        wait_for_digest(device, digest, 6 * HOUR)


def test_stopped_device_does_not_return_to_a_replaced_stable_policy():
    world, device = create_stable_device()
    world.set_share(0.0)
    wait_for_digest(device, None, 300)
    world.promote_digest(get_digest(world, 20))
    world.set_share(1.0)
    world.run_until(lambda: device.acting_digest, HOUR)
    assert device.acting_digest == get_digest(world, 20)


def test_promotion_after_a_rollback_keeps_the_stable_policy_acting():
    world, device = create_stable_device(3)
    world.roll_back(get_digest(world, 48))
    world.run_for(900)
    start_download(world, device, 25)
    assert device.acting_digest == get_digest(world, 3)
    wait_for_digest(device, get_digest(world, 25))


@pytest.mark.parametrize(
    ("restart_name", "keeps_acting"), [("restart_process", True), ("start_agent", False)]
)
def test_replaced_policy_outlasts_a_restart_but_not_a_reboot(restart_name, keeps_acting):
    world, device = create_stable_device()
    start_download(world, device)
    getattr(device, restart_name)()
    world.run_for(5)
    assert device.acting_digest == (get_digest(world, 45) if keeps_acting else None)


def test_restart_on_a_full_disk_does_not_return_to_the_replaced_policy():
    world, device = create_stable_device(store=FailingStore())
    start_download(world, device)
    device.store.error_number = errno.ENOSPC
    wait_for_digest(device, get_digest(world, 20))
    device.acting_digest = None
    device.restart_process()
    world.run_for(1)
    assert device.acting_digest is None


@pytest.mark.parametrize("event", ["reboot", "canary"])
def test_stable_download_resumes(event):
    world, device = create_stable_device()
    start_download(world, device)
    first_part = max(list_stable_parts(device, world))
    device.requests.clear()
    device.start_agent() if event == "reboot" else world.promote_digest(None, 0.0)
    wait_for_digest(device, get_digest(world, 20))
    assert min(filter(None, list_stable_parts(device, world))) > first_part
    assert not device.store.read("stable-download")


@pytest.mark.parametrize("is_stable", [False, True])
def test_sessions_that_receive_few_parts_complete_a_download(is_stable):
    world = create_world()
    device = create_device(world)
    if is_stable:
        world.run_until(lambda: device.acting_digest, HOUR)
        start_download(world, device)
    world.commit_round = lambda: None
    device.draw_delays = lambda datagram: [0.5] * (len(datagram) < 500 or next(remaining_parts, False))
    for _ in range(40):
        remaining_parts = iter([True] * 2)
        device.start_agent()
        world.run_for(25)
        if device.acting_digest:
            return
    pytest.fail("40 sessions of 2 parts each completed no download")


def test_stable_policy_of_an_earlier_key_is_the_base_after_a_reboot():
    world, device = create_stable_device(20)
    generation = device.agent.key_generation
    world.replace_key()
    world.run_until(lambda: device.agent.key_generation > generation, HOUR, 0.1)
    device.start_agent()
    device.requests.clear()
    wait_for_digest(device, get_digest(world, 20))
    assert list_stable_parts(device, world) == [0]


def test_stable_device_polls_while_its_budget_stalls_the_newest_version():
    world = create_world(90)
    world.promote_digest(get_digest(world, 2))
    device = create_device(world, byte_budget=20_000)
    wait_for_digest(device, get_digest(world, 2))
    world.run_for(HOUR)
    del device.store.texts["policy"]
    device.start_agent()
    start_time = world.now
    world.run_for(HOUR)
    send_times = sorted(time for time, _ in device.polls + device.requests if time >= start_time)
    assert device.acting_digest == get_digest(world, 2) and max(np.diff([*send_times, world.now])) <= 200
    world.set_share(0.0)
    wait_for_digest(device, None, 300)


@pytest.mark.parametrize("delay_seconds", [20, 60, 200, 600])
@pytest.mark.parametrize("seed", range(3))
def test_replaced_key_ends_the_lease_within_the_limit_of_a_stop(delay_seconds, seed):
    world = create_world(60, 30)
    device = create_device(world, "device", delay_seconds, 0.0, 0.0, seed)
    world.run_for(2 * HOUR + 70 * seed)
    assert device.acting_digest
    world.replace_key()
    wait_for_digest(device, None, 300 + 2 * delay_seconds)
