"""Selecting the replica whose learner tries to commit.

The leader rewrites one etcd key several times a second. A candidate that sees the same value for
`TAKEOVER_SECONDS` replaces it by compare-and-swap. Two leaders can overlap after a pause or a partition;
that wastes a learning step and nothing else, because every append is a compare-and-swap on the head.
A candidate starts to close a due round after `SUSPICION_SECONDS`, so that its step overlaps the election.
It also replaces a live leader whose priority has been below its own for `PREEMPTION_SECONDS`, provided that
it can commit a write well within `TAKEOVER_SECONDS`. At equal priorities, etcd's leader so replaces a distant
one, whose appends need a further round trip (journal/decisions/leader-placement.md).
An etcd lease would be too slow: a new etcd leader restarts every lease
(journal/decisions/learner-election.md).
"""

import asyncio
import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Callable
from typing import Self

from fleetgrad.config.replica import Membership, ReplicaConfig
from fleetgrad.server.archiver.client import ArchiverClient
from fleetgrad.server.connections import create_local_etcd_client, create_session
from fleetgrad.server.pacing import extend_if_starved, wait_for_next_poll
from fleetgrad.storage.commit_log import KEY_PREFIX, CommitLog
from fleetgrad.storage.etcd_client import EtcdClient, EtcdError, build_comparison, build_get, build_put

HEARTBEAT_SECONDS = 0.15
SUSPICION_SECONDS = 0.3
TAKEOVER_SECONDS = 1.2
PREEMPTION_SECONDS = 8.0
"""Longer than two learners can differ in noticing that a gateway has failed or returned."""
MAX_ARCHIVE_DELAY_SECONDS = 3.0

_LEADER_KEY = KEY_PREFIX + b"learner"
_ARCHIVE_POLL_SECONDS = 0.5
_LOCATION_POLL_SECONDS = 2.0
_LATE_HEARTBEAT_SECONDS = 0.3
_MAX_PREEMPTOR_WRITE_SECONDS = TAKEOVER_SECONDS - 2 * HEARTBEAT_SECONDS
"""The margin covers the other candidates' polling interval and jitter."""

logger = logging.getLogger(__name__)


def _decode_name(heartbeat: bytes | None) -> str | None:
    return heartbeat.partition(b" ")[0].decode() if heartbeat else None


def _decode_priority(heartbeat: bytes | None) -> float:
    """A leader that states none, as before release 0.7.0, is never preempted."""
    fields = (heartbeat or b"").split()
    return float(fields[3] if len(fields) > 3 else "inf")


async def read_heartbeat(etcd: EtcdClient) -> bytes | None:
    """Return the last heartbeat known to `etcd`, without taking part. Each one has another value."""
    return (await etcd.read_local(build_get(_LEADER_KEY))).get_value(0)


async def read_leader_name(etcd: EtcdClient) -> str | None:
    return _decode_name(await read_heartbeat(etcd))


class LearnerElection:
    """Takes part in the election for the duration of a `with` block.

    It runs in its own thread, so a learning step that blocks the caller's event loop does not end the
    leadership. A replica whose archive stops following the log cannot commit, so it does not take part.

    Args:
        has_entry: Returns whether the caller has read the entry at an index.
        get_priority: Returns how well the caller can close rounds.
        may_relocate_from: Returns whether the replica of that name is distant, and the caller fit to replace
            it.
        get_min_standby_seconds: Returns how long this replica must have been eligible, without leading,
            before it replaces a distant leader. All four are called in the election's thread.
    """

    def __init__(
        self,
        config: ReplicaConfig,
        has_entry: Callable[[int], bool] = lambda index: True,
        get_priority: Callable[[], int] = lambda: 0,
        may_relocate_from: Callable[[str], bool] = lambda name: False,
        get_min_standby_seconds: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._get_min_standby_seconds = get_min_standby_seconds
        self._standby_start_time = time.monotonic()
        self._may_relocate_from = may_relocate_from
        self._is_better_located = False
        self._config = config
        self._has_entry = has_entry
        self._get_priority = get_priority
        self._preemption_time = float("inf")
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()), name="election", daemon=True)
        self._stop_requested = threading.Event()
        self._heartbeat: bytes | None = None
        self._raft_term = 0
        self._takeover_time = -float("inf")
        self._suspicion_time = float("inf")
        self._is_leader_suspected = False
        self._renewal_time = -float("inf")
        self._archive_current_time = -float("inf")

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_requested.set()
        self._thread.join()

    @property
    def leader_name(self) -> str | None:
        """The replica that wrote the last heartbeat seen. It may have failed since."""
        return _decode_name(self._heartbeat)

    @property
    def is_leader(self) -> bool:
        if not self._thread.is_alive():
            raise RuntimeError("the election thread is not running")
        is_recent = time.monotonic() - self._renewal_time < extend_if_starved(2 * TAKEOVER_SECONDS)
        return is_recent and self.leader_name == self._config.name

    @property
    def is_leader_suspected(self) -> bool:
        """True while another replica's heartbeat is overdue, unless a takeover has long been impossible."""
        return self._is_leader_suspected and time.monotonic() < self._takeover_time + 2 * TAKEOVER_SECONDS

    def list_suspected_gateway_urls(self, membership: Membership | None) -> list[str]:
        suspected_name = self.leader_name if self.is_leader_suspected else None
        peers = self._config.apply_membership(membership).peers
        replicas = [replica for replica in peers if replica.name == suspected_name]
        return [replica.format_url(port) for replica in replicas for port in replica.gateway_ports]

    async def _run(self) -> None:
        async with create_session(self._config) as session, asyncio.TaskGroup() as tasks:
            etcd = create_local_etcd_client(self._config, session)
            archiver_url = self._config.format_local_url(self._config.address.archiver_port)
            monitor = tasks.create_task(
                self._monitor_archive(CommitLog(etcd), ArchiverClient(session, archiver_url))
            )
            location_monitor = tasks.create_task(self._monitor_location(etcd))
            while not self._stop_requested.is_set():
                start_time = time.monotonic()
                with contextlib.suppress(EtcdError):
                    await self._run_election_step(etcd)
                # The leader keeps its interval, since other replicas may not be starved.
                is_elected = self.leader_name == self._config.name
                interval_seconds = HEARTBEAT_SECONDS if is_elected else extend_if_starved(HEARTBEAT_SECONDS)
                now = time.monotonic()
                deadlines = [t for t in (self._suspicion_time, self._takeover_time) if t > now]
                await asyncio.sleep(min([start_time + interval_seconds, *deadlines]) - now)
            monitor.cancel()
            location_monitor.cancel()

    async def _monitor_location(self, etcd: EtcdClient) -> None:
        while True:
            name, is_better_located = self.leader_name, False
            if name and name != self._config.name and self._may_relocate_from(name):
                with contextlib.suppress(EtcdError):
                    status = await etcd.get_status()
                    is_better_located = status.leader == status.header.member_id
            self._is_better_located = is_better_located
            await wait_for_next_poll(_LOCATION_POLL_SECONDS)

    async def _monitor_archive(self, log: CommitLog, archiver: ArchiverClient) -> None:
        """Record the last time at which the archive held the head that the previous poll saw."""
        previous_head_index = None
        while True:
            with contextlib.suppress(EtcdError):
                head_index = (await log.read_bounds()).head_index
                status = await archiver.fetch_status()
                index = previous_head_index or head_index
                if status and status.head_index >= index and self._has_entry(index):
                    self._archive_current_time = time.monotonic()
                previous_head_index = head_index
            await wait_for_next_poll(_ARCHIVE_POLL_SECONDS)

    async def _run_election_step(self, etcd: EtcdClient) -> None:
        archive_delay_seconds = time.monotonic() - self._archive_current_time
        is_eligible = archive_delay_seconds < extend_if_starved(MAX_ARCHIVE_DELAY_SECONDS)
        if not is_eligible or self.leader_name == self._config.name:
            self._standby_start_time = time.monotonic()
        if not (is_eligible and self.leader_name == self._config.name):
            response = await etcd.read_local(build_get(_LEADER_KEY))
            self._record_heartbeat(response.get_value(0), response.header.raft_term)
            self._is_leader_suspected = is_eligible and time.monotonic() >= self._suspicion_time
            is_stable = time.monotonic() - self._standby_start_time >= self._get_min_standby_seconds()
            rank = self._get_priority(), self._is_better_located and is_stable
            if is_eligible and rank > (_decode_priority(self._heartbeat), False):
                self._preemption_time = min(self._preemption_time, time.monotonic() + PREEMPTION_SECONDS)
            else:
                self._preemption_time = float("inf")
            if not is_eligible or time.monotonic() < min(self._takeover_time, self._preemption_time):
                return
        if is_preemption := time.monotonic() >= self._preemption_time:
            self._preemption_time = float("inf")
            # Raises EtcdError if this replica's writes are too slow to renew a heartbeat in time.
            await etcd.confirm_revision(_MAX_PREEMPTOR_WRITE_SECONDS)
        heartbeat = (
            f"{self._config.name} {self._raft_term} {secrets.token_hex(8)} {self._get_priority()}".encode()
        )
        start_time = time.monotonic()
        # A preemption is unconditional: on a slow link, a live leader's heartbeat is outdated when read.
        put_operation = build_put(_LEADER_KEY, heartbeat)
        response = await etcd.run_transaction(
            build_comparison(_LEADER_KEY, self._heartbeat),
            [put_operation],
            [put_operation if is_preemption else build_get(_LEADER_KEY)],
            2 * TAKEOVER_SECONDS,
        )
        stored_heartbeat = heartbeat if response.succeeded or is_preemption else response.get_value(0)
        if stored_heartbeat == heartbeat:
            self._renewal_time, self._preemption_time = start_time, float("inf")
        self._record_heartbeat(stored_heartbeat, response.header.raft_term)

    def _record_heartbeat(self, heartbeat: bytes | None, raft_term: int) -> None:
        self._raft_term = raft_term
        if heartbeat is None or heartbeat == self._heartbeat:
            return
        if _decode_name(heartbeat) != self.leader_name:
            logger.info("the active learner is on %s", _decode_name(heartbeat))
        # A new etcd leader commits the heartbeat that was in flight when its predecessor failed. That is no
        # evidence of a live learner, so it postpones the takeover only until the next heartbeat is due.
        is_late = _decode_name(heartbeat) == self.leader_name and int(heartbeat.split()[1]) < raft_term
        delay_seconds = _LATE_HEARTBEAT_SECONDS if is_late else TAKEOVER_SECONDS
        self._heartbeat = heartbeat
        self._takeover_time = max(self._takeover_time, time.monotonic() + extend_if_starved(delay_seconds))
        if not is_late:
            self._is_leader_suspected = False
            self._suspicion_time = time.monotonic() + extend_if_starved(SUSPICION_SECONDS)
