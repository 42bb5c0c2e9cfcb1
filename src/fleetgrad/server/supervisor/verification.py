"""Verifying an etcd member's key-value database against its peers, before the replica uses it.

etcd checksums its Raft log, but not the database to which it applies that log. With a damaged database, a
member votes correctly and yet answers transactions differently from the others, which would fork the commit
log. So the replica's processes ignore their member until a majority has the same keys at the same revision.
"""

import asyncio
import time
from collections.abc import Sequence
from typing import NamedTuple

import aiohttp

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.connections import create_etcd_client
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport, estimate_write_seconds
from fleetgrad.storage.commit_log import CommitLog, CorruptLogError
from fleetgrad.storage.etcd_client import EMPTY_REVISION, EtcdClient, EtcdError, KeyValue, build_list
from fleetgrad.storage.etcd_gate import EtcdGate

_INTERVAL_SECONDS = 30.0
_TIMEOUT_SECONDS = 2.0


class _Listing(NamedTuple):
    revision: int
    key_count: int
    last_keys: list[KeyValue]


async def _read_listing(etcd: EtcdClient, revision: int, timeout_seconds: float) -> _Listing:
    response = (await etcd.read_local(build_list(revision), timeout_seconds)).responses[0].response_range
    return _Listing(revision, response.count, response.kvs)


async def _read_revision(etcd: EtcdClient, timeout_seconds: float) -> int | None:
    try:
        return await etcd.confirm_revision(timeout_seconds)
    except EtcdError:
        return None


async def _compare_listing(
    etcd: EtcdClient, earlier_revision: int | None, own: _Listing, timeout_seconds: float
) -> bool | None:
    """Return whether the peer had the same keys at the revision of `own`, or None if that is unknown."""
    if earlier_revision is None or (later_revision := await _read_revision(etcd, timeout_seconds)) is None:
        return None
    if not earlier_revision <= own.revision <= later_revision:
        return False
    try:
        return await _read_listing(etcd, own.revision, timeout_seconds) == own
    except EtcdError:
        return None


def classify_database(
    state: DatabaseState, comparisons: Sequence[tuple[DatabaseState, bool]], majority_count: int
) -> DatabaseState:
    """Return the member's new state, given each compared peer's state and whether that peer agrees."""
    if 1 + sum(agrees for _, agrees in comparisons) >= majority_count:
        return DatabaseState.VERIFIED
    mismatch_count = comparisons.count((DatabaseState.VERIFIED, False))
    if mismatch_count >= (majority_count if state is DatabaseState.VERIFIED else 1):
        return DatabaseState.DAMAGED
    return state


async def find_log_loss(
    etcd: EtcdClient,
    own: ReplicaReport,
    peers: Sequence[ReplicaReport],
    timeout_seconds: float = _TIMEOUT_SECONDS,
) -> str:
    """Archives hold only committed entries, so a log that ends before one of them has lost some.

    That also exposes damage on which a majority agrees, because it spread through a snapshot.
    """
    archived_index, name = max((r.archive.head_index if r.archive else 0, r.name) for r in (own, *peers))
    log = CommitLog(etcd)
    if await etcd.confirm_revision(timeout_seconds) == EMPTY_REVISION:
        await log.initialize(archived_index)
    head_index = await log.read_head()
    if archived_index <= head_index:
        return ""
    return (
        f"the log ends at head_index={head_index}, but the archive of {name} has "
        f"head_index={archived_index}; restore the cluster from that archive (docs/recovery.md)"
    )


class DatabaseVerifier:
    """Holds the state of the running etcd process, and opens the gate only while that is `VERIFIED`."""

    def __init__(self, config: ReplicaConfig, session: aiohttp.ClientSession, etcd: EtcdClient) -> None:
        self.config = config
        self._session = session
        self._etcd = etcd
        self._gate = EtcdGate(config.etcd_gate_path)
        self._comparison_time = -float("inf")
        self.state = DatabaseState.UNVERIFIED

    def set_state(self, state: DatabaseState) -> None:
        if state is not DatabaseState.VERIFIED:
            self._gate.close()
        elif not self._gate.read_token():
            self._gate.open()
        self.state = state

    def _connect_to_peer(self, name: str) -> EtcdClient:
        return create_etcd_client(
            next(peer for peer in self.config.peers if peer.name == name), self._session
        )

    async def verify_database(self, own: ReplicaReport, peers: Sequence[ReplicaReport]) -> str:
        """Verify a voter that has a quorum. Return why it is not verified, or an empty string."""
        if self.state is DatabaseState.DAMAGED:
            await self._transfer_leadership(own, peers)
            return "etcd's database is damaged; it is replaced once the others have a quorum"
        is_verified = self.state is DatabaseState.VERIFIED
        if is_verified and time.monotonic() - self._comparison_time < _INTERVAL_SECONDS:
            return ""
        self._comparison_time = time.monotonic()
        timeout_seconds = _TIMEOUT_SECONDS + estimate_write_seconds(own, self.config)
        try:
            state = await self._compare_with_peers(peers, timeout_seconds)
            if (
                state is DatabaseState.VERIFIED
                and not is_verified
                and (loss := await find_log_loss(self._etcd, own, peers, timeout_seconds))
            ):
                self.set_state(DatabaseState.BEHIND_ARCHIVE)
                return loss
        except CorruptLogError:
            state = DatabaseState.DAMAGED
        self.set_state(state)
        return "" if state is DatabaseState.VERIFIED else "no majority agrees with etcd's database yet"

    async def _compare_with_peers(
        self, peers: Sequence[ReplicaReport], timeout_seconds: float
    ) -> DatabaseState:
        # A truncated file can pass every read, and then fail each snapshot that this member sends.
        path = self.config.etcd_path / "member" / "snap" / "db"
        earlier_bytes, status, later_bytes = (
            path.stat().st_size,
            await self._etcd.get_status(),
            path.stat().st_size,
        )
        if max(earlier_bytes, later_bytes) < status.db_size:
            return DatabaseState.DAMAGED
        await CommitLog(self._etcd).read_head()  # verifies the head's checksum
        voters = [p for p in peers if p.has_quorum and p.database_state is not DatabaseState.DAMAGED]
        clients = [self._connect_to_peer(voter.name) for voter in voters]
        revisions = await asyncio.gather(*(_read_revision(client, timeout_seconds) for client in clients))
        own_revision = await self._etcd.confirm_revision(timeout_seconds)
        listing = await _read_listing(self._etcd, own_revision, timeout_seconds)
        results = await asyncio.gather(
            *(
                _compare_listing(client, revision, listing, timeout_seconds)
                for client, revision in zip(clients, revisions, strict=True)
            )
        )
        comparisons = [
            (voter.database_state, agrees)
            for voter, agrees in zip(voters, results, strict=True)
            if agrees is not None
        ]
        return classify_database(self.state, comparisons, self.config.majority_count)

    async def _transfer_leadership(self, own: ReplicaReport, peers: Sequence[ReplicaReport]) -> None:
        """A leader sends its database to any member that lags, so a damaged one must not lead."""
        verified_names = [peer.name for peer in peers if peer.is_verified_voter]
        if own.etcd_role is EtcdRole.LEADER and verified_names:
            status = await self._connect_to_peer(verified_names[0]).get_status()
            await self._etcd.transfer_leadership(status.header.member_id)
