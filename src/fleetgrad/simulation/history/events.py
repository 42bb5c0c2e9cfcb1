"""The client history format: JSON lines, a header object and then one array per event.

Times are seconds on the recorder's clock. A request is recorded before it is sent and a reply after it has
arrived, so the recorded interval contains the real one.
"""

from msgspec import Struct

FORMAT_VERSION = 1
NO_PROMOTION = -1


class ClientHeader(Struct, tag="fleetgrad-client-history", tag_field="format"):
    format_version: int
    host: str
    """Files with the same host share a clock."""


class RecordedSubmission(Struct, array_like=True, gc=False):
    sequence: int
    digest: str
    base_version: int


class RecordedPart(Struct, array_like=True, gc=False):
    version: int
    policy_digest: str


class Event(Struct, array_like=True, gc=False):
    time: float
    agent: str


class RequestSent(Event, tag="request"):
    counter: int
    highest_version_seen: int
    target_version: int | None
    """The version that the request fetches: 0 for the head, None for no fetch."""
    submission: RecordedSubmission | None
    queries: tuple[tuple[int, str], ...]
    """(sequence, digest) pairs."""
    lacks_stable_support: bool | None = None
    """True if it gets no lease in the stable group. None in histories of releases before 0.9.0."""
    accepts_expired: bool | None = None
    """As in `Request`. None in histories of releases before 0.9.0."""


class ReplyReceived(Event, tag="reply"):
    counter: int
    """Identifies the agent's most recent request with this counter in the same file."""
    max_version_lag: int
    outcomes: tuple[tuple[int, int, int], ...]
    """(sequence, `OutcomeCode`, value) triples."""
    part: RecordedPart | None
    may_act: bool | None = None
    """None in histories of releases before 0.6.0."""
    is_rolled_back: bool | None = None
    lease_seconds: int | None = None
    """None if the reply grants no lease. Both are None in histories of releases before 0.8.0."""
    stable_version: int | None = None
    """That of the reply, or `NO_PROMOTION`. None if the reply does not say."""


class PollReplyReceived(Event, tag="poll"):
    counter: int
    may_act: bool
    is_rolled_back: bool
    lease_seconds: int
    stable_version: int | None = None


class RefusalReceived(Event, tag="refusal"):
    counter: int
    reason: int
    is_stop: bool = False


class PolicyInstalled(Event, tag="policy"):
    version: int
    policy_digest: str


class StablePolicyInstalled(Event, tag="stable_policy"):
    version: int
    policy_digest: str


class PermissionChanged(Event, tag="permission"):
    may_act: bool
    is_start: bool = False
    """The agent was not running before. Its first event in a file is a start too."""


class AgentResumed(Event, tag="resumption"):
    """The agent is online, and polls. It may have been offline, or not running, since its last request."""


class TrafficRecorded(Event, tag="traffic"):
    byte_count: int
    """Since the previous such event, in both directions and with the transport's headers."""
    byte_budget: int


ClientEvent = (
    RequestSent
    | ReplyReceived
    | PollReplyReceived
    | RefusalReceived
    | PolicyInstalled
    | StablePolicyInstalled
    | PermissionChanged
    | AgentResumed
    | TrafficRecorded
)
