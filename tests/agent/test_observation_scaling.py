"""t-clients-3, t-devices-1 and t-devices-3: `Actor` acts on scaled inputs, or refuses with an error."""

import logging
from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.identity import read_identity, write_identity
from fleetgrad.agent.observation_scaling import ObservationScaling
from fleetgrad.errors import InputError
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.network import select_actions
from fleetgrad.protocol.messages import DeviceFault
from tests.agent.harness import HOUR, Controller
from tests.agent.test_actor import BASIS, OBSERVATION, SPEC, create_policy, get_deployed_action, run_episode
from tests.agent.test_lease import may_act
from tests.agent.test_stable_sync import acts_on, create_world, promote_version
from tests.agent.vectors import IDENTITY

POLICY, OFFSETS, SCALES = create_policy(1), (50.0, 12.0, 0.0), (10.0, 8.0, 1.0)
UNSCALED_OBSERVATION = OBSERVATION * SCALES + OFFSETS
SCALINGS = [(SCALES, OFFSETS), ((0.01,) * 3, (0.0,) * 3), ((1.0,) * 3, (0.0, 0.0, 0.5))]


def add_scaling(scales=SCALES, offsets=OFFSETS, policy=POLICY):
    return replace(policy, observation_scaling=ObservationScaling(offsets, scales))


def test_provisioning_file_keeps_the_scaling(tmp_path):
    identity = replace(IDENTITY, spec=SPEC, observation_offset=OFFSETS, observation_scale=SCALES)
    write_identity(path := tmp_path / "device.json", identity)
    assert read_identity(path) == identity
    write_identity(path, replace(identity, observation_scale=(1.0,)))
    with pytest.raises(InputError, match="observation_size=3"):
        read_identity(path)


def test_actor_that_no_runtime_knows_scales_for_a_downloaded_restored_and_stable_policy():
    device = Controller(world := create_world(SPEC))
    device.identity = replace(device.identity, observation_offset=OFFSETS, observation_scale=SCALES)
    device.start_agent()

    def assert_scaled_action():
        policy = device.agent.policy
        action = Actor(BASIS, 0, is_scaled=False).select_action(policy, UNSCALED_OBSERVATION)
        assert action == select_actions(SPEC, BASIS.reconstruct(policy.coefficients), OBSERVATION[None])[0]

    def assert_scaled_action_across_a_restart():
        assert_scaled_action()
        device.restart_process()
        device.agent.poll(device.get_clock_time())
        assert_scaled_action()

    world.run_until(lambda: may_act(device), HOUR)
    assert_scaled_action_across_a_restart()
    version = promote_version(world, 5)
    world.run_until(lambda: acts_on(device, version), 2 * HOUR)
    assert device.agent.policy.is_stable
    assert_scaled_action_across_a_restart()


@pytest.mark.parametrize(("scales", "offsets"), SCALINGS)
def test_actor_applies_the_provisioned_scaling(scales, offsets):
    actor = Actor(BASIS, 0, is_scaled=False)
    action = actor.select_action(add_scaling(scales, offsets), OBSERVATION * scales + offsets)
    assert action == pytest.approx(get_deployed_action(POLICY), abs=1e-6)


@pytest.mark.parametrize("spec", [SPEC, replace(SPEC, action_kind="discrete", action_size=3)])
@pytest.mark.parametrize("episode_count", [0, 2])
@pytest.mark.parametrize(
    ("scales", "offsets", "is_scaled"), [*((*scaling, None) for scaling in SCALINGS), ((), (), False)]
)
def test_undetermined_input_gives_a_fault_and_no_action_or_gradient(
    spec, episode_count, scales, offsets, is_scaled, caplog
):
    """Firmware for release 0.8.0 passes no `is_scaled`, whether or not it scales."""
    actor = Actor(BlockBasis(spec), episode_count, is_scaled=is_scaled)
    policy = add_scaling(scales, offsets, create_policy(1, spec))
    for _ in range(60):
        assert run_episode(actor, policy, [-1.0, -2.0]) == [None, None]
        assert actor.source.fault == DeviceFault.INVALID_SENSOR
    assert actor.source.provide_gradient(None) is None
    (record,) = (record for record in caplog.records if "pass is_scaled=True" in record.getMessage())
    assert record.levelno == logging.ERROR


@pytest.mark.parametrize(
    ("scales", "offsets", "is_scaled"),
    [
        (SCALES, OFFSETS, True),
        ((6.25,) * 3, (0.0,) * 3, True),
        ((1.0,) * 3, (0.0,) * 3, None),
        ((), (), True),
        ((), (), None),
    ],
)
def test_firmware_that_scales_keeps_acting(scales, offsets, is_scaled, caplog):
    actor, policy = Actor(BASIS, 0, is_scaled=is_scaled), add_scaling(scales, offsets)
    assert actor.select_action(policy, OBSERVATION) == get_deployed_action(POLICY)
    for observation in np.random.default_rng(0).normal(0, 8, (500, 3)):
        assert actor.select_action(policy, observation) is not None
    assert [record.levelno for record in caplog.records] == [logging.WARNING] * (not (scales or is_scaled))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="t-clients-3: the file lacks the scaling")
def test_unscaled_observations_are_refused_without_a_provisioned_scaling():
    assert Actor(BASIS, 0).select_action(POLICY, UNSCALED_OBSERVATION) is None
