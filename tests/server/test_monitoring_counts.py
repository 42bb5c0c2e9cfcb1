"""The submission counts behind the dashboard and the metrics."""

from fleetgrad.protocol.messages import (
    OutcomeCode,
)
from fleetgrad.server.admin.monitoring.metrics import OUTCOMES
from fleetgrad.server.admin.monitoring.round_statistics import RoundStatistics
from fleetgrad.server.admin.queries.log_queries import format_outcome
from tests.coordinator.harness import Coordinator


def test_metrics_have_every_outcome_that_a_round_can_commit():
    gateway_codes = {OutcomeCode.CONFLICT, OutcomeCode.REVOKED, OutcomeCode.EXPIRED}
    codes = {code for code in OutcomeCode if code.is_terminal} - gateway_codes
    assert set(OUTCOMES) == {"quarantined", *map(format_outcome, codes)}


def test_restarted_process_does_not_count_earlier_rounds_again():
    coordinator = Coordinator()
    coordinator.commit_versions(2)
    statistics = RoundStatistics(coordinator.state.round_index)
    coordinator.commit_versions(1)
    snapshot = statistics.update_snapshot(coordinator.archive)
    assert (len(snapshot.rounds), snapshot.outcome_totals) == (3, snapshot.rounds[-1].outcome_counts)
