"""Checks client histories, and optionally the replicas' final logs, against the promises."""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path

from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.simulation.history.clients import ClientView
from fleetgrad.simulation.history.files import (
    ClientHistory,
    ReplicaLog,
    list_history_files,
    read_archive_log,
    read_client_history,
)
from fleetgrad.simulation.history.findings import CheckReport, Findings
from fleetgrad.simulation.history.logs import LogView
from fleetgrad.simulation.history.permissions import check_request_gaps

DEFAULT_MAX_CLOCK_SKEW_SECONDS = 0.1
_REASON_NAMES = {int(reason): reason.name.lower() for reason in RefusalReason}


def check_history(
    history_paths: Sequence[Path],
    archive_paths: Sequence[Path] = (),
    max_clock_skew_seconds: float = DEFAULT_MAX_CLOCK_SKEW_SECONDS,
) -> CheckReport:
    """Check history files, or directories of them. Raises InputError for a file that is invalid."""
    histories = [read_client_history(path) for path in list_history_files(history_paths)]
    return check_events(histories, [read_archive_log(path) for path in archive_paths], max_clock_skew_seconds)


def check_events(
    histories: Iterable[ClientHistory],
    logs: Sequence[ReplicaLog] = (),
    max_clock_skew_seconds: float = DEFAULT_MAX_CLOCK_SKEW_SECONDS,
    lease_seconds: float = math.inf,
) -> CheckReport:
    """`logs` must be read after the last event. Clocks of different hosts may differ by the given skew.

    `lease_seconds` is the limit that the agents put on a lease.
    """
    findings = Findings()
    clients = ClientView(findings)
    for history in histories:
        clients.add_history(history)
    if clients.answered_request_count == 0:
        raise InputError(
            f"the history has {clients.request_count} requests and no reply, so there is nothing to check"
        )
    log = LogView(logs, clients.permissions, findings)
    log.remove_expiry_answers(clients, max_clock_skew_seconds if clients.has_several_clocks else 0.0)
    acknowledged_count = clients.check_promises(max_clock_skew_seconds)
    for agent, permissions in clients.permissions.items():
        permissions.check_leases(agent, lease_seconds, findings)
    check_request_gaps(clients.permissions, findings)
    if logs:
        log.compare_with_clients(clients, max_clock_skew_seconds)
    results = findings.list_results()
    return CheckReport(
        violation_count=sum(result.violation_count for result in results),
        event_count=clients.event_count,
        agent_count=len(clients.agents),
        request_count=clients.request_count,
        unanswered_request_count=clients.request_count - clients.answered_request_count,
        refusal_counts={
            _REASON_NAMES.get(reason, str(reason)): count for reason, count in clients.refusal_counts.items()
        },
        acknowledged_submission_count=acknowledged_count,
        observed_version_count=len(clients.policy_digests),
        log_entry_counts=log.entry_counts,
        promises=results,
    )
