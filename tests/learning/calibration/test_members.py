"""Calibrated members are valid, whatever the fleet sends."""

import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.calibration.distribution import ParameterSpace
from fleetgrad.learning.calibration.members import create_calibrated_task, draw_member_indexes, draw_members
from fleetgrad.learning.calibration.state import create_initial_calibration, encode_calibration


@pytest.mark.parametrize("has_homes", [False, True])
def test_any_calibration_gives_valid_buildings_and_keeps_declared_members(has_homes):
    task, indexes = create_task(EnvironmentConfig(homes=has_homes, heating=True)), np.arange(800)
    space = ParameterSpace(task)
    state = create_initial_calibration(space)
    state = state._replace(knots=state.knots + np.linspace(-100, 100, state.knots.shape[1]))
    values = draw_members(space, state, indexes).values.T
    assert (values == values.clip(*space.limits.T)).all()
    assert (values == values.clip(*space.bounds.T)).all(axis=1).mean() > 0.1
    calibration = encode_calibration(space, state)
    assert len(calibration) <= 4096
    episodes = create_calibrated_task(task, calibration).start_episodes("simulator", indexes, indexes)
    for _ in range(task.horizon):
        assert np.isfinite(episodes.get_observations()).all()
        assert np.isfinite(episodes.step(np.zeros((len(indexes), 1)))[0]).all()


def test_parameters_that_rows_do_not_reveal_are_probed_most():
    space = ParameterSpace(create_task(EnvironmentConfig()))
    state = create_initial_calibration(space)
    state.correlations[0, 0] = 0.8
    indexes = draw_member_indexes(6000, b"calibration", np.random.default_rng(0))
    members = draw_members(space, state, indexes)
    coordinates = space.convert_to_coordinates(members.values[:, members.is_probe])
    outside_shares = (
        np.abs(coordinates - coordinates.clip(state.knots[:, :1], state.knots[:, -1:])) > 1e-6
    ).mean(axis=1)
    assert 0 < 3 * outside_shares[0] < outside_shares[1]


def test_cached_episodes_follow_the_calibration():
    task, indexes = create_task(EnvironmentConfig()), np.arange(8)
    space = ParameterSpace(task)
    state = create_initial_calibration(space)

    def observe_members(task, shift):
        calibration = encode_calibration(space, state._replace(knots=state.knots + shift))
        episodes = create_calibrated_task(task, calibration).start_episodes("simulator", indexes, indexes)
        episodes.step(np.ones((len(indexes), 1)))
        return episodes.get_observations()

    first, shifted, repeated = (observe_members(task, shift) for shift in (0, 0.5, 0))
    np.testing.assert_equal(repeated, first)
    np.testing.assert_equal(shifted, observe_members(create_task(EnvironmentConfig()), 0.5))
    assert not np.allclose(shifted, first)
