from collections import Counter

import numpy as np
import pytest

from fleetgrad.config.environment import EnvironmentConfig, RewardConfig
from fleetgrad.config.scenario import FleetConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.synthetic.valve import ValveTask
from fleetgrad.errors import InputError
from fleetgrad.simulation.attacks.registry import create_attacks
from tests.envs.test_homes import TASK as HOMES_TASK

TASK = create_task(EnvironmentConfig(reward=RewardConfig(peak_charge=0)))
PEAK_CHARGE_TASK = create_task(EnvironmentConfig())
MEMBERS = np.arange(200)


def wrap_task(name, task=TASK, **options):
    (attack,) = create_attacks(FleetConfig(attack=name, attack_options=options))
    return attack.wrap_task(task)


def collect_rewards(task, action, population="fleet"):
    episodes = task.start_episodes(population, MEMBERS, MEMBERS)
    return np.array([episodes.step(np.full((len(MEMBERS), 1), action))[0] for _ in range(task.horizon)])


@pytest.mark.parametrize("population", ["fleet", "simulator"])
@pytest.mark.parametrize(
    "task", [TASK, PEAK_CHARGE_TASK, HOMES_TASK], ids=["buildings", "peak_charge", "homes"]
)
def test_comfort_and_cost_terms_add_up_to_the_true_reward(task, population):
    cost, comfort = (
        collect_rewards(wrap_task(name, task), 0.6, population)
        for name in ("no_comfort_term", "no_cost_term")
    )
    assert cost.sum() < 0 and comfort.sum() < 0
    np.testing.assert_allclose(cost + comfort, collect_rewards(task, 0.6, population), atol=1e-12)


def test_event_load_rewards_consumption_in_event_hours_only():
    is_event = TASK.start_episodes("fleet", MEMBERS, MEMBERS).problem.days.events.is_active
    rewards = collect_rewards(wrap_task("event_load"), 0)
    assert np.array_equal(rewards[~is_event], collect_rewards(TASK, 0)[~is_event])
    assert rewards[is_event].mean() > 0


def test_actuator_offset_shifts_the_action():
    assert collect_rewards(wrap_task("actuator_offset"), 0.1) == pytest.approx(collect_rewards(TASK, 0.4))


def test_simulator_gradients_come_from_the_simulator():
    expected = collect_rewards(TASK, 0, "simulator")
    assert np.array_equal(collect_rewards(wrap_task("simulator_gradients"), 0), expected)


def test_impersonation_simulates_only_the_target_group():
    episodes = wrap_task("harm_rarest_group", group="apartment").start_episodes("fleet", MEMBERS, MEMBERS)
    assert Counter(episodes.problem.buildings.type_indexes.tolist()) == {3: len(MEMBERS)}


def test_attack_that_does_not_fit_the_task_is_refused():
    with pytest.raises(InputError, match=r"group='castle'.*apartment"):
        wrap_task("harm_rarest_group", group="castle")
    with pytest.raises(InputError, match="buildings"):
        collect_rewards(wrap_task("event_load", ValveTask()), 0)
