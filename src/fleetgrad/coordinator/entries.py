"""The entries of the hash-chained commit log. An entry is a format version byte, then MessagePack."""

import enum
import hashlib
import os
from collections.abc import Callable
from typing import ClassVar

import msgspec

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.replica import Membership
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.protocol.certificates import Certificate, Root
from fleetgrad.protocol.messages import DeviceSettings

ENTRY_FORMAT_VERSION = 1
LOG_FORMAT = 3
"""The entry types and rules of release 0.9.0. Formats 1 and 2 are those of releases 0.7.0 and 0.8.0."""
HASH_SIZE = 32
COMMIT_ID_SIZE, COMMAND_ID_SIZE = 16, 8
GENESIS_PARENT_HASH = bytes(HASH_SIZE)
RESTORE_REASON = "restore from backup"
MAX_ISOLATION_SECONDS = 24 * 3600.0
"""The fleet time for which a cluster grants leases without contact with its repository."""


class ChainError(FleetgradError):
    """An entry is unreadable, or is not a valid successor of the previous entry."""


class _Record(msgspec.Struct, frozen=True, array_like=True):
    """Fields are positional. Add new ones at the end, with a default."""


class LabelShare(_Record, frozen=True):
    labels: dict[str, str]
    fraction: float
    exclusion_labels: dict[str, str] | None = None
    """If set, this share of 0 is a part of the exclusion with these labels, and ends with it."""


class Ramp(_Record, frozen=True):
    """One `rollout set` command, and how far its change has spread. See `coordinator.ramps`."""

    labels: dict[str, str]
    fraction: float
    keeps_label_shares: bool
    seconds: float
    """0 for an immediate command, which ends the earlier ramps for the devices that it selects."""
    ramp_id: bytes
    step_index: int = 0
    step_count: int = 0
    origin: "Rollout | None" = None
    """The shares before the command, of the devices that it can select, without ramps."""
    origin_progresses: tuple[float, ...] = ()
    """That of each earlier ramp at the time of the command."""

    @property
    def progress(self) -> float:
        return self.step_index / self.step_count if self.step_count else 1.0


class Rollout(_Record, frozen=True, tag="rollout"):
    """Sets which devices act on the policy. In a log without one, all do."""

    key: bytes
    fraction: float
    label_shares: tuple[LabelShare, ...] = ()
    """The first one whose labels a device has replaces `fraction` for that device."""
    reason: str = ""
    ramps: tuple[Ramp, ...] = ()
    """The commands that have yet to reach the shares above, oldest first."""
    is_ramp_step: bool = False
    """True if a replica committed it, and no operator."""


class RolloutCommand(_Record, frozen=True, tag="rollout_command"):
    """Replaces the `Rollout` of an operator's command if that is large. See `coordinator.ramps`."""

    command: Ramp
    reason: str
    is_ramp_step: ClassVar[bool] = False


class RampStep(_Record, frozen=True, tag="ramp_step"):
    """Replaces the `Rollout` of a ramp's step if that is large."""

    ramp_id: bytes
    step_index: int
    is_ramp_step: ClassVar[bool] = True


RolloutEntry = Rollout | RolloutCommand | RampStep
"""The bodies that change `State.rollout`. `ramps.apply_rollout_entry` gives the result."""


class RepositoryLink(_Record, frozen=True):
    """The repository to which the cluster uploads this log. It holds no credentials of the store."""

    url: str
    repository_id: str
    epoch: int
    """Of the fence after which this cluster writes."""
    recovery_public_key: bytes
    wrapped_data_key: bytes
    unix_time: float
    """When the repository was known to have no later fence."""
    cluster_directory: str = ""
    """Where the cluster was created. While it is still there, a copy elsewhere on that machine is refused."""


class KeyGeneration(_Record, frozen=True):
    generation: int
    public_key: bytes
    digest: str
    """Of the private key."""

    def create_certificate(self, signature: bytes) -> Certificate:
        return Certificate(self.generation, self.public_key, signature)


class ServerKeys(_Record, frozen=True):
    """The server key, and what depends on it. See `coordinator.keys`."""

    current: KeyGeneration
    max_generation: int
    """The highest that was ever proposed."""
    root_public_key: bytes
    fleet_id: bytes
    wrapped_secrets: bytes = b""
    """A `keys.ClusterSecrets`, encrypted by the current key. Empty while they are derived from it."""
    signature: bytes = b""
    """The root's, of `current`. Empty for a key that devices have only from their provisioning files."""
    sealed_private_key: bytes = b""
    """The current key, sealed to the recovery key at its replacement. A later fence has it too."""
    proposed: KeyGeneration | None = None

    @property
    def root(self) -> Root:
        return Root(self.root_public_key, self.fleet_id)


class Genesis(_Record, frozen=True, tag="genesis"):
    """Creates version 0."""

    job_json: bytes
    spec: PolicySpec
    config: CoordinatorConfig
    first_window_rounds: int = 0
    """If 0, the first window has the usual length."""
    job_inputs: bytes = b""
    """An encoded `job.JobInputs`. Empty before release 0.5.0. This entry never passes through etcd."""
    device_settings: DeviceSettings | None = None
    initial_update: bytes = b""
    """The coefficients of version 0, in the format of `policy.update_codec`."""

    def decode_coefficients(self) -> Coefficients:
        blocks = decode_update(self.initial_update, self.spec.block_size, self.spec.block_count)
        return Coefficients(self.spec.block_size).add_deltas(blocks)

    rollout: Rollout | None = None
    log_format: int = 1
    repository: RepositoryLink | None = None
    keys: ServerKeys | None = None


class Step(_Record, frozen=True):
    """The change that creates a version."""

    version: int
    update: bytes
    """Per-block deltas against the parent version, in the format of `policy.update_codec`."""
    policy_digest: bytes
    optimizer_state: bytes = b""


class SamplingPlan(_Record, frozen=True):
    """Which share of the slots counts in each round. See `coordinator.sampling`."""

    first_round: int
    thresholds: tuple[int, ...]
    """For each round from `first_round` to the horizon: a slot is sampled if its sample key is lower."""
    silent_counts: tuple[int, int] = (0, 0)
    """The highest estimate of the agents that were seen but had no row, in the last period and this one."""


class Forecast(_Record, frozen=True):
    """What the coordinator expects of the fleet in the next round.

    It is not in `State`: a replica of release 0.4.0 ignores it, and must still store the same state.
    """

    window_rounds: tuple[int, ...]
    """The lengths of the windows after the one that contains the next round."""
    population: int
    min_active_agents: int
    """The setting that `population` reflects. Another value moves the estimate at once."""
    arrival_seconds: float = 0.0
    """How long the fleet has been active. It stops rising once the active count is trusted."""
    reference_rounds: tuple[int, int] = (0, 0)
    """The half-open range of the last two windows at whose end the fleet had its usual size."""
    recent_active_count: int = 0
    """The last window's active count, extrapolated over the rounds that an outage emptied. 0 if unknown."""
    sampling: SamplingPlan | None = None
    """None while every slot is sampled, as always in log format 1."""


class Round(_Record, frozen=True, tag="round"):
    """Closes one round: a new version, or a pause with its reason."""

    round_index: int
    step: Step | None
    manifest: bytes
    pause_reason: str
    consumes_slots: bool
    """False if the slots since the last such round stay open, so that submissions accumulate."""
    row_count: int
    adversary_bound: int
    active_count: int
    next_window_rounds: int
    """The length of the window that starts with the next round, or 0 if the current one continues."""
    next_close_seconds: float
    """Fleet seconds from this entry's creation to the close of the next round."""
    diagnostics: dict[str, float]
    forecast: Forecast | None = None
    diagnosis: bytes = b""
    """For operators, in the format of `coordinator.diagnosis`."""
    elapsed_seconds: float = 0.0
    """A lower bound on the wall seconds since the previous round's commit. Leases expire by its sum."""
    sampling_rate: float = 1.0
    """The share of the open slots that was sampled."""
    cohort_size: int = 0
    """In a sampled round: the agents that were told of a sampled slot in it, or used one."""

    @property
    def represented_count(self) -> int:
        """The rows that the round would have had without sampling."""
        return round(self.row_count / self.sampling_rate)


class Device(_Record, frozen=True, gc=False):
    name: str
    public_key: bytes
    labels: dict[str, str] = msgspec.field(default_factory=dict)


class Enrolment(_Record, frozen=True, tag="enrolment"):
    """Adds devices, or replaces the key and labels of enrolled ones. It never undoes a revocation."""

    devices: list[Device]
    unchanged_agent_ids: tuple[int, ...] = ()
    """The devices that the command also listed, so that an earlier, delayed command cannot change them."""


class Revocation(_Record, frozen=True, tag="revocation"):
    agent_indexes: list[int]
    reason: str = ""


class Quarantine(_Record, frozen=True, tag="quarantine"):
    """Refuses the devices' submissions until a release. They are still served every version."""

    agent_indexes: list[int]
    is_release: bool
    previous_index: int
    """Of the previous entry of this kind, or 0."""
    reason: str = ""


class RollbackPlan(_Record, frozen=True):
    source_version: int
    optimizer_state: bytes
    reason: str
    resume_round: int | None
    """The first round after the pause, or None if only an operator ends it."""


class OperatorPause(_Record, frozen=True, tag="pause"):
    reason: str
    """Empty to resume."""
    rollback_plan: RollbackPlan | None = None
    """Set if the learner, and not an operator, pauses or resumes. See `coordinator.pauses`."""


class Rollback(_Record, frozen=True, tag="rollback"):
    """Commits the weights of `source_version` as a new version, and makes all earlier gradients stale."""

    source_version: int
    step: Step
    reason: str = ""
    omits_update: bool = False
    """True if `step.update` is empty because it would not fit one entry. Readers need release 0.7.0."""


class LargeRollback(Rollback, frozen=True, tag="large_rollback"):
    """Omits its update. The log has its weights, so applying it needs no pruned version."""

    part_indexes: tuple[int, ...] = ()
    """The `JobPart` entries that together hold its coefficients, in the format of `policy.update_codec`."""


class StablePolicy(_Record, frozen=True):
    """The version on which devices act, unless they are in the canary group."""

    version: int
    source_version: int
    """The version that first had its weights."""
    canary_fraction: float
    key: bytes
    """Of the hash that draws the canary group."""


class Promotion(_Record, frozen=True, tag="promotion"):
    """Commits the weights of the stable policy as a new version. See `coordinator.promotion`."""

    policy: StablePolicy
    step: Step
    reason: str = ""


class Resumption(_Record, frozen=True, tag="resumption"):
    """Commits the weights from before a `Promotion` as the next version, from which training continues."""

    source_version: int
    step: Step


class RestoreKind(enum.StrEnum):
    TAKEOVER = "takeover"
    """It fenced the repository's previous writer, so every confirmed change precedes it."""
    COPY = "copy"
    """It continues a copy of the log, which may lack later changes."""
    TEST = "test"
    """Its cluster has a server key that no device knows."""


class Fork(_Record, frozen=True):
    """A repository that a restore could not read, and so did not fence."""

    url: str
    repository_id: str
    version: int
    """Of that restore."""
    replaces_server_key: bool


class Restore(Rollback, frozen=True, tag="restore"):
    """Starts a restored cluster. See `coordinator.restore`.

    Devices must discard the lost versions, so it has every effect of a rollback.
    """

    kind: RestoreKind = RestoreKind.TAKEOVER
    repository: RepositoryLink | None = None
    """Replaces `State.repository`, so that only a takeover writes to the lost cluster's repository."""
    fork: Fork | None = None
    membership: Membership | None = None
    """The restored cluster's replicas, which devices learn from it. Release 0.8.0 recorded none."""
    abandoned_fork_versions: tuple[int, ...] | None = None
    """Of the forks that a takeover found. None for any other restore, and in release 0.8.0."""
    earlier_repositories: tuple[RepositoryLink, ...] = ()
    """Wrapped by the restore's new server key, if the log has no `State.keys` to keep the old one."""


class Reconfiguration(_Record, frozen=True, tag="reconfiguration"):
    config: CoordinatorConfig
    assigned_names: tuple[str, ...] = ()
    """The settings that the operator named. Empty before release 0.6.0."""
    reason: str = ""
    """Why the learner made the change. Empty for an operator's."""


class JobPart(_Record, frozen=True, tag="job_part"):
    """A slice of data that exceeds one entry. It has no effect until a later entry lists it."""

    data: bytes


class JobUpdate(_Record, frozen=True, tag="job_update"):
    """Replaces the job. The policy specification and the coordinator settings stay."""

    job_json: bytes
    part_indexes: list[int]
    last_part: bytes
    """The encoded `job.JobInputs` are the `JobPart` entries at `part_indexes`, followed by this."""
    job_digest: bytes
    device_settings: DeviceSettings
    requires_device_settings: bool
    """True if `device_settings` differ from those of the genesis job, with which devices are provisioned."""
    step: Step | None
    """The same weights as a new version, if the update makes all earlier gradients stale."""
    changes: list[str]
    reason: str
    is_migration: bool
    """True if a replica committed the input files of a job from before release 0.5.0."""


class FormatUpgrade(_Record, frozen=True, tag="format_upgrade"):
    """Records that every replica reads `log_format`. No entry that needs that format precedes it."""

    log_format: int


class FirmwareRecord(_Record, frozen=True, tag="firmware"):
    """Names devices that have reported firmware without a lease, or have since reported a later release."""

    agent_indexes: list[int]
    releases: list[int]
    """One for each device. Release 1.2.3 is 0x010203."""


class RepositoryChange(_Record, frozen=True, tag="repository"):
    """Gives the cluster a new repository. `previous_repository` still gets the log through this entry."""

    repository: RepositoryLink
    previous_repository: RepositoryLink | None = None
    is_automatic: bool = False
    """True if an upgrade or a restore adds it, and no operator's command."""
    closes_previous: bool = False
    """`repository` gets this entry only after `previous_repository`. See `storage.repository_move`."""


class Fenced(_Record, frozen=True, tag="fenced"):
    """Ends the log, because another cluster writes its repository."""

    reason: str


class MembershipChange(_Record, frozen=True, tag="membership"):
    """Replaces the record of the cluster's replicas. See `coordinator.membership`."""

    membership: Membership


class Role(enum.StrEnum):
    VIEWER = "viewer"
    OPERATOR = "operator"
    ADMINISTRATOR = "administrator"


class Operator(_Record, frozen=True):
    name: str
    role: Role
    certificate: bytes
    """Self-signed, in DER. Empty for the built-in administrator."""
    authority_digest: bytes
    """Of the administrator authority at the time of the addition."""
    expiry_unix_time: float | None = None
    is_revoked: bool = False


class OperatorChange(_Record, frozen=True, tag="operators"):
    """Adds or revokes the operator `name`, who is the last of `operators`. See `coordinator.operators`."""

    name: str
    operators: tuple[Operator, ...]
    reason: str = ""


class KeyAction(enum.StrEnum):
    ROOT = "root"
    PROPOSAL = "proposal"
    REPLACEMENT = "replacement"
    METRICS_TOKEN = "metrics_token"


class KeyChange(_Record, frozen=True, tag="keys"):
    """Replaces `State.keys`."""

    action: KeyAction
    keys: ServerKeys


EntryBody = (
    Genesis
    | Round
    | Enrolment
    | Revocation
    | Quarantine
    | OperatorPause
    | Rollback
    | LargeRollback
    | Restore
    | Promotion
    | Resumption
    | Reconfiguration
    | JobPart
    | JobUpdate
    | RolloutEntry
    | FormatUpgrade
    | FirmwareRecord
    | RepositoryChange
    | Fenced
    | OperatorChange
    | MembershipChange
    | KeyChange
)
FORMAT_2_BODIES: tuple[type, ...] = (
    Restore,
    Promotion,
    Resumption,
    FirmwareRecord,
    RepositoryChange,
    Fenced,
    OperatorChange,
    MembershipChange,
    KeyChange,
)
"""The entry types that `state.apply_entry` refuses while `State.log_format` is 1."""
FORMAT_3_BODIES: tuple[type, ...] = (RolloutCommand, RampStep, LargeRollback)


class Entry(_Record, frozen=True, omit_defaults=True):
    index: int
    parent_hash: bytes
    commit_id: bytes
    """Random, so that a writer recognizes its own entry after an ambiguous timeout."""
    unix_time: float
    """For operators. No decision depends on it."""
    body: EntryBody
    operator: str = ""
    """Whose request it commits. Release 0.7.0 neither writes nor reads it."""

    @property
    def command_id(self) -> bytes:
        """The entries of one operator's command share it, unless a client before 0.9.0 sent them."""
        return self.commit_id[:COMMAND_ID_SIZE]

    @property
    def step(self) -> Step | None:
        body = self.body
        return body.step if isinstance(body, Round | Rollback | JobUpdate | Promotion | Resumption) else None

    @property
    def is_restore(self) -> bool:
        """Releases to 0.7.0 wrote a `Rollback`. An operator's can have its reason, but not its version."""
        body = self.body
        return isinstance(body, Restore) or (
            isinstance(body, Rollback)
            and body.reason.startswith(RESTORE_REASON)
            and body.step.version == int(self.unix_time * 1000)
        )

    def apply_step(
        self, parent: Coefficients, spec: PolicySpec, get_coefficients: Callable[[int], Coefficients]
    ) -> Coefficients:
        """Return the coefficients after this entry. The caller compares them with `step.policy_digest`."""
        if isinstance(self.body, Rollback) and self.body.omits_update:
            return get_coefficients(self.body.source_version)
        update = self.step.update if self.step else b""
        return parent.add_deltas(decode_update(update, spec.block_size, spec.block_count))


_DECODER = msgspec.msgpack.Decoder(Entry)


def create_commit_id(command_id: bytes) -> bytes:
    """An empty `command_id` makes the entry a command of its own."""
    return command_id + os.urandom(COMMIT_ID_SIZE - len(command_id))


def encode_entry(entry: Entry) -> bytes:
    return bytes([ENTRY_FORMAT_VERSION]) + msgspec.msgpack.encode(entry)


def decode_entry(data: bytes) -> Entry:
    if data[:1] != bytes([ENTRY_FORMAT_VERSION]):
        raise ChainError(
            f"entry has format version 0x{data[:1].hex()}; this release reads {ENTRY_FORMAT_VERSION}"
        )
    try:
        return _DECODER.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ChainError(f"entry is corrupt: {error}") from error


def hash_job(job_json: bytes, job_inputs: bytes) -> bytes:
    return hash_entry(hash_entry(job_json) + job_inputs)


def hash_entry(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=HASH_SIZE).digest()
