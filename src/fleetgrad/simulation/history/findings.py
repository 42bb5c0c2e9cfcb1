"""The promises that a history is checked against, and the result of a check."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from enum import StrEnum

MAX_EXAMPLE_COUNT = 3


class Promise(StrEnum):
    """`docs/promises.md` states each one with its assumptions."""

    VERSION_DURABLE = "version_durable"
    """Every version that a client saw is in the final log."""
    VERSION_IMMUTABLE = "version_immutable"
    """A version number always names the same policy."""
    TOTAL_ORDER = "total_order"
    """The replicas' logs are prefixes of one hash chain, in which version numbers rise."""
    MONOTONIC_VERSIONS = "monotonic_versions"
    """No agent is served, or installs, a version older than one that it has seen."""
    LATEST_VERSION = "latest_version"
    """A request for the head gets at least every version that any client saw before it was sent."""
    AT_MOST_ONCE = "at_most_once"
    """An (agent, sequence) key enters at most one version, with one payload."""
    OUTCOME_COMMITTED = "outcome_committed"
    """An acknowledgement or a refusal states what the log holds."""
    OUTCOME_FINAL = "outcome_final"
    """After a terminal outcome, every retry gets the same one. A refused submission is never applied."""
    VERSION_LAG = "version_lag"
    """No applied gradient is older than `max_version_lag`, or than a rollback."""
    MANIFEST_AUTHENTIC = "manifest_authentic"
    """A manifest lists only enrolled agents that are not revoked, with the base versions they sent."""
    ONE_ROW_PER_WINDOW = "one_row_per_window"
    """An agent counts at most once for each window."""
    PAUSE_RULE = "pause_rule"
    """No version is committed from too few gradients, or during an operator's pause."""
    PERMISSION_COMMITTED = "permission_committed"
    """A reply permits a device to act if, and only if, the current rollout does and it is not revoked, and
    reports a rollback that the device has not seen."""
    PERMISSION_LEASED = "permission_leased"
    """A device acts only within the lease of a request that it sent after it last received a stop."""
    LEASE_DURATION = "lease_duration"
    """No reply states a longer lease than the log's setting."""
    STABLE_POLICY = "stable_policy"
    """A reply names the current stable version if, and only if, the device is not in the canary group."""
    STOP_TIMELY = "stop_timely"
    """For 99% of the time in which online devices act, their next request is at most 300 s away."""
    TRAFFIC_BOUNDED = "traffic_bounded"
    """No agent exceeds its `byte_budget` in any hour, also across its restarts."""
    RAMP_GRADUAL = "ramp_gradual"
    """A ramp advances one step at a time, and no faster than its `ramp_seconds` allow."""


@dataclass(frozen=True)
class PromiseResult:
    promise: Promise
    checked_count: int
    """The operations that the check covered. Zero means that the history says nothing about the promise."""
    violation_count: int
    examples: list[str]


@dataclass(frozen=True)
class CheckReport:
    violation_count: int
    event_count: int
    agent_count: int
    request_count: int
    unanswered_request_count: int
    refusal_counts: dict[str, int]
    acknowledged_submission_count: int
    observed_version_count: int
    log_entry_counts: list[int]
    promises: list[PromiseResult]

    def list_violated_promises(self) -> list[Promise]:
        return [result.promise for result in self.promises if result.violation_count]

    def list_examples(self) -> list[str]:
        return [f"{result.promise}: {example}" for result in self.promises for example in result.examples]


class Findings:
    def __init__(self) -> None:
        self.checked_counts: Counter[Promise] = Counter()
        self._violation_counts: Counter[Promise] = Counter()
        self._examples: defaultdict[Promise, list[str]] = defaultdict(list)

    def add_violation(self, promise: Promise, description: str) -> None:
        self._violation_counts[promise] += 1
        if len(self._examples[promise]) < MAX_EXAMPLE_COUNT:
            self._examples[promise].append(description)

    def list_results(self) -> list[PromiseResult]:
        return [
            PromiseResult(p, self.checked_counts[p], self._violation_counts[p], self._examples[p])
            for p in Promise
        ]
