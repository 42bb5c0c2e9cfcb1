"""The documents with which the admin API answers. Times are in ISO 8601, from the writer's clock."""

import time

import msgspec

from fleetgrad.coordinator.entries import Rollout

STORAGE_ONLY_STATE = "storage_only"
UNREPORTED_RELEASE = "0.4.0 or earlier"


class WriteResult(msgspec.Struct, frozen=True):
    head_index: int
    """The entry of the write, or the head at which it was found to change nothing."""
    version: int
    """The latest version at `head_index`."""
    device_count: int
    """The devices that the entry enrols, changes or revokes."""
    unix_time: float = 0.0
    """Of the write. 0 from a replica before release 0.7.0."""
    rollout: Rollout | None = None
    """The entry's body, if it is one. None from a replica before release 0.7.0."""


class PolicyDocument(msgspec.Struct, frozen=True):
    version: int
    block_size: int
    block_count: int
    update: bytes
    """The deltas from version 0, in the format of `policy.update_codec`."""


class ReplicaStatus(msgspec.Struct, frozen=True):
    name: str
    state: str
    """`serving`, `storage_only`, `degraded`, `waiting`, `catching_up`, `no_quorum` or `unreachable`.

    A degraded replica has a process that fails or hangs, or a damaged archive, or cannot run the job.
    """
    detail: str
    """What a recovering replica waits for, or why a replica is degraded."""
    lag_entries: int | None
    """How far its archive is behind, or None if its archiver did not answer."""
    pending_agent_count: int
    release: str = ""
    """Empty if it is unknown, as for an unreachable replica."""
    disk_sync_seconds: float | None = None
    """How long its disk takes to sync a write."""


class ClusterStatus(msgspec.Struct, frozen=True):
    has_quorum: bool
    """If false, the other fields come from one replica's archive and can be out of date."""
    version: int
    round_index: int
    head_index: int
    pause_reason: str
    leader: str | None
    commit_age_seconds: float
    """Since the latest version was committed."""
    enrolled_count: int
    revoked_count: int
    active_count: int
    replicas: list[ReplicaStatus]
    job_index: int = 0
    """The entry that holds the job. 0 while a job from before release 0.5.0 still depends on input files."""
    job_digest: str = ""


class ServerKey(msgspec.Struct, frozen=True):
    public_key: bytes
    private_key: bytes
    metrics_token: str = ""

    def __repr__(self) -> str:
        return f"ServerKey(public_key={self.public_key.hex()})"


class DeviceRecord(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    name: str
    agent_index: int
    is_revoked: bool
    labels: dict[str, str]
    public_key: str
    """In hexadecimal."""
    is_quarantined: bool = False
    release: str | None = None
    """This and the following fields are from the device's last fetch, if a replica remembers one."""
    activity: str = "unknown"
    """A `DeviceActivity`."""
    last_fetch_time: str | None = None
    is_online: bool = False
    lacks_rollback: bool = False
    """True if the last rollback followed that fetch, whose `latest_version` then becomes `older_version`."""
    is_permitted: bool = False
    """True if the reply to that fetch permitted the device to act, and its lease has not expired.
    This and `lacks_rollback` are also True if they could be for a fetch whose report is missing."""
    is_rollback_unconfirmed: bool = False
    """True if `lacks_rollback` is set only because that fetch may have been delayed."""


class DeviceCounts(msgspec.Struct, kw_only=True):
    """A revoked device counts only while it may still act."""

    device_count: int = 0
    """Without any revoked device."""
    acting_count: int = 0
    """Those that may act: they are in the rollout, or their firmware ignores it."""
    activity_counts: dict[str, int] = {}
    """By the `DeviceActivity` that each device last reported."""
    online_activity_counts: dict[str, int] = {}
    """Without the reports from before the last rollback, which concern other versions."""


class ShareCounts(DeviceCounts):
    labels: dict[str, str]
    fraction: float


class LabelCounts(DeviceCounts):
    key: str
    value: str


class RolloutSummary(DeviceCounts):
    fraction: float
    unstopped_count: int
    """The devices outside the rollout that may still act, by their last report or their firmware."""
    release_counts: dict[str, int]
    shares: list[ShareCounts]
    labels: list[LabelCounts]
    rolled_back_count: int = 0
    """The devices that may still act, and have not fetched since the last rollback."""


class OutcomeRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    sequence: int
    outcome: str
    version: int | None
    """The version that absorbed the submission."""
    base_version: int
    round_index: int
    time: str
    rule: str | None = None
    score: float | None = None
    """`rule` and `score` are those of `diagnosis.RowRefusal`. Releases before 0.5.0 did not record them."""


class Suspect(msgspec.Struct, frozen=True):
    name: str
    score: float
    """The evidence against the device, in standard deviations."""
    is_suspect: bool
    evidence: str
    submission_count: int
    refused_count: int
    """Both counts leave out the submissions that a quarantine refused."""
    is_quarantined: bool
    labels: dict[str, str]


class SensorFault(msgspec.Struct, frozen=True):
    name: str
    reason: str
    time: str


class SilentDevice(msgspec.Struct, frozen=True):
    name: str
    last_submission_time: str | None


class Suspects(msgspec.Struct, frozen=True):
    """The counts cover all devices that are not revoked, and each list is cut at the requested length."""

    round_count: int
    suspect_count: int
    sensor_fault_count: int
    silent_count: int
    agents: list[Suspect]
    """Highest score first, with quarantined devices last."""
    sensor_faults: list[SensorFault]
    silent: list[SilentDevice]
    """Absent for longer than is usual in this fleet. Those with the most submissions before come first."""
    underperforming_count: int = 0
    underperforming: list[SensorFault] = []
    """Their reports are evidence against the policy, and not against the devices."""


class VersionSummary(msgspec.Struct, frozen=True):
    version: int
    time: str
    origin: str
    """`genesis`, `round N`, `rollback to N` or `job update`."""
    applied_count: int
    filtered_count: int
    stale_count: int
    policy_digest: str


class SubmissionRecord(msgspec.Struct, frozen=True):
    name: str
    sequence: int
    base_version: int
    outcome: str
    digest: str
    rule: str | None = None
    score: float | None = None


class VersionDetails(VersionSummary, frozen=True):
    entry_index: int
    entry_hash: str
    adversary_bound: int | None
    diagnostics: dict[str, float]
    submissions: list[SubmissionRecord]


class AdminEntry(msgspec.Struct, frozen=True):
    """One line of the audit trail."""

    index: int
    time: str
    action: str
    details: str


class RoundSummary(msgspec.Struct, frozen=True):
    round_index: int
    unix_time: float
    version: int | None
    pause_reason: str
    outcome_counts: dict[str, int]
    median_version_lag: int | None
    max_version_lag: int | None
    """Of the applied submissions, against the parent version."""
    adversary_bound: int
    coalition_fraction: float = 0.0
    """The share of the step's submissions that lost their weight as a coalition."""
    loss_bound: float | None = None
    """An upper confidence bound on the parent version's simulated loss, as a fraction of the return."""
    separability: float | None = None
    """0.5 if the fleet's gradients resemble the simulator's, and 1 if they are disjoint."""


class LabelSummary(msgspec.Struct, frozen=True):
    key: str
    value: str
    device_count: int
    outcome_counts: dict[str, int]


class ReturnPoint(msgspec.Struct, frozen=True):
    version: int
    unix_time: float
    evaluated_return: float


class WorkerTraffic(msgspec.Struct, frozen=True):
    """Totals since the gateway worker started."""

    name: str
    bytes_received: int
    bytes_sent: int
    request_counts: dict[str, int]


class TrainingEvent(msgspec.Struct, frozen=True):
    index: int
    unix_time: float
    action: str
    details: str
    version: int | None
    """The version that the entry created."""
    is_automatic: bool
    """True for a rollback by the learner."""


class Dashboard(msgspec.Struct, frozen=True):
    status: ClusterStatus
    round_wall_seconds: float
    round_overdue_seconds: float
    time_scale: float
    version_lag_limit: int
    thermostat_return: float | None
    returns: list[ReturnPoint]
    rounds: list[RoundSummary]
    labels: list[LabelSummary]
    """Over `rounds`."""
    traffic: list[WorkerTraffic]
    events: list[TrainingEvent] = []
    """Newest first."""
    rollout: RolloutSummary | None = None
    """None until the first census ends, and from a replica of an earlier release."""
    unix_time: float = msgspec.field(default_factory=time.time)
