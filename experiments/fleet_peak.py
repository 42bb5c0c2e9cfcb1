"""Compares rewards that keep the fleet's peak down on scenarios/year.toml, and plots what each goal costs.

    python experiments/fleet_peak.py designs
    python experiments/fleet_peak.py trade-off --plot docs/images/year-trade-off.png

Each reward trains a small policy by Adam on true buildings, with no network and no adversary, so that the
results show the reward and not the learner. journal/decisions/fleet-peak.md has them.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from threadpoolctl import threadpool_limits

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.episodes import BuildingEpisodes
from fleetgrad.estimation.pathwise import iterate_pathwise_terms
from fleetgrad.estimation.trajectories import run_episodes
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.network import sum_sample_gradients
from fleetgrad.reports.evaluation import evaluate_policy

SCENARIO_PATH = Path("scenarios/year.toml")
SMALL_POLICY = ["policy.hidden_sizes=[48, 48]", "policy.block_count=1", "policy.action_std=0.03"]
STEP_COUNT, DAYS_PER_STEP, BUILDINGS_PER_DAY = 1500, 32, 8
METRIC_NAMES = ("cost", "event_kw", "discomfort_kelvin_hours", "fleet_peak_kw")


class ThresholdCharge:
    """The product's design: a quadratic charge above each building's own threshold for the day."""

    def __init__(self, task):
        pass

    def change_reward(self, problem, day_indexes):
        pass

    def observe_episodes(self, episodes, day_indexes):
        pass


class QuadraticCharge(ThresholdCharge):
    def change_reward(self, problem, day_indexes):
        problem.peak_charge = (0.0, problem.peak_charge[1])


class CongestionPrice(ThresholdCharge):
    """A price for each hour of the calendar, raised by dual ascent while the fleet exceeds a limit.

    The limit is 80% of the thermostats' peak of the season, or 97% of that of the day if this is higher.
    A cluster would commit the final prices.
    """

    def __init__(self, task):
        members, days = np.tile(np.arange(100), 365), np.arange(365).repeat(100)
        problem = task.create_problem("fleet", members, days, days)
        self._thermostat_load = self._average_power(problem.run_schedule(np.full((24, 1), 0.43)), 365)
        is_heating = problem.days.is_heating.reshape(365, -1).mean(axis=1) > 0.5
        peaks = [self._thermostat_load[:, is_selected].max() for is_selected in (is_heating, ~is_heating)]
        self._limits = np.maximum(
            0.8 * np.where(is_heating, *peaks), 0.97 * self._thermostat_load.max(axis=0)
        )
        self._prices = np.zeros((24, 365))

    @staticmethod
    def _average_power(transitions, day_count):
        return np.reshape([transition.power for transition in transitions], (24, day_count, -1)).mean(axis=2)

    def change_reward(self, problem, day_indexes):
        problem.power_prices = problem.power_prices + self._prices[:, day_indexes.repeat(BUILDINGS_PER_DAY)]

    def observe_episodes(self, episodes, day_indexes):
        sampled = self._average_power(episodes.problem.run_schedule(np.full((24, 1), 0.43)), DAYS_PER_STEP)
        ratios = (self._thermostat_load[:, day_indexes].mean(axis=0) + 0.1) / (sampled.mean(axis=0) + 0.1)
        excess = (
            ratios * self._average_power(episodes.transitions, DAYS_PER_STEP) / self._limits[day_indexes] - 1
        )
        self._prices[:, day_indexes] = np.maximum(self._prices[:, day_indexes] + 0.5 * excess, 0)


def ascend_returns(basis, start_episodes, rng):
    parameters, mean, mean_square = basis.initial_parameters, 0, 0
    for step in range(STEP_COUNT):
        episodes = start_episodes(step)
        trajectories = run_episodes(basis.spec, parameters, episodes, 24, rng)
        terms = next(iterate_pathwise_terms(basis.spec, [parameters], trajectories, episodes))
        deltas = [delta * terms.weights[0, :, None].astype(np.float32) for delta in terms.deltas[0]]
        gradient = sum_sample_gradients(basis.spec, trajectories.list_active_activations()[:-1], deltas)
        mean, mean_square = 0.9 * mean + 0.1 * gradient, 0.99 * mean_square + 0.01 * gradient**2
        rate = 0.008 * min(1, (step + 1) / 30) * (1 - step / STEP_COUNT)
        parameters = parameters + rate * mean / (np.sqrt(mean_square) + 1e-8)
    return parameters


def train_policy(design_class, weights, seed):
    overrides = [f"environment.reward.{name}={value}" for name, value in weights.items()]
    scenario = load_scenario(SCENARIO_PATH, SMALL_POLICY + overrides)
    task, rng = create_task(scenario.environment), np.random.default_rng(seed)
    basis, design = create_basis(scenario.policy, task), design_class(task)
    training_days, started = np.setdiff1d(np.arange(365), task.list_common_days()), []

    def start_episodes(step):
        if started:
            design.observe_episodes(*started.pop())
        day_indexes = rng.choice(training_days, DAYS_PER_STEP, replace=False)
        members, seeds = rng.integers(2**31, size=(2, DAYS_PER_STEP * BUILDINGS_PER_DAY))
        episodes = BuildingEpisodes(
            task.create_problem("fleet", members, seeds, day_indexes.repeat(BUILDINGS_PER_DAY))
        )
        design.change_reward(episodes.problem, day_indexes)
        started.append((episodes, day_indexes))
        return episodes

    return basis.spec, ascend_returns(basis, start_episodes, rng)


def measure_changes(run):
    """Return each metric's change from the thermostat's, in percent. The thermostat is the scenario's."""
    design_class, weights, seed = run
    with threadpool_limits(1):
        task = create_task(load_scenario(SCENARIO_PATH).environment)
        report = evaluate_policy(task, *train_policy(*run), include_bound=False)
    comparisons = {name: report.metrics[name] for name in METRIC_NAMES}
    comparisons["summer_fleet_peak_kw"] = report.metrics_by_season["cooling"]["fleet_peak_kw"]
    changes = {
        name: round(
            100 * comparison.differences["policy"].value / comparison.estimates["thermostat"].value, 1
        )
        for name, comparison in comparisons.items()
    }
    print(json.dumps({"design": design_class.__name__, **weights, "seed": seed, **changes}), flush=True)
    return changes


def plot_trade_off(runs, results, path):
    figure = Figure(figsize=(12, 3.8), layout="constrained")
    panels = [
        ("fleet_peak_kw", "Fleet peak", 0),
        ("cost", "Cost", -12),
        ("discomfort_kelvin_hours", "Discomfort", 0),
    ]
    for axes, (name, title, goal) in zip(figure.subplots(1, 3), panels, strict=True):
        for charge in dict.fromkeys(weights["peak_charge"] for _, weights, _ in runs):
            points = [
                (row["event_kw"], row[name])
                for run, row in zip(runs, results, strict=True)
                if run[1]["peak_charge"] == charge
            ]
            axes.plot(*zip(*points, strict=True), "o-", label=f"peak_charge = {charge}")
        axes.axhline(goal, color="0.5", linestyle="--", label="goals")
        axes.axvline(-50, color="0.5", linestyle="--")
        axes.set(title=f"{title}, % change", xlabel="Event load, % change")
    figure.axes[0].legend(frameon=False)
    figure.suptitle(
        "Changes from the best thermostat. From right to left: event_charge = 0, 0.4, 1.25 and 2.5"
    )
    figure.savefig(path, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("study", choices=["designs", "trade-off"])
    parser.add_argument("--plot", type=Path, default=Path("year-trade-off.png"))
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    if arguments.study == "designs":
        designs = [
            (ThresholdCharge, 0),
            (ThresholdCharge, 12),
            (QuadraticCharge, 0.5),
            (QuadraticCharge, 2),
            (CongestionPrice, 0),
        ]
        runs = [(design, {"peak_charge": charge}, seed) for design, charge in designs for seed in (1, 2, 3)]
    else:
        runs = [
            (ThresholdCharge, {"peak_charge": peak_charge, "event_charge": event_charge}, 1)
            for peak_charge in (0, 2, 12)
            for event_charge in (0, 0.4, 1.25, 2.5)
        ]
    with ProcessPoolExecutor(arguments.workers) as pool:
        results = list(pool.map(measure_changes, runs))
    if arguments.study == "trade-off":
        plot_trade_off(runs, results, arguments.plot)


if __name__ == "__main__":
    main()
