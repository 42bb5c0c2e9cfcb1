"""The checks of the committed log. They decode entries, and share no other logic with the coordinator."""

import math
from bisect import bisect_right
from collections.abc import Container, Iterator, Sequence
from functools import cache
from itertools import zip_longest
from typing import NamedTuple

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    GENESIS_PARENT_HASH,
    Enrolment,
    Entry,
    FormatUpgrade,
    Genesis,
    JobUpdate,
    OperatorPause,
    Reconfiguration,
    Revocation,
    Rollback,
    Round,
    Step,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.manifest import ManifestRecord, decode_manifest
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.simulation.history.clients import ClientView, TerminalOutcome, format_outcome
from fleetgrad.simulation.history.expiry import ExpiryModel
from fleetgrad.simulation.history.files import ReplicaLog
from fleetgrad.simulation.history.findings import Findings, Promise
from fleetgrad.simulation.history.permissions import PermissionLog, compare_permissions
from fleetgrad.simulation.history.ramps import RampCheck
from fleetgrad.simulation.history.traffic import check_traffic


class _Decision(NamedTuple):
    digest: str
    base_version: int
    outcome: TerminalOutcome


class LogView:
    """The longest of the replicas' logs, checked while it is read."""

    def __init__(
        self, logs: Sequence[ReplicaLog], recorded_agents: Container[str], findings: Findings
    ) -> None:
        self.entry_counts = [0] * len(logs)
        self._findings = findings
        self._config = CoordinatorConfig()
        self._version = 0
        self._rollback_version = 0
        self._is_paused_by_operator = False
        self._policy_digests: dict[int, str] = {}
        self._agent_names: dict[int, str] = {}
        self._enrolled_names: set[str] = set()
        self._revoked_agents: set[str] = set()
        self._decisions: dict[tuple[str, int], _Decision] = {}
        self._expiry = ExpiryModel()
        self._highest_stale_version = -1
        self._format_3_time = math.inf
        """Until then, a replica of release 0.8.0 can answer `STALE` instead of `EXPIRED`."""
        self._window_first_rounds = [0]
        self._first_open_round = 0
        self._last_used_windows: dict[str, int] = {}
        self._permissions, ramps = PermissionLog(recorded_agents), RampCheck(findings)
        for entry in self._merge_logs(logs):
            self._permissions.add_entry(entry, self._agent_names)
            ramps.add_entry(entry)
            self._add_entry(entry)

    def _merge_logs(self, logs: Sequence[ReplicaLog]) -> Iterator[Entry]:
        parent_hash = GENESIS_PARENT_HASH
        for index, copies in enumerate(zip_longest(*(log.entries for log in logs)), start=1):
            holder_indexes = [log_index for log_index, data in enumerate(copies) if data is not None]
            data, source = copies[holder_indexes[0]], logs[holder_indexes[0]].source
            self._findings.checked_counts[Promise.TOTAL_ORDER] += len(holder_indexes)
            for log_index in holder_indexes:
                self.entry_counts[log_index] += 1
                if copies[log_index] != data:
                    self._findings.add_violation(
                        Promise.TOTAL_ORDER, f"{source} and {logs[log_index].source} differ at index={index}"
                    )
            entry = decode_entry(data)
            if (entry.index, entry.parent_hash) != (index, parent_hash):
                self._findings.add_violation(
                    Promise.TOTAL_ORDER, f"{source} breaks the hash chain at index={index}"
                )
            parent_hash = hash_entry(data)
            yield entry

    def _add_entry(self, entry: Entry) -> None:
        match entry.body:
            case Genesis(config=config) as genesis:
                self._config = config
                self._policy_digests[0] = genesis.decode_coefficients().digest.hex()
            case Reconfiguration(config=config):
                self._config = config
            case Enrolment(devices=devices):
                for device in devices:
                    if device.name not in self._enrolled_names:
                        self._enrolled_names.add(device.name)
                        self._agent_names[len(self._agent_names) + 1] = device.name
            case Revocation(agent_indexes=indexes):
                self._revoked_agents.update(self._agent_names[i] for i in indexes if i in self._agent_names)
            case OperatorPause(reason=reason):
                self._is_paused_by_operator = bool(reason)
            case Rollback(step=step) | JobUpdate(step=Step() as step):
                self._rollback_version = step.version
            case Round() as body:
                self._add_round(body)
        if isinstance(entry.body, Genesis | FormatUpgrade) and entry.body.log_format >= 3:
            self._format_3_time = min(self._format_3_time, entry.unix_time)
        if entry.step is not None:
            self._add_version(entry.step)
        if isinstance(entry.body, Round):
            self._expiry.end_round(self._version)
        self._highest_stale_version = max(self._highest_stale_version, self._min_base_version - 1)

    @property
    def _min_base_version(self) -> int:
        return max(self._version - self._config.max_version_lag, self._rollback_version)

    def _add_version(self, step: Step) -> None:
        if step.version <= self._version:
            self._findings.add_violation(
                Promise.TOTAL_ORDER, f"the log has version={step.version} after version={self._version}"
            )
        self._version = step.version
        self._policy_digests[step.version] = step.policy_digest.hex()

    def _add_round(self, body: Round) -> None:
        records = decode_manifest(body.manifest)
        for record in records:
            self._add_record(body, record)
        self._check_pause_rule(body, sum(record.code == OutcomeCode.APPLIED for record in records))
        if body.consumes_slots:
            self._first_open_round = body.round_index + 1
        if body.next_window_rounds:
            self._window_first_rounds.append(body.round_index + 1)

    def _check_pause_rule(self, body: Round, applied_count: int) -> None:
        self._findings.checked_counts[Promise.PAUSE_RULE] += 1
        if body.step is None:
            problem = f"applies {applied_count} gradients without a version" if applied_count else ""
        elif self._is_paused_by_operator:
            problem = f"commits version={body.step.version} during an operator's pause"
        elif applied_count < self._config.min_accepted_count or applied_count <= 1.5 * body.adversary_bound:
            problem = (
                f"commits version={body.step.version} from {applied_count} gradients, with "
                f"min_accepted_count={self._config.min_accepted_count}, "
                f"adversary_bound={body.adversary_bound}"
            )
        else:
            problem = ""
        if problem:
            self._findings.add_violation(Promise.PAUSE_RULE, f"round={body.round_index} {problem}")

    def _add_record(self, body: Round, record: ManifestRecord) -> None:
        findings, agent = self._findings, self._agent_names.get(record.agent_index)
        findings.checked_counts[Promise.MANIFEST_AUTHENTIC] += 1
        if agent is None or agent in self._revoked_agents:
            findings.add_violation(
                Promise.MANIFEST_AUTHENTIC,
                f"round={body.round_index} lists the unknown or revoked agent_index={record.agent_index}",
            )
            return
        version = body.step.version if body.step and record.code == OutcomeCode.APPLIED else 0
        decision = _Decision(record.digest.hex(), record.base_version, (record.code, version))
        findings.checked_counts[Promise.AT_MOST_ONCE] += 1
        first = self._decisions.setdefault((agent, record.sequence), decision)
        self._expiry.add_decision(agent, record.sequence)
        if first is not decision:
            is_applied_twice = first.outcome[0] == record.code == OutcomeCode.APPLIED
            findings.add_violation(
                Promise.AT_MOST_ONCE if is_applied_twice else Promise.OUTCOME_FINAL,
                f"the log has agent={agent} sequence={record.sequence} as {format_outcome(first.outcome)} "
                f"and then as {format_outcome(decision.outcome)}",
            )
        if record.code == OutcomeCode.APPLIED:
            self._check_lag(agent, record)
            self._check_window(agent, body.round_index)

    def _check_lag(self, agent: str, record: ManifestRecord) -> None:
        self._findings.checked_counts[Promise.VERSION_LAG] += 1
        min_base_version = self._min_base_version
        if not min_base_version <= record.base_version <= self._version:
            self._findings.add_violation(
                Promise.VERSION_LAG,
                f"the log applies agent={agent} sequence={record.sequence} with base_version="
                f"{record.base_version}; the permitted range was {min_base_version} to {self._version}",
            )

    def _check_window(self, agent: str, round_index: int) -> None:
        """Charge the row to the earliest unused window of the rounds whose slots were open."""
        self._findings.checked_counts[Promise.ONE_ROW_PER_WINDOW] += 1
        first_open_window = bisect_right(self._window_first_rounds, self._first_open_round) - 1
        window_index = max(first_open_window, self._last_used_windows.get(agent, -1) + 1)
        if window_index < len(self._window_first_rounds):
            self._last_used_windows[agent] = window_index
        else:
            self._findings.add_violation(
                Promise.ONE_ROW_PER_WINDOW, f"agent={agent} counts again in round={round_index}"
            )

    def remove_expiry_answers(self, clients: ClientView, clock_skew_seconds: float) -> None:
        """Remove from `clients` the answers that an expired number may get instead of a committed outcome."""
        find_last_time_below = cache(clients.find_last_time_below)
        for (agent, sequence, digest), payload in clients.payloads.items():
            expected = self._find_expected_outcome(agent, sequence, digest)
            if not payload.outcomes or (not payload.unknown_exchanges and [*payload.outcomes] == [expected]):
                continue
            if (version := self._expiry.find_expiry_version(agent, sequence)) == math.inf:
                continue
            expiry_time = find_last_time_below(version) - clock_skew_seconds
            payload.unknown_exchanges = [pair for pair in payload.unknown_exchanges if pair[1] < expiry_time]
            decision = self._decisions.get((agent, sequence))
            codes = [OutcomeCode.REVOKED] if agent in self._revoked_agents else []
            if payload.base_version is not None:
                if payload.base_version <= self._highest_stale_version:
                    if payload.last_accepting_stale_time < self._format_3_time + clock_skew_seconds:
                        codes.append(OutcomeCode.STALE)
                    if not payload.has_unaccepted_expiry:
                        codes.append(OutcomeCode.EXPIRED)
                if decision is None or decision.digest != digest:
                    codes.append(OutcomeCode.CONFLICT)
            for outcome in ((code, 0) for code in codes):
                if outcome != expected and payload.outcomes.get(outcome, -math.inf) > expiry_time:
                    del payload.outcomes[outcome]

    def compare_with_clients(self, clients: ClientView, max_clock_skew_seconds: float) -> None:
        self._compare_versions(clients)
        self._compare_outcomes(clients)
        self._compare_payloads(clients)
        skew_seconds = max_clock_skew_seconds if clients.has_several_clocks else 0.0
        compare_permissions(clients.permissions, self._permissions, skew_seconds, self._findings)
        check_traffic(clients.traffic, self._config.time_scale, self._findings)

    def _compare_versions(self, clients: ClientView) -> None:
        self._findings.checked_counts[Promise.VERSION_DURABLE] += len(clients.policy_digests)
        for version, digest in clients.policy_digests.items():
            if version not in self._policy_digests:
                self._findings.add_violation(
                    Promise.VERSION_DURABLE, f"version={version} was served and is in no log"
                )
            elif digest != self._policy_digests[version]:
                self._findings.add_violation(
                    Promise.VERSION_IMMUTABLE,
                    f"version={version} was served with digest={digest}; "
                    f"the log has {self._policy_digests[version]}",
                )

    def _find_expected_outcome(self, agent: str, sequence: int, digest: str) -> TerminalOutcome | None:
        decision = self._decisions.get((agent, sequence))
        if decision is None:
            return (OutcomeCode.REVOKED, 0) if agent in self._revoked_agents else None
        return decision.outcome if decision.digest == digest else (OutcomeCode.CONFLICT, 0)

    def _compare_outcomes(self, clients: ClientView) -> None:
        for (agent, sequence, digest), payload in clients.payloads.items():
            expected = self._find_expected_outcome(agent, sequence, digest)
            is_applied = expected is not None and expected[0] == OutcomeCode.APPLIED
            for outcome in payload.outcomes:
                self._findings.checked_counts[Promise.OUTCOME_COMMITTED] += 1
                if outcome != expected:
                    is_refusal_applied = is_applied and outcome[0] != OutcomeCode.APPLIED
                    self._findings.add_violation(
                        Promise.OUTCOME_FINAL if is_refusal_applied else Promise.OUTCOME_COMMITTED,
                        f"agent={agent} was told that sequence={sequence} is {format_outcome(outcome)}; "
                        f"in the log it is {format_outcome(expected) if expected else 'undecided'}",
                    )

    def _compare_payloads(self, clients: ClientView) -> None:
        """A decided payload that the history has must have the base version with which it was sent."""
        for (agent, sequence), decision in self._decisions.items():
            payload = clients.payloads.get((agent, sequence, decision.digest))
            if payload is not None and payload.base_version not in (None, decision.base_version):
                self._findings.add_violation(
                    Promise.MANIFEST_AUTHENTIC,
                    f"agent={agent} sent sequence={sequence} with base_version={payload.base_version}; "
                    f"the log has base_version={decision.base_version}",
                )
