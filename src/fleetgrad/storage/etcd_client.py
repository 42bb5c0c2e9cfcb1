"""A client for the JSON gateway of one etcd member (versions 3.4 to 3.6).

The gateway encodes bytes as Base64 and 64-bit integers as strings, and omits fields with default values.
Over its quota, etcd 3.4 refuses every transaction, so what is needed to free space uses none.
"""

import asyncio
import re
from collections import deque
from collections.abc import AsyncIterator, Coroutine, Sequence
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.etcd_gate import EtcdGate
from fleetgrad.storage.late_responses import wait_for_response

Response = TypeVar("Response")
Operation = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 2.0
MAX_RESPONSE_BYTES = 4 << 20
"""The gateway of etcd 3.4.16 fails if a response is larger, before Base64."""
EMPTY_REVISION = 1
"""The revision of a database that has never been written."""

_ABSENT_KEY = b"absent"
_MAX_LISTED_KEY_COUNT = MAX_RESPONSE_BYTES // 128
_RETRY_INTERVAL_SECONDS = 0.2
_ATTEMPT_TIMEOUT_SECONDS = 10.0
"""Longer than etcd's own timeout for a proposal, which is 5 s and two election timeouts."""
_MIN_TRANSFER_BYTES_PER_SECOND = 2_000_000
_SYNC_TOTALS_PATTERN = re.compile(
    rb"\netcd_disk_wal_fsync_duration_seconds_sum (\S+)\netcd_disk_wal_fsync_duration_seconds_count (\S+)"
)


class EtcdError(FleetgradError):
    """A request failed or timed out. A write may still take effect later."""


class NoQuorumError(EtcdError):
    """A majority of replicas did not confirm a transaction in time. It may still take effect later."""


class KeyValue(msgspec.Struct):
    key: bytes
    value: bytes = b""


class ResponseHeader(msgspec.Struct):
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0
    cluster_id: int = 0


class RangeResponse(msgspec.Struct):
    header: ResponseHeader = msgspec.field(default_factory=ResponseHeader)
    kvs: list[KeyValue] = []
    count: int = 0
    """The keys in the range, including those beyond the request's limit."""


class OperationResponse(msgspec.Struct):
    response_range: RangeResponse = msgspec.field(default_factory=RangeResponse)


class TransactionResponse(msgspec.Struct):
    header: ResponseHeader
    succeeded: bool = False
    responses: list[OperationResponse] = []

    def get_pairs(self, operation_index: int) -> list[KeyValue]:
        return self.responses[operation_index].response_range.kvs

    def get_value(self, operation_index: int) -> bytes | None:
        pairs = self.get_pairs(operation_index)
        return pairs[0].value if pairs else None


class MemberRecord(msgspec.Struct, rename={"id": "ID", "peer_urls": "peerURLs", "is_learner": "isLearner"}):
    id: int
    peer_urls: list[str]
    name: str = ""
    """Empty until the member has started."""
    is_learner: bool = False


class _MembersResponse(msgspec.Struct):
    members: list[MemberRecord]


class _AddedMemberResponse(msgspec.Struct):
    header: ResponseHeader
    member: MemberRecord


class MemberIdentity(NamedTuple):
    member_id: int
    cluster_id: int


class _Alarm(msgspec.Struct, rename={"member_id": "memberID"}):
    member_id: int = 0
    alarm: str = ""


class _AlarmsResponse(msgspec.Struct):
    alarms: list[_Alarm] = []


class MemberStatus(msgspec.Struct, rename="camel"):
    header: ResponseHeader
    leader: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []
    is_learner: bool = False


class SyncTotals(NamedTuple):
    """The completed syncs of a member's write-ahead log, since the start of its process."""

    seconds: float
    sync_count: float


def build_get(key: bytes, end_key: bytes = b"", limit: int = 0, keys_only: bool = False) -> Operation:
    """Read `key`, or the keys in [`key`, `end_key`).

    A transaction with a write in either branch goes through Raft, so its reads are linearizable. Any other
    transaction reads the member's local state, which is committed but can be stale.
    """
    request = {"key": key, "range_end": end_key, "limit": limit, "keys_only": keys_only, "serializable": True}
    return {"request_range": request}


def build_list(revision: int) -> Operation:
    """Read the last keys at `revision`, without their values, and count all keys."""
    request = build_get(b"\0", b"\0", _MAX_LISTED_KEY_COUNT, keys_only=True)["request_range"]
    return {"request_range": {**request, "revision": revision, "sort_order": "DESCEND"}}


def build_put(key: bytes, value: bytes) -> Operation:
    return {"request_put": {"key": key, "value": value}}


def build_delete(key: bytes, end_key: bytes = b"") -> Operation:
    return {"request_delete_range": {"key": key, "range_end": end_key}}


def build_comparison(key: bytes, expected_value: bytes | None) -> Operation:
    """Test that `key` has `expected_value`, or is absent if `expected_value` is None."""
    if expected_value is None:
        return {"key": key, "target": "VERSION", "result": "EQUAL", "version": 0}
    return {"key": key, "target": "VALUE", "result": "EQUAL", "value": expected_value}


class EtcdClient:
    def __init__(self, session: aiohttp.ClientSession, url: str, gate: EtcdGate | None = None) -> None:
        """With `gate`, requests fail unless the supervisor has verified the member."""
        self._session = session
        self._gate = gate
        self.url = url
        self._requests: set[asyncio.Task[Any]] = set()
        self._raft_term = 0
        """Of the last response to a proposal."""
        self._status_request: asyncio.Task[int | None] | None = None
        self._response_seconds = deque([0.0], maxlen=3)

    async def read_local(
        self, operation: Operation, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> TransactionResponse:
        """Read this member's local state, without a quorum."""
        response = await self._send_query(
            "kv/range", operation["request_range"], RangeResponse, timeout_seconds
        )
        return TransactionResponse(response.header, True, [OperationResponse(response)])

    async def confirm_revision(self, timeout_seconds: float) -> int:
        """Return a local revision that includes every write committed before this call."""
        return await self.delete_key(_ABSENT_KEY, timeout_seconds)

    async def delete_key(self, key: bytes, timeout_seconds: float) -> int:
        """Return the local revision after the deletion. A late attempt can delete `key` again."""
        return (await self._propose_request("kv/deleterange", {"key": key}, timeout_seconds)).header.revision

    async def put_value(self, key: bytes, value: bytes) -> None:
        """The request is not retried, so it takes effect at most once."""
        await self.call("kv/put", {"key": key, "value": value}, dict)

    async def read_confirmed(self, *operations: Operation, timeout_seconds: float) -> TransactionResponse:
        """Run read operations on a state that includes every write committed before this call.

        etcd before 3.4.42, 3.5.28 and 3.6.9 can answer a linearizable read with stale data after a process
        pause. The delete below is never executed, but its presence sends the transaction through Raft.
        """
        comparison = build_comparison(_ABSENT_KEY, None)
        return await self.run_transaction(
            comparison, operations, [build_delete(_ABSENT_KEY)], timeout_seconds
        )

    async def run_transaction(
        self,
        comparison: Operation,
        on_success: Sequence[Operation],
        on_failure: Sequence[Operation],
        timeout_seconds: float,
        *other_comparisons: Operation,
    ) -> TransactionResponse:
        """The transaction must be idempotent. Raises NoQuorumError."""
        request = {"compare": [comparison, *other_comparisons], "success": on_success, "failure": on_failure}
        return await self._propose_request("kv/txn", request, timeout_seconds)

    async def _propose_request(
        self, path: str, request: dict[str, Any], timeout_seconds: float
    ) -> TransactionResponse:
        """Send a request through Raft, and return the first response of any attempt.

        etcd does not resend a proposal that it forwarded to a dead leader, so further attempts start at a
        short interval. Earlier attempts keep running, so that a slow cluster still answers one of them.
        Retries must not feed an overload (journal/decisions/cpu-starvation.md): the interval follows the
        recent response times, and an unanswered attempt is repeated only if the member has lost its leader
        since.
        """
        body = msgspec.json.encode(request)
        interval_seconds = max(_RETRY_INTERVAL_SECONDS, 3 * min(self._response_seconds))
        interval_seconds += len(body) / _MIN_TRANSFER_BYTES_PER_SECOND
        loop = asyncio.get_running_loop()
        first_response: asyncio.Future[TransactionResponse] = loop.create_future()
        last_error = "no response"

        async def run_attempt() -> None:
            nonlocal last_error
            start_time = loop.time()
            try:
                response = await self._post(
                    path, body, TransactionResponse, max(timeout_seconds, _ATTEMPT_TIMEOUT_SECONDS)
                )
            except EtcdError as error:
                last_error = str(error)
            except Exception as error:  # no retry can help, and only the caller can report it
                if not first_response.done():
                    first_response.set_exception(error)
            else:
                self._response_seconds.append(loop.time() - start_time)
                self._raft_term = response.header.raft_term
                if not first_response.done():
                    first_response.set_result(response)

        async def start_attempts() -> None:
            raft_term, may_be_lost = self._raft_term, False
            attempt = self._start_request(run_attempt())
            while True:
                await asyncio.sleep(interval_seconds)
                if not attempt.done():
                    may_be_lost |= await self._fetch_leader_term() != raft_term
                if (may_be_lost or attempt.done()) and not first_response.done():
                    attempt = self._start_request(run_attempt())

        retry_task = loop.create_task(start_attempts())
        try:
            await asyncio.wait([first_response], timeout=timeout_seconds)
            if first_response.done():
                return first_response.result()
        finally:
            retry_task.cancel()
            first_response.cancel()  # the attempts that still run have no caller to report to
        raise NoQuorumError(f"no quorum within timeout_seconds={timeout_seconds}: {last_error}")

    def _start_request(self, request: Coroutine[Any, Any, Response]) -> asyncio.Task[Response]:
        task = asyncio.create_task(request)
        self._requests.add(task)
        task.add_done_callback(self._discard_request)
        return task

    def _discard_request(self, task: asyncio.Task[Any]) -> None:
        self._requests.discard(task)
        if not task.cancelled():
            task.exception()  # its caller may have ended and closed the session

    async def _fetch_leader_term(self) -> int | None:
        """Return the member's Raft term, or None if it has no leader. Concurrent calls share a request."""

        async def fetch_term() -> int | None:
            try:
                status = await self.get_status(_ATTEMPT_TIMEOUT_SECONDS)
            except EtcdError:
                return None
            return status.header.raft_term if status.leader else None

        if self._status_request is None or self._status_request.done():
            self._status_request = self._start_request(fetch_term())
        return await asyncio.shield(self._status_request)

    async def watch_key(self, key: bytes) -> AsyncIterator[None]:
        """Yield when the watch starts and after each later change of `key`, until the connection ends."""
        body = msgspec.json.encode({"create_request": {"key": key}})
        try:
            async with self._session.post(
                f"{self.url}/v3/watch", data=body, timeout=aiohttp.ClientTimeout()
            ) as response:
                async for _ in response.content.iter_any():
                    yield
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"{self.url}/v3/watch: {error!r}") from error

    async def get_status(self, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> MemberStatus:
        return await self._send_query("maintenance/status", {}, MemberStatus, timeout_seconds)

    async def fetch_sync_totals(self, timeout_seconds: float) -> SyncTotals:
        url = f"{self.url}/metrics"
        try:
            async with asyncio.timeout(timeout_seconds), self._session.get(url) as response:
                match = _SYNC_TOTALS_PATTERN.search(await response.read())
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"{url}: {type(error).__name__}: {error}") from error
        if match is None:
            raise EtcdError(f"{url}: status={response.status} without etcd_disk_wal_fsync_duration_seconds")
        return SyncTotals(*map(float, match.groups()))

    async def list_members(self) -> list[MemberRecord]:
        """Return the membership that this member has applied."""
        return (
            await self._send_query("cluster/member/list", {}, _MembersResponse, REQUEST_TIMEOUT_SECONDS)
        ).members

    async def add_learner(self, peer_url: str) -> MemberIdentity:
        """Add a non-voting member."""
        request = {"peerURLs": [peer_url], "isLearner": True}
        response = await self.call("cluster/member/add", request, _AddedMemberResponse)
        return MemberIdentity(response.member.id, response.header.cluster_id)

    async def promote_learner(self, member_id: int) -> None:
        await self.call("cluster/member/promote", {"ID": str(member_id)}, dict)

    async def remove_member(self, member_id: int) -> None:
        await self.call("cluster/member/remove", {"ID": str(member_id)}, dict)

    async def set_peer_url(self, member_id: int, peer_url: str) -> None:
        """`member_id` must be a voter: etcd would list a non-voter as a voter, without promoting it."""
        await self.call("cluster/member/update", {"ID": str(member_id), "peerURLs": [peer_url]}, dict)

    async def transfer_leadership(
        self, member_id: int, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> None:
        await self.call(
            "maintenance/transfer-leadership", {"targetID": str(member_id)}, dict, timeout_seconds
        )

    async def compact_history(self, revision: int) -> None:
        """Idempotent: etcd's error for a `revision` that is already compacted is ignored."""
        try:
            await self.call("kv/compaction", {"revision": revision}, dict)
        except EtcdError as error:
            if "has been compacted" not in str(error):
                raise

    async def defragment_database(self) -> None:
        await self.call("maintenance/defragment", {}, dict, timeout_seconds=60)

    async def clear_space_alarm(self, member_id: int) -> None:
        request = {"action": "DEACTIVATE", "memberID": str(member_id), "alarm": "NOSPACE"}
        await self.call("maintenance/alarm", request, dict)

    async def list_space_alarms(self) -> list[int]:
        """Return the members that exceeded their quota. Any alarm makes all members refuse writes."""
        response = await self.call("maintenance/alarm", {"action": "GET"}, _AlarmsResponse)
        return [alarm.member_id for alarm in response.alarms if alarm.alarm == "NOSPACE"]

    async def call(
        self,
        path: str,
        request: dict[str, Any],
        schema: type[Response],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> Response:
        """Send one request to `/v3/<path>`, without retries."""
        return await self._post(path, msgspec.json.encode(request), schema, timeout_seconds)

    async def _send_query(
        self, path: str, request: dict[str, Any], schema: type[Response], timeout_seconds: float
    ) -> Response:
        """Like `call`, for a request without side effects. Its connection outlasts `timeout_seconds`."""
        try:
            return await wait_for_response(
                lambda: self.call(path, request, schema, timeout_seconds + _ATTEMPT_TIMEOUT_SECONDS),
                timeout_seconds,
            )
        except TimeoutError as error:
            raise EtcdError(f"{self.url}/v3/{path}: TimeoutError: {error}") from error

    def _read_gate_token(self) -> bytes:
        token = self._gate.read_token() if self._gate else b""
        if token is None:
            raise EtcdError(f"the supervisor has not verified the member at {self.url}")
        return token

    async def _post(self, path: str, body: bytes, schema: type[Response], timeout_seconds: float) -> Response:
        url = f"{self.url}/v3/{path}"
        token = self._read_gate_token()
        try:
            # aiohttp's own timeout turns a simultaneous cancellation into a timeout, which callers retry.
            async with asyncio.timeout(timeout_seconds), self._session.post(url, data=body) as response:
                content = await response.read()
            if self._read_gate_token() != token:
                raise EtcdError(f"{url}: the member restarted during the request")
            if response.status != 200:
                raise EtcdError(
                    f"{url}: status={response.status}: {content.decode(errors='replace').strip()}"
                )
            return msgspec.json.decode(content, type=schema, strict=False)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise EtcdError(f"{url}: {type(error).__name__}: {error}") from error
