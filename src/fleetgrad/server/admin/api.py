"""The admin API: `POST /v1/admin` with one tagged request, answered with one document, both MessagePack.

Status 400 means an invalid request, and 503 that another replica should be tried. Both have a text body.
Every request is answered from an archive that has reached a head confirmed after the request arrived.
"""

from typing import Annotated

import msgspec

from fleetgrad.coordinator.entries import COMMIT_ID_SIZE, Device
from fleetgrad.errors import FleetgradError

ADMIN_PATH = "/v1/admin"
MAX_REQUEST_BYTES = 1 << 20
MAX_WRITE_BYTES = 1 << 19
"""The limit on the devices or names of one write. It bounds how long that entry can delay a round."""
MAX_PAGE_SIZE = 10_000

Index = Annotated[int, msgspec.Meta(ge=0, lt=2**63)]
PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)]
Reason = Annotated[str, msgspec.Meta(max_length=1000)]


class UnavailableError(FleetgradError):
    """No replica could serve the request in time. A write may still have been committed."""


class _Request(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    pass


class GetStatus(_Request):
    requires_quorum: bool = True


class GetHeadIndex(_Request):
    pass


class GetJob(_Request):
    pass


class GetPolicy(_Request):
    version: Index | None


class ReadEntries(_Request):
    first_index: Index
    max_count: PageSize


class WriteId(msgspec.Struct, frozen=True):
    """Makes a write take effect at most once, whichever replicas receive it and however late."""

    commit_id: Annotated[bytes, msgspec.Meta(min_length=COMMIT_ID_SIZE, max_length=COMMIT_ID_SIZE)]
    after_index: Index
    """An index that was committed before the first attempt. Later entries are searched for `commit_id`."""


class WriteRequest(_Request):
    write_id: WriteId


class EnrolDevices(WriteRequest):
    devices: list[Device]


Request = GetStatus | GetHeadIndex | GetJob | GetPolicy | ReadEntries | EnrolDevices


class WriteResult(msgspec.Struct, frozen=True):
    head_index: int
    """The entry of the write, or the head at which it was found to change nothing."""
    version: int
    device_count: int
    """The devices that the entry enrols, changes or revokes."""


class PolicyDocument(msgspec.Struct, frozen=True):
    version: int
    block_size: int
    block_count: int
    update: bytes
    """The deltas from version 0, in the format of `policy.update_codec`."""


class ReplicaStatus(msgspec.Struct, frozen=True):
    name: str
    state: str
    """`serving`, `degraded` (some gateway workers serve), `no_quorum`, `catching_up` or `unreachable`."""
    is_leader: bool
    lag_entries: int | None
    """How far its archive is behind, or None if its archiver did not answer."""
    pending_agent_count: int
    bytes_received: int
    bytes_sent: int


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
