"""What agents and gateways say to each other. `docs/protocol.md` specifies the bytes."""

import hashlib
import struct
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

MAX_DATAGRAM_SIZE = 1232
"""The UDP payload that fits a 1,280-byte IPv6 path."""
PART_SIZE = 1008
"""Bytes of a policy update per reply."""
MAX_PARTS_PER_REQUEST = 8
PARITY_PART_INDEXES = range(0xFF80, 0x10000)
MAX_PART_COUNT_WITH_PARITY = 128
MAX_QUERIES_PER_REQUEST = 4
MAX_BLOCKS_PER_SUBMISSION = 2
MAX_GRADIENT_BYTES_PER_SUBMISSION = 1100
SCHEDULED_SLOT_COUNT = 24
ROW_WAIT_ROUNDS = 0.8
"""How long after its due time a round with too few rows stays open."""
SUBMISSION_DIGEST_SIZE = 8
MAX_SEQUENCE = 2**32 - 1
COOKIE_SIZE = 8
EMPTY_COOKIE = bytes(COOKIE_SIZE)
SETTINGS_DIGEST_SIZE = 4
NO_SETTINGS_DIGEST = bytes(SETTINGS_DIGEST_SIZE)
MAX_SETTING_COUNT = 6
"""More would not fit a datagram beside a whole part."""
MAX_STOP_TOKEN_SIZE = 16
LATEST_VERSION = 0
"""As `Fetch.target_version`, asks for the head of the log."""
CANARY = 0
"""As `Reply.stable_version`, lets the device act on the newest version although another is promoted."""
LEASE_SECONDS = 96 * 3600
"""The duration of a lease, unless the reply that grants it states another."""


class OutcomeCode(IntEnum):
    """Codes below 16 are terminal: they follow from committed state and never change."""

    APPLIED = 1
    STALE = 2
    FILTERED = 3
    SUPERSEDED = 4
    CONFLICT = 5
    MALFORMED = 6
    REVOKED = 7
    EXPIRED = 8
    """It can no longer be applied, and whether it once was is not retained. See `Request.accepts_expired`."""
    PENDING = 16
    PAUSED = 17
    OVERLOADED = 18
    UNKNOWN = 19
    """This gateway does not hold the queried submission: send it again."""

    @property
    def is_terminal(self) -> bool:
        return self < OutcomeCode.PENDING


class RefusalReason(IntEnum):
    """Why a whole request was not served. A refusal says nothing about the outcome of a submission."""

    NO_QUORUM = 1
    CATCHING_UP = 2
    OVERLOADED = 3
    ADDRESS_UNVALIDATED = 4
    REPLAYED = 5
    MALFORMED = 6
    INCOMPATIBLE = 7
    REVOKED = 8


class SectionType(IntEnum):
    """A receiver skips a section of any other type."""

    STOP_TOKEN = 1
    LEASE = 2
    STABLE_VERSION = 8
    ADDRESS_SUMMARY = 3
    ADDRESS_LIST = 4
    ROOT = 5
    ACCEPTS_EXPIRED = 6


class DeviceFault(IntEnum):
    """Why a device withholds its gradients."""

    NONE = 0
    OTHER = 1
    """Also stands for any value that this release does not know."""
    INVALID_SENSOR = 2
    """A reading is not finite, or is outside its physical range."""
    STUCK_SENSOR = 3
    STUCK_ACTUATOR = 4
    IMPLAUSIBLE_MODEL = 5
    """No plausible model of the building fits the device's log."""
    INVALID_PLAN = 6
    """A forecast, price, event or occupancy value is missing or out of range."""
    INVALID_CLOCK = 7
    STORAGE = 8
    """Stored state is damaged, or cannot be written."""
    UNDERPERFORMING = 9
    """Under the policy, measured discomfort or back-up energy was clearly worse than predicted."""
    INVALID_REWARD = 10
    """Rewards are not finite, or have the wrong sign."""


class DeviceActivity(IntEnum):
    """What chose the device's last action."""

    UNKNOWN = 0
    """The firmware does not say. Also stands for any value that this release does not know."""
    LATEST_VERSION = 1
    """The newest version that the device had."""
    OLDER_VERSION = 2
    REFUSING = 3
    """The device may act, but its own check rejects every version."""
    OVERRIDDEN = 4
    OFF = 5
    """The device has no policy, or no permission to act."""
    FAULTY = 6
    """The device may act, but a fault prevents it."""


class DeviceReport(NamedTuple):
    """What a fetch or a poll tells operators. No decision of the cluster depends on it."""

    activity: DeviceActivity | None
    """If None, the cluster keeps the device's previous report and fault."""
    release: tuple[int, ...]
    """The agent's major, minor and patch number."""


@dataclass(frozen=True)
class DeviceSettings:
    """The part of the job that a device applies when it computes a gradient. Values are float32."""

    action_std: float
    reward_weights: tuple[float, ...] = ()
    """The building task's `[environment.reward]` values, in the order of `RewardConfig`. Otherwise empty."""

    def encode_values(self) -> bytes:
        values = (self.action_std, *self.reward_weights)
        return struct.pack(f"<B{len(values)}f", len(values), *values)

    @cached_property
    def digest(self) -> bytes:
        return hashlib.blake2b(self.encode_values(), digest_size=16).digest()[:SETTINGS_DIGEST_SIZE]


@dataclass(slots=True)
class Submission:
    sequence: int
    base_version: int
    gradients: dict[int, bytes]
    """The encoded gradient of each block index."""

    def encode_payload(self) -> bytes:
        blocks = (
            struct.pack("<HH", block_index, len(gradient)) + gradient
            for block_index, gradient in sorted(self.gradients.items())
        )
        return struct.pack("<QB", self.base_version, len(self.gradients)) + b"".join(blocks)

    def compute_digest(self) -> bytes:
        return hashlib.blake2b(self.encode_payload(), digest_size=16).digest()[:SUBMISSION_DIGEST_SIZE]


@dataclass(slots=True)
class Query:
    """Asks for the outcome of an earlier submission without sending it again."""

    sequence: int
    digest: bytes


@dataclass(slots=True)
class Fetch:
    """Asks for consecutive parts of the update from `base_version` to `target_version`."""

    base_version: int
    target_version: int = LATEST_VERSION
    first_part: int = 0
    part_count: int = 1

    def is_answered_with_head(self, part: "UpdatePart") -> bool:
        return self.target_version == LATEST_VERSION or self.target_version != part.target_version


@dataclass(slots=True)
class Request:
    fingerprint: bytes
    counter: int
    """Rises with every request of an agent, retransmissions included."""
    cookie: bytes = EMPTY_COOKIE
    highest_version_seen: int = 0
    fetch: Fetch | None = None
    submission: Submission | None = None
    queries: tuple[Query, ...] = ()
    waits_for_outcome: bool = False
    """Delay the reply until the submission's slot has been decided. Not allowed with `fetch`."""
    recovers_sequence: bool = False
    """Fill in `Reply.highest_sequence`."""
    settings_digest: bytes | None = None
    """Of the device's settings, or `NO_SETTINGS_DIGEST`. If None, the request has no status section."""
    fault: DeviceFault = DeviceFault.NONE
    """Sent only in the status section."""
    report: DeviceReport | None = None
    has_sections: bool = False
    """Send a section list even if it is empty. Only a request with a list gets one in its replies."""
    stop_token: bytes = b""
    """Acknowledges the last stop that the device has applied."""
    is_poll: bool = False
    """Ask only for the permission, which a `PollReply` states. It needs a section list."""
    held_version: int | None = None
    """The stable version that the device has, or 0. None if its firmware cannot hold one."""
    requests_addresses: bool = False
    """Only in a poll."""
    root_fingerprint: bytes = b""
    """Of the root that the device trusts. Only in a fetch."""
    accepts_expired: bool = False
    """Without it, `submission` gets `STALE` instead of `EXPIRED`, which earlier firmware would ignore."""


@dataclass(frozen=True, slots=True)
class Outcome:
    sequence: int
    code: OutcomeCode
    value: int = 0
    """The version if applied; the round of its slot if pending or paused; otherwise zero."""


@dataclass(slots=True)
class Schedule:
    """The round clock and the agent's slots. Slots beyond the current window are predictions."""

    round_index: int
    round_milliseconds: int
    remaining_milliseconds: int
    window_rounds: int
    max_version_lag: int
    rotation_versions: int
    slot_rounds: tuple[int, ...]


@dataclass(slots=True)
class UpdatePart:
    base_version: int
    """The requested base, or 0 if the coordinator does not have that version."""
    target_version: int
    policy_digest: bytes
    part_count: int
    part_index: int
    data: bytes


@dataclass(slots=True)
class Reply:
    cookie: bytes
    schedule: Schedule
    is_address_validated: bool = True
    highest_sequence: int = 0
    outcomes: tuple[Outcome, ...] = ()
    part: UpdatePart | None = None
    is_rolled_back: bool = False
    """A rollback was committed after the request's `highest_version_seen`."""
    accepts_status: bool = False
    """Every replica decodes a request's status section."""
    needs_settings: bool = False
    """The device's gradients are stale until it has fetched the job's settings."""
    settings: DeviceSettings | None = None
    may_act: bool = True
    """False if the device is revoked, or in the control group of a staged rollout."""
    stop_token: bytes = b""
    """Set if the gateway needs an acknowledgement of the stop that `may_act` or `is_rolled_back` states."""
    lease_seconds: int = LEASE_SECONDS
    address_summary: bytes = b""
    """Set once the cluster has added or removed a replica. See `protocol.addresses`."""
    stable_version: int | None = None
    """The version on which the device must act, or `CANARY`. None if no version is promoted."""


@dataclass(slots=True)
class PollReply:
    """The fields that it shares with `Reply` have the same meaning."""

    cookie: bytes
    is_address_validated: bool = True
    is_rolled_back: bool = False
    may_act: bool = True
    stop_token: bytes = b""
    lease_seconds: int = LEASE_SECONDS
    stable_version: int | None = None
    address_summary: bytes = b""
    address_list: bytes = b""


@dataclass(slots=True)
class Refusal:
    reason: RefusalReason
    cookie: bytes
    value: int = 0
    """The agent's highest counter if replayed; otherwise the milliseconds to wait before a retry."""
    stop_token: bytes = b""
    """If set, the refusal is a stop, whatever its `reason`, and needs an acknowledgement."""


AnyReply = Reply | PollReply | Refusal


def are_sections_refused(request: Request, reply: Refusal) -> bool:
    """Return True if `request` should be repeated without a section list, as for release 0.7.0."""
    return reply.reason == RefusalReason.MALFORMED and request.has_sections


def states_stable_version(request: Request, reply: Reply | PollReply) -> bool:
    """Return False if a `stable_version` of None in `reply` says nothing."""
    if isinstance(reply, PollReply):
        return reply.may_act and not reply.is_rolled_back
    return request.has_sections and reply.part is not None


def get_active_block(version: int, rotation_versions: int, block_count: int) -> int:
    """Return the index of the block that the step from `version` to `version + 1` changes."""
    return version // rotation_versions % block_count
