"""The admin API: `POST /v1/admin` with one tagged request, answered with one document, both MessagePack.

Status 400 means an invalid request, and 503 that another replica should be tried. Both have a text body.
Every request is answered from an archive that has reached a head confirmed after the request arrived.
"""

from typing import Annotated, Any

import msgspec

from fleetgrad.coordinator.entries import COMMIT_ID_SIZE, Device
from fleetgrad.errors import FleetgradError

ADMIN_PATH = "/v1/admin"
ARCHIVE_FILE_PATH = "/v1/archive"
"""`GET` returns the replica's database file, which may lag and is not verified."""
MAX_REQUEST_BYTES = 1 << 20
MAX_WRITE_BYTES = 1 << 19
"""The limit on the devices or names of one write. It bounds how long that entry can delay a round."""
MAX_PAGE_SIZE = 10_000
MAX_LABEL_COUNT = 16
SUSPECT_HISTORY_HOURS = 24.0

Index = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)]
Reason = Annotated[str, msgspec.Meta(max_length=1000, pattern=r"^[^\x00-\x1f\x7f-\x9f]*\Z")]
"""No control characters, since terminals print it."""


class UnavailableError(FleetgradError):
    """No replica could serve the request in time. A write may still have been committed."""


class _Request(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    pass


class GetStatus(_Request):
    requires_quorum: bool = True


class GetDashboard(_Request):
    requires_quorum: bool = True


class ReportBackup(_Request):
    """A backup run has succeeded. Only the replica's metrics record this."""


class GetHeadIndex(_Request):
    pass


class GetJob(_Request):
    pass


class GetServerKey(_Request):
    includes_private_key: bool
    """For backups: without it, a restored cluster could not talk to any device."""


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


class ReadRolloutEntries(_Request):
    """The newest entries up to `max_index` on which the devices' arms depend."""

    max_index: Index


class FindDevices(_Request):
    names: list[str]


class ListDevices(_Request, omit_defaults=True):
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


class CheckEnrolment(EnrolDevices):
    """Fails if `EnrolDevices` would, and commits nothing."""


class RevokeDevices(_Request):
    write_id: WriteId
    names: list[str]
    reason: Reason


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


class SetRollout(_Request):
    write_id: WriteId
    fraction: Annotated[float, msgspec.Meta(ge=0, le=1)]
    labels: Annotated[dict[str, str], msgspec.Meta(max_length=MAX_LABEL_COUNT)]
    keeps_label_shares: bool
    reason: Reason


WriteRequest = (
    AddJobPart
    | UpdateJob
    | SetRollout
    | EnrolDevices
    | CheckEnrolment
    | RevokeDevices
    | SetQuarantine
    | SetPause
    | RollBackPolicy
    | ConfigureTraining
)
LogQuery = (
    GetHeadIndex
    | GetJob
    | GetRollout
    | ReadRolloutEntries
    | GetPolicy
    | ReadEntries
    | ListVersions
    | GetVersion
    | ListAdminEntries
)
DeviceQuery = FindDevices | ListDevices
Request = (
    GetStatus
    | GetDashboard
    | GetServerKey
    | ListOutcomes
    | ListSuspects
    | ReportBackup
    | ReadReplicaEntries
    | LogQuery
    | DeviceQuery
    | WriteRequest
)
