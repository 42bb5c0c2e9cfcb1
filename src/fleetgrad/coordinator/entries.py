"""The entries of the hash-chained commit log. An entry is a format version byte, then MessagePack."""

import hashlib
from collections.abc import Callable

import msgspec

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.protocol.messages import DeviceSettings

ENTRY_FORMAT_VERSION = 1
HASH_SIZE = 32
COMMIT_ID_SIZE = 16
GENESIS_PARENT_HASH = bytes(HASH_SIZE)


class ChainError(FleetgradError):
    """An entry is unreadable, or is not a valid successor of the previous entry."""


class _Record(msgspec.Struct, frozen=True, array_like=True):
    """Fields are positional. Add new ones at the end, with a default."""


class LabelShare(_Record, frozen=True):
    labels: dict[str, str]
    fraction: float
    exclusion_labels: dict[str, str] | None = None
    """If set, this share of 0 is a part of the exclusion with these labels, and ends with it."""


class Rollout(_Record, frozen=True, tag="rollout"):
    """Sets which devices act on the policy. In a log without one, all do."""

    key: bytes
    fraction: float
    label_shares: tuple[LabelShare, ...] = ()
    """The first one whose labels a device has replaces `fraction` for that device."""
    reason: str = ""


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


class Step(_Record, frozen=True):
    """The change that creates a version."""

    version: int
    update: bytes
    """Per-block deltas against the parent version, in the format of `policy.update_codec`."""
    policy_digest: bytes
    optimizer_state: bytes = b""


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


class Device(_Record, frozen=True):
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
    """Commits the weights of `source_version` as a new version, and makes all earlier gradients stale.

    A restore from backup is a rollback whose version number skips those that the lost log may have used.
    """

    source_version: int
    step: Step
    reason: str = ""
    omits_update: bool = False
    """True if `step.update` is empty because it would not fit one entry. Readers need release 0.7.0."""


class Reconfiguration(_Record, frozen=True, tag="reconfiguration"):
    config: CoordinatorConfig
    assigned_names: tuple[str, ...] = ()
    """The settings that the operator named. Empty before release 0.6.0."""
    reason: str = ""
    """Why the learner made the change. Empty for an operator's."""


class JobPart(_Record, frozen=True, tag="job_part"):
    """A slice of job inputs that exceed one entry. It has no effect until a `JobUpdate` lists it."""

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


EntryBody = (
    Genesis
    | Round
    | Enrolment
    | Revocation
    | Quarantine
    | OperatorPause
    | Rollback
    | Reconfiguration
    | JobPart
    | JobUpdate
    | Rollout
)


class Entry(_Record, frozen=True):
    index: int
    parent_hash: bytes
    commit_id: bytes
    """Random, so that a writer recognizes its own entry after an ambiguous timeout."""
    unix_time: float
    """For operators. No decision depends on it."""
    body: EntryBody

    @property
    def step(self) -> Step | None:
        return self.body.step if isinstance(self.body, Round | Rollback | JobUpdate) else None

    def apply_step(
        self, parent: Coefficients, spec: PolicySpec, get_coefficients: Callable[[int], Coefficients]
    ) -> Coefficients:
        """Return the coefficients after this entry. The caller compares them with `step.policy_digest`."""
        if isinstance(self.body, Rollback) and self.body.omits_update:
            return get_coefficients(self.body.source_version)
        update = self.step.update if self.step else b""
        return parent.add_deltas(decode_update(update, spec.block_size, spec.block_count))


_DECODER = msgspec.msgpack.Decoder(Entry)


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
