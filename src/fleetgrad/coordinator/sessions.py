"""What a gateway remembers about each agent: keys, a replay window and a rate limit.

None of this is needed for safety. At-most-once application rests on the committed manifests alone.
"""

import sys
from collections import OrderedDict
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import msgspec

from fleetgrad.coordinator.committed import AgentRecord, CommittedState
from fleetgrad.coordinator.entries import Device
from fleetgrad.protocol.envelope import EnvelopeError, SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault, DeviceReport, Request

MAX_SESSIONS = 250_000
REPLAY_WINDOW_SIZE = 64
BURST_TOKENS = 64.0
TOKENS_PER_ROUND = 8.0
"""One token buys one reply datagram. An honest agent uses about two per window."""
_REPORT_WITHOUT_STATUS = DeviceReport(DeviceActivity.UNKNOWN, (0, 4, 0))
_REPORT_WITH_STATUS = DeviceReport(DeviceActivity.UNKNOWN, (0, 5, 0))


class EarlierReport(NamedTuple):
    """The attributes of a `Session` before it answered a request with a lower counter."""

    report: DeviceReport
    fault: DeviceFault
    is_permitted: bool
    report_time: float
    report_index: int
    report_counter: int


class Session:
    __slots__ = (
        "_counter_bitmap",
        "_refill_time",
        "_tokens",
        "agent_id",
        "agent_index",
        "earlier_reports",
        "fault",
        "highest_counter",
        "is_permitted",
        "is_revoked",
        "keys",
        "labels_json",
        "next_refusal_time",
        "public_key",
        "report",
        "report_counter",
        "report_index",
        "report_time",
        "virtual_time",
    )

    def __init__(self, agent_id: int, record: AgentRecord, keys: SessionKeys) -> None:
        self.agent_id = agent_id
        self.agent_index = record.agent_index
        self.is_revoked = record.is_revoked
        self.public_key = record.public_key
        self.keys = keys
        self.labels_json = sys.intern(record.labels_json)  # most devices share theirs with many others
        self.fault = DeviceFault.NONE
        self.report = _REPORT_WITHOUT_STATUS
        """With `fault`, what the device's fetch at `report_time` said."""
        self.report_time = float("-inf")
        self.report_index = 0
        """The head of the log from which that fetch was answered."""
        self.is_permitted = False
        """The `may_act` of the last reply to a fetch."""
        self.report_counter = 0
        self.earlier_reports: tuple[EarlierReport, ...] = ()
        """Those with a counter above `report_counter`, oldest first. `REPLAY_WINDOW_SIZE` bounds them."""
        self.highest_counter = 0
        self.next_refusal_time = float("-inf")
        """Replayed and rate-limited requests are dropped in silence until then."""
        self.virtual_time = float("-inf")
        """When the agent's share of the worker will have paid for its answers. The caller maintains it."""
        self._counter_bitmap = 0
        self._tokens = BURST_TOKENS
        self._refill_time = float("-inf")

    def _set_report_counter(self, counter: int) -> None:
        """Call it before replacing the report, which is retained if `counter` is lower than its own."""
        if counter < self.report_counter:
            self.earlier_reports += (EarlierReport(*(getattr(self, name) for name in EarlierReport._fields)),)
        elif self.earlier_reports:
            self.earlier_reports = tuple(x for x in self.earlier_reports if x.report_counter > counter)
        self.report_counter = counter

    def record_fetch(self, request: Request, may_act: bool, now: float, head_index: int) -> None:
        """Firmware that sends no report is recognized by the sections that it does send."""
        if request.report and request.report.activity is None:
            return
        self._set_report_counter(request.counter)
        self.is_permitted, self.report_index = may_act, head_index
        implied_report = _REPORT_WITHOUT_STATUS if request.settings_digest is None else _REPORT_WITH_STATUS
        self.report, self.fault, self.report_time = request.report or implied_report, request.fault, now

    def record_revocation(self, counter: int, now: float, head_index: int) -> None:
        """The device is told of its revocation, and sends no further report. Release 0.0.0 is unknown."""
        self._set_report_counter(counter)
        release = self.report.release if self.report_time > float("-inf") else (0, 0, 0)
        self.report, self.report_time = DeviceReport(DeviceActivity.OFF, release), now
        self.is_permitted, self.report_index = False, head_index

    def accept_counter(self, counter: int) -> bool:
        """Record `counter`. Return False if it was seen before or is older than the replay window."""
        age = self.highest_counter - counter
        if age < 0:
            shifted_bitmap = self._counter_bitmap << min(-age, REPLAY_WINDOW_SIZE)
            self._counter_bitmap = (shifted_bitmap | 1) & (2**REPLAY_WINDOW_SIZE - 1)
            self.highest_counter = counter
            return True
        if age >= REPLAY_WINDOW_SIZE or self._counter_bitmap >> age & 1:
            return False
        self._counter_bitmap |= 1 << age
        return True

    def take_token(self, now: float, round_seconds: float) -> bool:
        if now > self._refill_time:
            refill = (now - self._refill_time) / round_seconds * TOKENS_PER_ROUND
            self._tokens = min(self._tokens + refill, BURST_TOKENS)
            self._refill_time = now
        if self._tokens < 1:
            return False
        self._tokens -= 1
        return True

    def charge_tokens(self, token_count: int) -> None:
        self._tokens -= token_count


class SessionCache:
    """Sessions by agent ID, least recently used first."""

    def __init__(self, committed: CommittedState, server_private_key: bytes) -> None:
        self._committed = committed
        self._private_key = server_private_key
        self._public_key = derive_public_key(server_private_key)
        self._sessions: OrderedDict[int, Session] = OrderedDict()
        self._replaced_sessions: dict[int, Session] = {}
        """Those that a new key ended. The device keeps its lease, so their reports are still needed."""

    def __contains__(self, agent_id: int) -> bool:
        return agent_id in self._sessions

    def list_sessions(self) -> Iterable[Session]:
        return chain(self._replaced_sessions.values(), self._sessions.values())

    def get_session(self, agent_id: int) -> Session:
        """Raises EnvelopeError if `agent_id` is not enrolled."""
        session = self._sessions.get(agent_id)
        if session is not None:
            self._sessions.move_to_end(agent_id)
            return session
        record = self._committed.find_agent(agent_id)
        if record is None:
            raise EnvelopeError(f"agent_id={agent_id} is not enrolled")
        keys = SessionKeys.derive_for_server(self._public_key, self._private_key, record.public_key)
        session = self._sessions[agent_id] = Session(agent_id, record, keys)
        if len(self._sessions) > MAX_SESSIONS:
            self._sessions.popitem(last=False)
        return session

    def update_session(self, device: Device) -> int | None:
        """Apply an enrolment, and return the agent index if the device had a session.

        Only a new key ends the session, since the replay window belongs to the key.
        """
        agent_id = compute_agent_id(device.name)
        if (session := self._sessions.get(agent_id)) is None:
            return None
        if session.public_key == device.public_key:
            session.labels_json = sys.intern(msgspec.json.encode(device.labels).decode())
        else:
            del self._sessions[agent_id]
            if session.report_index:
                self._replaced_sessions[agent_id] = session
        return session.agent_index

    def revoke_sessions(self, agent_indexes: set[int]) -> None:
        for session in self._sessions.values():
            if session.agent_index in agent_indexes:
                session.is_revoked = True
