"""The admin API: `POST /v1/admin` with one tagged request, answered with one document, both MessagePack.

Status 400 means an invalid request, 403 that `access` forbids it, and 503 that another replica should be
tried. Each has a text body.
Every request is answered from an archive that has reached a head confirmed after the request arrived.
A page may have fewer items than its request's `max_count`, although more follow.
"""

from typing import Annotated, Any

import msgspec

from fleetgrad.config.replica import Membership, ReplicaEndpoints
from fleetgrad.coordinator.entries import (
    COMMIT_ID_SIZE,
    Device,
    FirmwareRecord,
    KeyChange,
    RepositoryChange,
    Role,
    ServerKeys,
)
from fleetgrad.coordinator.ramps import MAX_RAMP_SECONDS
from fleetgrad.errors import FleetgradError, InputError

ADMIN_PATH = "/v1/admin"
ARCHIVE_FILE_PATH = "/v1/archive"
"""`GET` returns the replica's database file, which may lag and is not verified."""
MAX_REQUEST_BYTES = 1 << 20
MAX_WRITE_BYTES = 1 << 19
"""The limit on the devices or names of one write. It bounds how long that entry can delay a round."""
MAX_PAGE_SIZE = 10_000
MAX_REVOCATION_PAGE_SIZE = 50_000
MAX_LOOKUP_ENTRY_COUNT = 32
"""A `ListAdminEntries` up to this size counts as a write's preliminary read."""
MAX_LABEL_COUNT = 16
READ_TIMEOUT_MESSAGE = "the read exceeded timeout_seconds"
SUSPECT_HISTORY_HOURS = 24.0
MAX_VALID_DAYS = 36_500
OPERATOR_NAME_PATTERN = r"^[A-Za-z0-9._@+-]{1,40}\Z"

Index = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)]
Labels = Annotated[dict[str, str], msgspec.Meta(max_length=MAX_LABEL_COUNT)]
Reason = Annotated[str, msgspec.Meta(max_length=1000, pattern=r"^[^\x00-\x1f\x7f-\x9f]*\Z")]
"""No control characters, since terminals print it."""


class UnavailableError(FleetgradError):
    """No replica could serve the request in time. A write may still have been committed."""


class AccessDeniedError(InputError):
    """The caller's certificate does not permit the request. Nothing was changed."""


def create_fenced_error(fence_reason: str) -> InputError:
    return InputError(
        f"this cluster is fenced, and accepts no change: {fence_reason}; use the cluster that has the "
        "repository, or continue the repository with `fleetgrad backup restore`"
    )


class _Request(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    pass


class GetStatus(_Request):
    requires_quorum: bool = True


class GetDashboard(_Request):
    requires_quorum: bool = True


class ReportBackup(_Request):
    """A backup run has succeeded. Only the replica's metrics record this."""


class GetFirstIndex(_Request):
    """The replica has pruned the rounds before the result."""


class GetHeadIndex(_Request):
    pass


class GetLogFormat(_Request):
    pass


class GetRepository(_Request):
    pass


class ConfirmLog(_Request):
    """Waits until the repository holds the log through the current head."""

    closes_previous: bool = False
    """Also wait until the previous repository holds the entry that replaced it."""


class GetJob(_Request):
    pass


class GetServerKey(_Request):
    includes_private_key: bool
    """For backups. Only a replica's certificate gets it."""


class GetSealedServerKey(_Request):
    """The private key, sealed to the repository's recovery key. Empty if the cluster has none."""


class GetPolicy(_Request):
    version: Index | None


class ReadEntries(_Request):
    first_index: Index
    max_count: PageSize


class ReadReplicaEntries(_Request):
    """One batch from another replica's archiver. A storage-only replica has no admin process."""

    replica_name: str
    first_index: Index


class ListVersions(_Request):
    max_version: Index | None
    max_count: PageSize


class GetVersion(_Request):
    version: Index | None


class ListAdminEntries(_Request):
    max_index: Index | None
    max_count: PageSize


class GetRollout(_Request):
    pass


class SummarizeRollout(_Request, omit_defaults=True):
    max_device_count: int | None = None
    """The request is refused for a larger fleet."""
    stop_index: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The command whose progress is counted, or 0 for the last stop."""
    stop_labels: Annotated[dict[str, str], msgspec.Meta(max_length=MAX_LABEL_COUNT)] | None = None
    """Those of that command, if it is a `rollout set`."""
    last_stop_index: Annotated[int, msgspec.Meta(ge=0)] = 0
    """Of that command's last entry, if it has one for each spelling of its labels."""


class HasLabelledDevice(_Request):
    """Of release 0.8.0's commands. It compares the exact spelling."""

    labels: Labels


class ListLabelSpellings(_Request):
    """The ways in which devices spell `labels`. See `config.labels`."""

    labels: Labels
    after_agent_index: Index


class ListRolloutDevices(_Request):
    """The devices in the rollout, or the unstopped ones."""

    is_unstopped: bool
    after_agent_index: Index
    max_count: PageSize


class ReadRolloutEntries(_Request):
    """The newest entries up to `max_index` on which the devices' arms depend."""

    max_index: Index


class FindDevices(_Request):
    names: list[str]


class LookUpDevices(_Request):
    """As `FindDevices`, without the devices' reports, and thus without the device table."""

    names: list[str]


class LookUpIndexes(_Request):
    """The check that precedes a large revocation. It reads only the indexes of the devices' IDs."""

    names: list[str]


class SelectDevices(_Request):
    """One page of the devices that have a spelling of `labels`. See `queries.selection`."""

    labels: Labels
    revoked_only: bool
    after_agent_index: Index
    max_count: PageSize
    quarantined_only: bool = False
    includes_reports: bool = False
    waits_for_peers: bool = False
    """For their latest reports."""
    defers_verification: bool = False
    """Permits a faster page that is not `DevicePage.is_verified`."""


class SelectIndexes(SelectDevices):
    """The same page for a revocation, as an `IndexPage`. Only the fields for labels and paging apply."""

    max_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_REVOCATION_PAGE_SIZE)]


class ListDevices(_Request, omit_defaults=True):
    """Of release 0.8.0's commands. It compares the exact spelling, and only its last page is short."""

    labels: dict[str, str]
    revoked_only: bool
    after_agent_index: Index
    max_count: PageSize
    quarantined_only: bool = False


class ListOutcomes(_Request):
    name: str
    max_count: PageSize


class ListSuspects(_Request):
    max_count: PageSize
    hours: Annotated[float, msgspec.Meta(gt=0, le=168)] = SUSPECT_HISTORY_HOURS
    """The fleet time to examine."""


class WriteId(msgspec.Struct, frozen=True):
    """Makes a write take effect at most once, whichever replicas receive it and however late."""

    commit_id: Annotated[bytes, msgspec.Meta(min_length=COMMIT_ID_SIZE, max_length=COMMIT_ID_SIZE)]
    after_index: Index
    """The last entry that the author can have seen. Later ones are searched for `commit_id`, and the write is
    refused if it would undo one of them."""


class EnrolDevices(_Request, omit_defaults=True):
    """Fails if an entry after `write_id.after_index` gave one of the devices another key or other labels."""

    write_id: WriteId
    devices: list[Device]
    allows_mixed_fleet: bool = False
    """Lets a real-time cluster have both simulated and real devices."""
    reuses_keys: bool = False
    """Accepts a key that a rotation replaced. A revoked device's key is never accepted."""
    own_entry_indexes: list[Index] = []
    """The entries after `write_id.after_index` that hold other devices of the same command."""


class CheckEnrolment(EnrolDevices):
    """Fails if `EnrolDevices` would, and commits nothing."""


class RevokeDevices(_Request):
    write_id: WriteId
    names: list[str]
    reason: Reason


class RevokeIndexes(_Request):
    write_id: WriteId
    agent_indexes: Annotated[
        list[Annotated[int, msgspec.Meta(ge=1, lt=2**32)]], msgspec.Meta(max_length=MAX_REVOCATION_PAGE_SIZE)
    ]
    reason: Reason
    follows_page: bool
    """True if the command has already taken effect, so that this write may yield to others."""


class SetQuarantine(_Request):
    write_id: WriteId
    names: list[str]
    is_release: bool
    reason: Reason


class SetPause(_Request):
    write_id: WriteId
    reason: Reason
    """Empty to resume."""


class RollBackPolicy(_Request):
    write_id: WriteId
    source_version: Index
    reason: Reason


class PromotePolicy(_Request):
    """A field of None keeps the stable policy's value."""

    write_id: WriteId
    source_version: Index | None
    canary_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] | None
    reason: Reason


class ResumeCandidate(_Request):
    """A replica sends this to itself after a promotion. If that fails, the learner commits the entry."""

    write_id: WriteId


class ConfigureTraining(_Request):
    write_id: WriteId
    settings: dict[str, Any]
    """The fields of `CoordinatorConfig` to change. Numbers may be given as text."""


class AddJobPart(_Request):
    write_id: WriteId
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_WRITE_BYTES)]


class UpdateJob(_Request):
    write_id: WriteId
    parent_job_index: Index
    """The write is refused if another job has replaced this one."""
    job_json: bytes
    part_indexes: list[Index]
    last_part: Annotated[bytes, msgspec.Meta(max_length=MAX_WRITE_BYTES)]
    reason: Reason
    is_migration: bool


class SetRollout(_Request, omit_defaults=True):
    write_id: WriteId
    fraction: Annotated[float, msgspec.Meta(ge=0, le=1)]
    labels: Annotated[dict[str, str], msgspec.Meta(max_length=MAX_LABEL_COUNT)]
    keeps_label_shares: bool
    reason: Reason
    ramp_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_RAMP_SECONDS)] | None = None
    """None is not encoded, so that a replica of release 0.7.0 accepts an immediate stop."""


class AdvanceRamp(_Request):
    """Each replica sends this to itself when a step is due. The first one commits it."""

    write_id: WriteId
    ramp_id: bytes
    step_index: int


class RecordFirmware(_Request):
    """Each replica sends this to itself."""

    write_id: WriteId
    record: FirmwareRecord


class UpgradeLogFormat(_Request):
    """Each replica sends this to itself once all have reported this release."""

    write_id: WriteId


class CreateRepository(_Request, omit_defaults=True):
    write_id: WriteId
    parent_repository_id: str
    """The write is refused if another repository has replaced this one. Empty if there is none."""
    url: str | None
    """None for the default directory."""
    recovery_public_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)] | None
    """None keeps the current one."""
    abandons_current: bool = False
    """Confirm later changes without closing the current repository. Release 0.8.0 refuses this field."""


class ChangeRepository(_Request):
    """A replica sends this to itself after it has served the rest of a `CreateRepository`."""

    write_id: WriteId
    parent_repository_id: str
    change: RepositoryChange
    key_index: int = 0
    """The write is refused unless this is `State.key_index`, since the repository holds the server key."""


class GetMembership(_Request):
    pass


class ChangeMembership(_Request):
    """Adds `added_address` if it is set, and otherwise removes `removed_names`."""

    added_address: ReplicaEndpoints | None = None
    removed_names: list[str] = []


class CommitMembership(_Request):
    """A replica sends this to itself. It is refused unless `membership` has the next version."""

    write_id: WriteId
    membership: Membership


class ListOperators(_Request):
    pass


class AddOperator(_Request):
    write_id: WriteId
    name: Annotated[str, msgspec.Meta(pattern=OPERATOR_NAME_PATTERN)]
    role: Role
    certificate: bytes
    valid_days: Annotated[float, msgspec.Meta(gt=0, le=MAX_VALID_DAYS)]


class RevokeOperator(_Request):
    write_id: WriteId
    name: str
    reason: Reason


class GetKeyStatus(_Request):
    pass


class CountKeyReach(_Request):
    pass


class ListStrandedDevices(_Request):
    after_agent_index: Index
    max_count: PageSize


class SetRootKey(_Request):
    write_id: WriteId
    root_public_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    replaces_root: bool = False


class ProposeServerKey(_Request):
    """The replica generates a key, which the others then copy. Devices notice nothing."""

    write_id: WriteId
    min_generation: Annotated[int, msgspec.Meta(ge=0, le=2**53)] = 0
    """The new generation exceeds it."""


class ReplaceServerKey(_Request):
    """`signature` is the root's, of the proposed key."""

    write_id: WriteId
    generation: Index
    signature: Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]


class ReplaceMetricsToken(_Request):
    write_id: WriteId


class CommitKeys(_Request):
    """A replica sends this to itself. It is refused unless the state still has the next two fields."""

    write_id: WriteId
    parent_keys: ServerKeys | None
    recovery_public_key: bytes
    change: KeyChange | None


KeyRequest = SetRootKey | ProposeServerKey | ReplaceServerKey | ReplaceMetricsToken
StopRequest = SetRollout | SetPause | SetQuarantine | RevokeDevices | RevokeIndexes | RevokeOperator
"""The writes that can be stops."""
WriteRequest = (
    CommitMembership
    | CommitKeys
    | AddJobPart
    | UpgradeLogFormat
    | RecordFirmware
    | ChangeRepository
    | UpdateJob
    | SetRollout
    | AdvanceRamp
    | EnrolDevices
    | CheckEnrolment
    | RevokeDevices
    | RevokeIndexes
    | SetQuarantine
    | SetPause
    | RollBackPolicy
    | PromotePolicy
    | ResumeCandidate
    | ConfigureTraining
    | AddOperator
    | RevokeOperator
)
LogQuery = (
    GetHeadIndex
    | GetLogFormat
    | GetFirstIndex
    | GetJob
    | GetRepository
    | GetRollout
    | ReadRolloutEntries
    | GetPolicy
    | ReadEntries
    | ListVersions
    | GetVersion
    | ListAdminEntries
)
DeviceLookup = LookUpDevices | LookUpIndexes | SelectDevices | SelectIndexes | ListLabelSpellings
DeviceQuery = FindDevices | ListDevices | DeviceLookup
Request = (
    GetStatus
    | GetDashboard
    | GetServerKey
    | GetSealedServerKey
    | GetKeyStatus
    | CountKeyReach
    | ListStrandedDevices
    | KeyRequest
    | ListOutcomes
    | ListSuspects
    | SummarizeRollout
    | HasLabelledDevice
    | ListRolloutDevices
    | ReportBackup
    | ConfirmLog
    | CreateRepository
    | GetMembership
    | ChangeMembership
    | ReadReplicaEntries
    | ListOperators
    | LogQuery
    | DeviceQuery
    | WriteRequest
)
