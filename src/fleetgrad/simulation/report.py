"""Evaluating versions on held-out episodes, and the report of a run."""

from collections import Counter
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor

import msgspec
import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.entries import EntryBody, Rollback, Round
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.task import Task
from fleetgrad.learning.evaluation import evaluate_returns
from fleetgrad.learning.imitation import load_schedule
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.simulation.device_checks import Candidate, DeviceChecks, RatedVersion
from fleetgrad.simulation.statistics import FleetStatistics


class CurvePoint(msgspec.Struct):
    hours: float
    version: int
    mean_return: float
    realized_return: float | None = None
    """Of buildings whose controllers check each version on their own model. None for other tasks."""
    realized_standard_error: float | None = None
    latest_version_share: float | None = None
    """The share of those controllers that act on this version."""


class GroupResult(msgspec.Struct):
    group: str
    final_return: float | None
    thermostat_return: float | None
    applied_count: int
    applied_per_online_hour: float | None
    refusal_counts: dict[str, int]
    refusal_rate: float


class Report(msgspec.Struct, kw_only=True):
    algorithm: str
    attack: str
    seed: int
    fleet_hours: float
    parameter_count: int
    committed_versions: int
    evaluation_episode_count: int
    final_return: float
    realized_return: float | None = None
    thermostat_return: float
    baseline_returns: dict[str, float]
    returns_by_hour: list[float]
    """Element h is the return after h fleet hours."""
    mean_bytes_per_online_hour: float
    max_bytes_in_any_hour: int
    mean_honest_online_count: float
    request_count: int
    honest_refusal_rate: float
    paused_rounds: dict[str, int]
    """By reason."""
    rollback_count: int
    committed_round_fraction: float = 0.0
    mean_adversary_bound: float = 0.0
    rounds_over_adversary_bound: int | None = None
    """Committed rounds with more adversarial rows than the bound. Only `simulate` counts them."""
    mean_row_count: float
    mean_diagnostics: dict[str, float]
    wall_seconds: float
    groups: list[GroupResult]
    curve: list[CurvePoint]


class RunRecorder:
    """Evaluates policies in a background thread while the run goes on."""

    def __init__(self, scenario: Scenario, task: Task, spec: PolicySpec) -> None:
        self._scenario, self._task, self._spec = scenario, task, spec
        self._episode_indexes = np.arange(scenario.evaluation.episode_count)
        self._executor = ThreadPoolExecutor(1)
        self._baselines = self._executor.submit(
            task.compute_baseline_returns, self._episode_indexes, self._episode_indexes
        )
        self._evaluations: list[tuple[float, int, Future[FloatArray]]] = []
        self._device_checks = None
        if isinstance(task, BuildingTask):
            schedule, evaluation = load_schedule(scenario.policy), scenario.evaluation
            self._device_checks = DeviceChecks(
                task, spec, schedule, evaluation.episode_count, evaluation.checked_building_count
            )
        self._ratings: dict[int, Future[Candidate]] = {}

    @property
    def thermostat_return(self) -> float:
        return float(self._baselines.result()["thermostat"].mean())

    @property
    def latest_return(self) -> float | None:
        finished = (future for _, _, future in reversed(self._evaluations) if future.done())
        return next((float(future.result().mean()) for future in finished), None)

    def is_due(self, round_count: int) -> bool:
        """Evaluate at the configured interval and at each full hour."""
        hours = [
            count * self._scenario.coordinator.round_seconds // 3600
            for count in (round_count - 1, round_count)
        ]
        return round_count % self._scenario.evaluation.interval_rounds == 0 or hours[0] != hours[1]

    def record_policy(self, fleet_seconds: float, version: int, parameters: FloatArray) -> None:
        if len(self._evaluations) > 2:
            self._evaluations[-3][2].result()  # bounds the queue
        if self._evaluations and self._evaluations[-1][1] == version:
            future = self._evaluations[-1][2]
        else:
            indexes = self._episode_indexes
            future = self._executor.submit(
                evaluate_returns, self._spec, parameters, self._task, indexes, indexes
            )
            if self._device_checks:
                self._ratings[version] = self._executor.submit(self._device_checks.rate_version, parameters)
        self._evaluations.append((fleet_seconds / 3600, version, future))

    def create_report(
        self, statistics: FleetStatistics, bodies: Iterable[EntryBody], wall_seconds: float
    ) -> Report:
        """`bodies` has the run's rounds in their order, and its rollbacks."""
        curve = [
            CurvePoint(hours, version, float(f.result().mean())) for hours, version, f in self._evaluations
        ]
        curve = list({point.hours: point for point in curve}.values())
        self._executor.shutdown()
        hours = curve[-1].hours
        groups = self._create_group_results(statistics)
        pause_counts: Counter[str] = Counter()
        totals: dict[str, list[float]] = {}
        row_counts, adversary_bounds, versions = [], [], [curve[0].version]
        rollback_count = 0
        for body in bodies:
            rollback_count += isinstance(body, Rollback)
            if not isinstance(body, Round):
                continue
            if body.step is None:
                pause_counts[body.pause_reason.partition(":")[0]] += 1
                continue
            row_counts.append(body.row_count)
            adversary_bounds.append(body.adversary_bound)
            versions.append(body.step.version)
            for name, value in body.diagnostics.items():
                totals.setdefault(name, []).append(value)
        self._add_realized_returns(curve, versions)
        return Report(
            algorithm=self._scenario.learning.algorithm,
            attack=self._scenario.fleet.attack,
            seed=self._scenario.seed,
            fleet_hours=hours,
            parameter_count=self._spec.parameter_count,
            committed_versions=len(row_counts) or curve[-1].version - curve[0].version,
            evaluation_episode_count=len(self._episode_indexes),
            final_return=curve[-1].mean_return,
            realized_return=curve[-1].realized_return,
            thermostat_return=self.thermostat_return,
            baseline_returns={
                name: float(returns.mean()) for name, returns in self._baselines.result().items()
            },
            returns_by_hour=[
                min(curve, key=lambda point: abs(point.hours - hour)).mean_return
                for hour in range(int(hours) + 1)
            ],
            mean_bytes_per_online_hour=3600 * statistics.byte_count / max(statistics.online_seconds, 1e-9),
            max_bytes_in_any_hour=statistics.max_bytes_in_any_hour,
            mean_honest_online_count=statistics.online_seconds / (3600 * hours),
            request_count=statistics.request_count,
            honest_refusal_rate=next(group.refusal_rate for group in groups if group.group == "honest"),
            paused_rounds=dict(pause_counts),
            rollback_count=rollback_count,
            committed_round_fraction=len(row_counts) / max(len(row_counts) + pause_counts.total(), 1),
            mean_adversary_bound=float(np.mean(adversary_bounds or 0)),
            mean_row_count=float(np.mean(row_counts or 0)),
            mean_diagnostics={name: float(np.mean(values)) for name, values in totals.items()},
            wall_seconds=wall_seconds,
            groups=groups,
            curve=curve,
        )

    def _add_realized_returns(self, curve: list[CurvePoint], round_versions: list[int]) -> None:
        if self._device_checks is None:
            return
        returns = {version: future.result() for _, version, future in self._evaluations}
        versions = np.array([point.version for point in curve])
        rollback_counts = np.diff(versions - np.searchsorted(round_versions, versions, "right"), prepend=0)
        rated_versions = [
            RatedVersion(returns[version], self._ratings[version].result(), count > 0)
            for version, count in zip(versions.tolist(), rollback_counts.tolist(), strict=True)
        ]
        for point, result in zip(
            curve, self._device_checks.compute_realizations(rated_versions), strict=True
        ):
            point.realized_return, point.realized_standard_error, point.latest_version_share = result

    def _create_group_results(self, statistics: FleetStatistics) -> list[GroupResult]:
        labels = np.array(self._task.get_member_labels("evaluation", self._episode_indexes))
        final_returns = self._evaluations[-1][2].result()
        thermostat_returns = self._baselines.result()["thermostat"]
        results = []
        for group in sorted({"honest", *labels.tolist(), *(group for group, _ in statistics.outcome_counts)}):
            counts = {
                outcome: count
                for (name, outcome), count in statistics.outcome_counts.items()
                if name == group
            }
            applied_count = counts.pop("applied", 0)
            rows = labels == group
            online_hours = statistics.online_seconds_by_group.get(group, 0) / 3600
            results.append(
                GroupResult(
                    group,
                    float(final_returns[rows].mean()) if rows.any() else None,
                    float(thermostat_returns[rows].mean()) if rows.any() else None,
                    applied_count,
                    applied_count / online_hours if online_hours else None,
                    dict(sorted(counts.items())),
                    sum(counts.values()) / max(applied_count + sum(counts.values()), 1),
                )
            )
        return results
