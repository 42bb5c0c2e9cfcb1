"""The Prometheus metrics of one replica. `docs/monitoring.md` describes each."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fleetgrad.coordinator.pauses import get_pause_reason
from fleetgrad.coordinator.state import State
from fleetgrad.protocol.messages import DeviceActivity
from fleetgrad.server.admin.documents import DeviceCounts, RepositoryStatus, RolloutSummary
from fleetgrad.server.admin.monitoring.round_statistics import StatisticsSnapshot
from fleetgrad.server.gateway.peer_api import GatewayStatus
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.supervisor.reports import ReplicaReport, ReplicaState

OUTCOMES = ("applied", "filtered", "stale", "superseded", "quarantined", "malformed")

Samples = Iterable[tuple[Iterable[str], float]]


def _create_family(
    family_type: type[CounterMetricFamily | GaugeMetricFamily],
    name: str,
    description: str,
    label_names: list[str],
    samples: Samples,
) -> Metric:
    family = family_type(f"fleetgrad_{name}", description, labels=label_names)
    for label_values, value in samples:
        family.add_metric(list(label_values), value)
    return family


def _create_gauge(name: str, description: str, value: float | None) -> Metric:
    """A value of None leaves the gauge without a sample."""
    return _create_family(GaugeMetricFamily, name, description, [], [] if value is None else [([], value)])


def _iterate_activity_samples(counts: DeviceCounts, *label_values: str) -> Samples:
    for activity in (activity.name.lower() for activity in DeviceActivity):
        online_count = counts.online_activity_counts.get(activity, 0)
        yield (*label_values, activity, "true"), online_count
        yield (*label_values, activity, "false"), counts.activity_counts.get(activity, 0) - online_count


@dataclass(frozen=True)
class ReplicaMetrics(Collector):
    state: State
    statistics: StatisticsSnapshot
    rollout: RolloutSummary | None
    rollout_age_seconds: float
    workers: list[GatewayStatus | None]
    replica_reports: dict[str, ReplicaReport | None]
    repository: RepositoryStatus
    has_quorum: bool
    is_leader: bool
    has_job_problem: bool
    archive_lag_entries: int | None
    commit_age_seconds: float
    round_trip_seconds: dict[str, float | None]
    election_timeout_seconds: float
    round_overdue_seconds: float
    automatic_rollback_age_seconds: float | None
    enrolled_count: int
    revoked_count: int
    evaluated_return: float | None
    thermostat_return: float | None
    archive_bytes: int
    backup_age_seconds: float
    disk_free_bytes: int
    disk_sync_seconds: float | None

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_replica()
        yield from self._collect_repository()
        yield from self._collect_gateway()
        yield from self._collect_training()
        yield from self._collect_outcomes()
        if self.rollout:
            yield from self._collect_rollout(self.rollout)

    def _collect_replica(self) -> Iterator[Metric]:
        is_ready = all(worker and not worker.refusal_reason for worker in self.workers)
        yield _create_gauge("has_quorum", "1 if a majority confirmed the head.", self.has_quorum)
        yield _create_gauge("ready", "1 if every gateway worker serves agents.", is_ready)
        yield _create_family(
            GaugeMetricFamily,
            "storage_ready",
            "1 if the named replica answers this one, votes and runs its archiver.",
            ["replica"],
            [
                ([name], bool(report and report.state is ReplicaState.READY and report.archive))
                for name, report in self.replica_reports.items()
            ],
        )
        yield _create_family(
            GaugeMetricFamily,
            "peer_round_trip_seconds",
            "Network round trip to the named replica.",
            ["peer"],
            [([name], seconds) for name, seconds in self.round_trip_seconds.items() if seconds is not None],
        )
        yield _create_gauge("election_timeout_seconds", "Configured for etcd.", self.election_timeout_seconds)
        yield _create_gauge("is_leader", "1 if this replica's learner is elected.", self.is_leader)
        yield _create_gauge(
            "job_mismatch", "1 if this replica cannot reproduce the committed job.", self.has_job_problem
        )
        yield _create_gauge(
            "archive_lag_entries", "Confirmed entries that the archive lacks.", self.archive_lag_entries
        )
        yield _create_gauge("archive_bytes", "Size of the archive on disk.", self.archive_bytes)
        yield _create_gauge(
            "backup_age_seconds",
            "Time since a backup reported its success to this replica. Infinite if none has since its start.",
            self.backup_age_seconds,
        )
        yield _create_gauge("disk_free_bytes", "Free space in the data directory.", self.disk_free_bytes)
        yield _create_gauge("disk_sync_seconds", "Median time to sync a write.", self.disk_sync_seconds)
        reports = {name: r for name, r in self.replica_reports.items() if r and r.is_storage_only}
        for field in ("disk_free_bytes", "disk_sync_seconds"):
            values = {name: getattr(report, field) for name, report in reports.items()}
            yield _create_family(
                GaugeMetricFamily,
                f"storage_{field}",
                f"fleetgrad_{field} of the named storage-only replica.",
                ["replica"],
                [([name], value) for name, value in values.items() if value is not None],
            )

    def _collect_repository(self) -> Iterator[Metric]:
        status = self.repository
        yield _create_gauge(
            "repository_available", "1 if an archiver uploads the log.", status.state == "available"
        )
        yield _create_gauge(
            "repository_lag_entries", "Committed entries that the repository lacks.", status.lag_entries
        )
        yield _create_gauge(
            "repository_contact_age_seconds",
            "Time since the last successful upload.",
            status.contact_age_seconds,
        )
        yield _create_gauge(
            "fenced", "1 if another cluster has taken over the repository.", status.state == "fenced"
        )

    def _collect_gateway(self) -> Iterator[Metric]:
        workers = {str(index): worker for index, worker in enumerate(self.workers) if worker}
        yield _create_gauge(
            "pending_agents",
            "Agents with a submission that waits for its slot on this replica.",
            sum(worker.pending_agent_count for worker in workers.values()),
        )
        yield _create_family(
            CounterMetricFamily,
            "requests",
            "Agent requests by result.",
            ["worker", "result"],
            [((i, result), count) for i, w in workers.items() for result, count in w.request_counts.items()],
        )
        yield _create_family(
            CounterMetricFamily,
            "agent_bytes",
            "Bytes of sealed messages, without transport headers.",
            ["worker", "direction"],
            [((index, "received"), worker.bytes_received) for index, worker in workers.items()]
            + [((index, "sent"), worker.bytes_sent) for index, worker in workers.items()],
        )

    def _collect_training(self) -> Iterator[Metric]:
        state = self.state
        pause_cause = get_pause_reason(state).partition(":")[0]
        yield _create_gauge("version", "The latest version in the archive.", state.version)
        yield _create_gauge("commit_age_seconds", "Age of the latest version.", self.commit_age_seconds)
        yield _create_gauge("round_seconds", "Configured length of a round.", get_round_wall_seconds(state))
        yield _create_gauge(
            "round_overdue_seconds", "Time since the open round was due.", self.round_overdue_seconds
        )
        yield _create_family(
            GaugeMetricFamily,
            "paused",
            "1 while commits are paused, by cause.",
            ["cause"],
            [([pause_cause], 1)] if pause_cause else [],
        )
        yield _create_gauge(
            "automatic_rollback_age_seconds",
            "Time since the learner last rolled the policy back.",
            self.automatic_rollback_age_seconds,
        )
        yield _create_gauge("enrolled_agents", "Enrolled devices, with revoked ones.", self.enrolled_count)
        yield _create_gauge("revoked_agents", "Revoked devices.", self.revoked_count)
        yield _create_gauge("active_agents", "Agents that submitted in the last window.", state.active_count)
        yield _create_gauge("evaluated_return", "Mean return on held-out episodes.", self.evaluated_return)
        yield _create_gauge(
            "thermostat_return", "The thermostat on the same episodes.", self.thermostat_return
        )

    def _collect_rollout(self, rollout: RolloutSummary) -> Iterator[Metric]:
        yield _create_gauge("rollout_age_seconds", "Age of the counts of devices.", self.rollout_age_seconds)
        yield _create_gauge("rollout_agents", "Devices that may act on the policy.", rollout.acting_count)
        yield _create_gauge(
            "unstopped_agents", "Devices that act outside the rollout.", rollout.unstopped_count
        )
        yield _create_gauge(
            "rolled_back_agents", "Acting devices that lack the last rollback.", rollout.rolled_back_count
        )
        yield _create_family(
            GaugeMetricFamily,
            "activity_agents",
            "Devices by the activity that they last reported.",
            ["activity", "online"],
            _iterate_activity_samples(rollout),
        )
        yield _create_family(
            GaugeMetricFamily,
            "label_activity_agents",
            "Devices by label and by the activity that they last reported.",
            ["label", "value", "activity", "online"],
            [s for label in rollout.labels for s in _iterate_activity_samples(label, label.key, label.value)],
        )
        yield _create_family(
            GaugeMetricFamily,
            "release_agents",
            "Devices by the release of their firmware.",
            ["release"],
            [([release], count) for release, count in rollout.release_counts.items()],
        )

    def _collect_outcomes(self) -> Iterator[Metric]:
        statistics = self.statistics
        yield _create_family(
            CounterMetricFamily,
            "submissions",
            "Decided submissions of the whole cluster by outcome.",
            ["outcome"],
            [([outcome], statistics.outcome_totals[outcome]) for outcome in OUTCOMES],
        )
        yield _create_family(
            CounterMetricFamily,
            "label_submissions",
            "Decided submissions of the whole cluster by device label and outcome.",
            ["label", "value", "outcome"],
            [
                (
                    (label.key, label.value, outcome),
                    statistics.label_outcome_totals[(label.key, label.value), outcome],
                )
                for label in statistics.labels
                for outcome in OUTCOMES
            ],
        )
        applied_count = sum(summary.outcome_counts.get("applied", 0) for summary in statistics.rounds)
        decided_count = sum(sum(summary.outcome_counts.values()) for summary in statistics.rounds)
        yield _create_gauge(
            "acceptance_ratio",
            "Share of the decided submissions of recent rounds that was applied.",
            applied_count / decided_count if decided_count else None,
        )
        steps = [summary for summary in statistics.rounds if summary.version]
        yield _create_gauge(
            "coalition_fraction",
            "Share of the latest step's submissions that lost their weight as a coalition.",
            steps[-1].coalition_fraction if steps else None,
        )
        yield _create_gauge(
            "simulator_correction",
            "0 if the latest step follows the simulator, and 1 if the fleet overrules it.",
            steps[-1].simulator_correction if steps else None,
        )
        yield _create_gauge(
            "loss_bound",
            "97.5% upper bound on the simulated loss against the trusted version, relative to its return.",
            steps[-1].loss_bound if steps else None,
        )
        yield _create_gauge(
            "range_error",
            "Distance of the calibrated simulator from its declared ranges, in deviations of those.",
            steps[-1].range_error if steps else None,
        )
        yield _create_family(
            GaugeMetricFamily,
            "range_off",
            "1 for each of the simulator's ranges that is off.",
            ["range"],
            [([name], 1) for step in steps[-1:] for name in step.off_ranges],
        )
        yield _create_gauge(
            "separability",
            "0.5 if the latest step's gradients resemble the simulator's, and 1 if they are disjoint.",
            steps[-1].separability if steps else None,
        )
        yield _create_gauge(
            "median_version_lag",
            "Median lag of the submissions in the latest step.",
            steps[-1].median_version_lag if steps else None,
        )
        yield _create_gauge(
            "version_lag_limit", "Configured max_version_lag.", self.state.config.max_version_lag
        )
