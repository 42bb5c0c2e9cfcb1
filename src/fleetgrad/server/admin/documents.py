"""The documents with which the admin API answers. Times are in ISO 8601, from the writer's clock."""

import time

import msgspec

from fleetgrad.coordinator.entries import Rollout
from fleetgrad.protocol.certificates import Root
from fleetgrad.protocol.messages import LEASE_SECONDS

STORAGE_ONLY_STATE = "storage_only"
NO_ARCHIVER_DETAIL = "no archiver answers"
UNREPORTED_RELEASE = "0.4.0 or earlier"


class WriteResult(msgspec.Struct, frozen=True):
    head_index: int
    """The entry of the write, or the head at which it was found to change nothing."""
    version: int
    """The latest version at `head_index`."""
    device_count: int
    """The devices that the entry enrols, changes or revokes."""
    unix_time: float = 0.0
    """Of the write. The commands of release 0.7.0 put it and `rollout` in their receipts."""
    rollout: Rollout | None = None
    """The entry's body, if it is one."""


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
    phase: str = "active"
    """`joining`, `active` or `leaving`."""


class RepositoryStatus(msgspec.Struct, frozen=True):
    url: str
    state: str
    """`available`, `unreachable`, `fenced`, or `absent` in a cluster from before release 0.8.0."""
    lag_entries: int
    """The committed entries that the repository is not known to hold."""
    contact_age_seconds: float | None
    """Since a replica last found the repository without a fence."""
    detail: str


class Confirmation(msgspec.Struct, frozen=True):
    failure: RepositoryStatus | None
    """None if the repository holds every entry that was committed before the request."""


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
    repository: RepositoryStatus | None = None
    """None from a replica before release 0.8.0."""


class KeyStatus(msgspec.Struct, frozen=True):
    """The first four fields are those of a provisioning file."""

    server_public_key: str
    key_generation: int = 0
    root_public_key: str | None = None
    fleet_id: str | None = None
    is_signed: bool = False
    """Whether devices with an earlier key can follow to this one."""
    proposed_public_key: str | None = None
    proposed_generation: int | None = None
    replicas: dict[str, str] = {}
    """The `KeyReadiness` of each, for the proposed key if there is one."""

    @property
    def root(self) -> Root | None:
        if self.root_public_key is None or self.fleet_id is None:
            return None
        return Root(bytes.fromhex(self.root_public_key), bytes.fromhex(self.fleet_id))


class KeyReach(msgspec.Struct, frozen=True):
    """Counts of the devices that are not revoked. The first three add up to all of them."""

    following_count: int
    """Their last fetch reported the root key."""
    stranded_count: int
    unknown_count: int
    """No fetch is on record."""
    earlier_key_count: int
    """Enrolled before the last replacement, and without a request since."""


class ServerKey(msgspec.Struct, frozen=True):
    public_key: bytes
    private_key: bytes
    metrics_token: str = ""
    root: Root | None = None
    generation: int = 0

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
    """True if the last rollback followed that fetch, or the device is in `rolled_back_count`."""
    is_permitted: bool = False
    """True if the device may hold a lease."""
    is_rollback_unconfirmed: bool = False
    """True if `lacks_rollback` is set only because the device has not acknowledged the rollback."""


class DevicePage(msgspec.Struct, frozen=True):
    devices: list[DeviceRecord]
    next_agent_index: int | None
    """The `after_agent_index` of the next page. None on the last one."""
    is_verified: bool = True
    """If False, the page lacks any device whose labels are damaged in this replica's archive."""


class IndexLookup(msgspec.Struct):
    agent_indexes: list[int]
    """One for each name of the request. It is 0 if the name is not enrolled."""
    revoked_count: int


class IndexPage(msgspec.Struct, frozen=True):
    """As `DevicePage`, for a revocation. It lists only the devices with the requested letter case."""

    agent_indexes: list[int]
    """Those that are not revoked."""
    revoked_indexes: list[int]
    other_spellings: list[dict[str, str]]
    """Of the other matching devices that are not revoked."""
    next_agent_index: int | None
    is_verified: bool


class SpellingPage(msgspec.Struct, frozen=True):
    spellings: list[dict[str, str]]
    next_agent_index: int | None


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
    permitted_count: int = 0
    """Those in the rollout, and the unstopped ones."""
    starting_count: int = 0
    """Those that last reported `off`, and may act on a lease that they have been granted."""
    stable_count: int = 0
    """The part of `latest_version` that acts on a promoted version, and not on the newest one."""


class ShareCounts(DeviceCounts):
    labels: dict[str, str]
    fraction: float


class LabelCounts(DeviceCounts):
    key: str
    value: str


class StopProgress(msgspec.Struct):
    """Of one revocation, rollback or lower share."""

    entry_index: int
    unix_time: float
    stopped_count: int = 0
    """The online devices whose lease this command ended, and that have acknowledged it."""
    online_unstopped_count: int = 0
    offline_unstopped_count: int = 0
    """Together, its selected devices in `unstopped_count` or `rolled_back_count`, whatever stopped them.
    The offline ones include those with a lease that its ramp has yet to stop."""
    scheduled_count: int = 0
    """The online devices that its ramp has yet to stop."""
    offline_stopped_count: int = 0
    silent_count: int = 0
    """The offline devices that may still act, and were online at the command or later."""
    resumed_count: int = 0
    """Its devices that a later command has put back into the rollout, or kept there."""
    labels: dict[str, str] | None = None
    last_entry_index: int = 0
    """With `entry_index`, they identify a `rollout set`."""
    unreported_count: int = 0
    """Those of `offline_unstopped_count` that may be online, because their reports may be lost."""
    is_awaiting_reports: bool = False
    """Those have yet to have the time for three polls."""
    may_omit_devices: bool = False
    """A device whose enrolment a restore lost may hold a lease, and is in no count."""

    @property
    def expected_count(self) -> int:
        return self.stopped_count + self.online_unstopped_count + self.scheduled_count


class RampProgress(msgspec.Struct):
    labels: dict[str, str]
    fraction: float
    ramp_seconds: float
    progress: float


class StablePolicySummary(msgspec.Struct):
    """The counts are of the devices that may hold a lease, by `stops.PolicyGroup`."""

    version: int
    source_version: int
    canary_fraction: float
    stable_count: int = 0
    canary_count: int = 0
    switching_count: int = 0
    unsupported_count: int = 0
    unreported_count: int = 0
    """Those without a request since the last promotion or rollback."""


class RolloutSummary(DeviceCounts):
    fraction: float
    unstopped_count: int
    """The devices outside the rollout that may hold a lease, or whose firmware ignores the rollout."""
    release_counts: dict[str, int]
    shares: list[ShareCounts]
    labels: list[LabelCounts]
    rolled_back_count: int = 0
    """The devices that may still act, and have not acknowledged the last rollback."""
    presumed_unstopped_count: int = 0
    presumed_rolled_back_count: int = 0
    """The parts of those two counts that have no recorded lease, and count because records may be missing."""
    incomplete_replicas: list[str] = []
    """Those whose records since before the last change of permissions have not arrived."""
    stop: StopProgress | None = None
    ramps: list[RampProgress] = []
    lease_hours: float = LEASE_SECONDS / 3600
    stable_policy: StablePolicySummary | None = None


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
    operator: str | None = None
    """None if the cluster acted by itself, or a release before 0.8.0 committed the entry."""


class OperatorRecord(msgspec.Struct, frozen=True):
    name: str
    role: str
    state: str
    """A `coordinator.operators.OperatorState`."""
    is_revoked: bool
    expiry_time: str | None
    fingerprint: str | None
    """The SHA-256 of the certificate. None for the built-in administrator."""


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
    simulator_correction: float | None = None
    separability: float | None = None
    """0.5 if the fleet's gradients resemble the simulator's, and 1 if they are disjoint."""
    range_error: float | None = None
    """How far the calibration lies outside the declared ranges, in deviations of those."""
    off_ranges: list[str] = []
    """The names of the ranges that are off. Empty unless `range_error` exceeds its limit."""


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
    """None while the devices have not been counted since the last administrator's entry."""
    unix_time: float = msgspec.field(default_factory=time.time)
