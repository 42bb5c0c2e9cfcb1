"""t-clients-3, t-devices-1 and t-devices-3: only `is_scaled` decides whether `Actor` scales observations."""

from dataclasses import replace

import numpy as np
import pytest

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.identity import read_identity, write_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.errors import InputError
from tests.agent.test_actor import BASIS, OBSERVATION, SPEC, create_policy, get_deployed_action
from tests.agent.vectors import IDENTITY

POLICY, OFFSETS, SCALES = create_policy(1), (50.0, 12.0, 0.0), (10.0, 8.0, 1.0)
UNSCALED_OBSERVATION = OBSERVATION * SCALES + OFFSETS


def create_actor(scales=SCALES, offsets=OFFSETS, **options):
    actor = Actor(BASIS, 0, **options)
    actor.source.observation_offset, actor.source.observation_scale = offsets, scales
    return actor


def test_actor_applies_the_scaling_of_the_provisioning_file(tmp_path):
    replicas = (replace(IDENTITY.replicas[0], host="127.0.0.1"),)
    identity = replace(
        IDENTITY, spec=SPEC, replicas=replicas, observation_offset=OFFSETS, observation_scale=SCALES
    )
    write_identity(path := tmp_path / "device.json", identity)
    actor = Actor(BASIS, 0, is_scaled=False)
    with AgentRuntime(read_identity(path), tmp_path / "state", BASIS, actor.source):
        assert actor.select_action(POLICY, UNSCALED_OBSERVATION) == get_deployed_action(POLICY)
    write_identity(path, replace(identity, observation_scale=(1.0,)))
    with pytest.raises(InputError, match="observation_size=3"):
        read_identity(path)


@pytest.mark.parametrize(
    ("scales", "offsets"), [(SCALES, OFFSETS), ((0.01,) * 3, (0.0,) * 3), ((1.0,) * 3, (0.0, 0.0, 0.5))]
)
def test_provisioned_scaling_applies_by_default(scales, offsets):
    """The loop of release 0.8.0's manual passes the environment's own observations, and no `is_scaled`."""
    action = create_actor(scales, offsets).select_action(POLICY, OBSERVATION * scales + offsets)
    assert action == pytest.approx(get_deployed_action(POLICY), abs=1e-6)


@pytest.mark.parametrize(
    ("scales", "offsets", "is_scaled"),
    [
        (SCALES, OFFSETS, True),
        ((6.25,) * 3, (0.0,) * 3, True),
        ((1.0,) * 3, (0.0,) * 3, None),
        ((), (), None),
    ],
)
def test_firmware_that_scales_keeps_acting(scales, offsets, is_scaled):
    actor = create_actor(scales, offsets, is_scaled=is_scaled)
    assert actor.select_action(POLICY, OBSERVATION) == get_deployed_action(POLICY)
    for observation in np.random.default_rng(0).normal(0, 8, (500, 3)):
        assert actor.select_action(POLICY, observation) is not None


def test_scaling_without_provisioned_values_is_an_error():
    with pytest.raises(InputError, match="observation_scale"):
        create_actor((), (), is_scaled=False).select_action(POLICY, OBSERVATION)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="t-clients-3: the file lacks the scaling")
def test_unscaled_observations_are_refused_without_a_provisioned_scaling():
    assert create_actor((), ()).select_action(POLICY, UNSCALED_OBSERVATION) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="t-clients-3: only the source has the scaling")
def test_actor_whose_source_the_runtime_lacks_applies_the_scaling(tmp_path):
    replicas = (replace(IDENTITY.replicas[0], host="127.0.0.1"),)
    identity = replace(
        IDENTITY, spec=SPEC, replicas=replicas, observation_offset=OFFSETS, observation_scale=SCALES
    )
    with AgentRuntime(identity, tmp_path / "state", BASIS, None):
        assert Actor(BASIS, 0).select_action(POLICY, UNSCALED_OBSERVATION) == get_deployed_action(POLICY)
