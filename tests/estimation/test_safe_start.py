import numpy as np
import pytest

from fleetgrad.agent.policy_sync import PolicySync
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.network import select_actions
from fleetgrad.protocol.messages import Fetch
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import list_parts

TASK = create_task(load_scenario(None).environment)
INDEXES = np.arange(2000)


def plan_setback(days):
    return np.where(days.is_occupied, 0.1, 0.8)


def plan_too_few_hours(days):
    return np.zeros(23)


def balance_pole(observations):
    return observations[:, 2] + observations[:, 3] > 0


def damp_pendulum(observations):
    return -observations[:, 2:] / 8  # the angular velocity is at most 8


def download_initial_policy(directory, *overrides):
    """Return the spec, the parameters that a new device installs, and the number of datagrams."""
    archive = Archive(directory / "archive.sqlite")
    archive.append_entries([create_genesis_entry(load_scenario(None, overrides).job)])
    sync, fetch = PolicySync(archive.state.spec), Fetch(0, part_count=8)
    parts = list_parts(UpdateSource(archive), fetch)
    for part in parts * 2:  # the device polls again while the head is still version 0
        sync.add_part(part, fetch, sync.verified, 0)
    assert (sync.installed.version, sync.installed.coefficients.digest) == (0, archive.state.policy_digest)
    archive.close()
    return sync.spec, BlockBasis(sync.spec).reconstruct(sync.installed.coefficients), len(parts)


@pytest.mark.parametrize(("peak_charge", "min_return"), [(0, -3.0), (12, -3.5)])
def test_default_version_0_is_near_the_schedule_and_fits_one_datagram(tmp_path, peak_charge, min_return):
    """The tuned schedules have -2.77 and -3.23, and the thermostat -4.23."""
    override = f"environment.reward.peak_charge={peak_charge}"
    spec, parameters, part_count = download_initial_policy(tmp_path, override)
    task = create_task(load_scenario(None, [override]).environment)
    assert evaluate_returns(spec, parameters, task, INDEXES, INDEXES).mean() > min_return
    assert part_count == 1


def test_version_0_imitates_a_schedule_by_import_path_and_may_have_several_parts(tmp_path):
    spec, parameters, part_count = download_initial_policy(
        tmp_path,
        f"policy.initial_schedule={__name__}:plan_setback",
        "policy.hidden_sizes=[24]",
        "policy.lattice_step=1e-5",
    )
    episodes = TASK.start_episodes("evaluation", INDEXES, INDEXES)
    expected = plan_setback(episodes.problem.days)[0]
    np.testing.assert_allclose(
        select_actions(spec, parameters, episodes.get_observations())[:, 0], expected, atol=0.05
    )
    assert part_count > 1


@pytest.mark.parametrize(
    ("name", "controller"), [("CartPole-v1", balance_pole), ("Pendulum-v1", damp_pendulum)]
)
def test_version_0_imitates_a_function_of_the_unscaled_observations_of_any_task(tmp_path, name, controller):
    overrides = [
        f"environment.name={name}",
        "environment.horizon=200",
        f"policy.initial_schedule={__name__}:{controller.__name__}",
        "policy.hidden_sizes=[24]",
    ]
    spec, parameters, _ = download_initial_policy(tmp_path, *overrides)
    task = create_task(load_scenario(None, overrides).environment)
    indexes, expected = INDEXES[:20], 0
    episodes = task.start_episodes("evaluation", indexes, indexes)
    for _ in range(task.horizon):
        expected += episodes.step(1 * controller(episodes.raw_observations))[0].mean()
    actual, untrained = (
        evaluate_returns(spec, values, task, indexes, indexes).mean()
        for values in (parameters, BlockBasis(spec).initial_parameters)
    )
    assert abs(actual - expected) < 0.05 * abs(untrained - expected)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        (["policy.initial_schedule=missing:plan"], "cannot import 'missing:plan'"),
        ([f"policy.initial_schedule={__name__}:plan_too_few_hours"], r"shape \(23,\)"),
        (
            [f"policy.initial_schedule={__name__}:plan_too_few_hours", "environment.name=CartPole-v1"],
            "indexes below 2",
        ),
        (["policy.initial_schedule=a:b", "policy.initial_weights=file"], "conflicts with initial_weights"),
    ],
)
def test_invalid_schedule_is_refused_with_the_cause(tmp_path, overrides, message):
    with pytest.raises(InputError, match=message):
        create_genesis_entry(load_scenario(None, overrides).job)
