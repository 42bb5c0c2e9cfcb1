"""Noticing that an etcd member crashes repeatedly or makes no progress, or that the archive makes none."""

import time
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport
from fleetgrad.storage.etcd_client import REQUEST_TIMEOUT_SECONDS

_FAILURE_WINDOW_SECONDS = 300.0
_MAX_CONSECUTIVE_FAILURE_COUNT = 2
"""Failures between which the member did not become a verified voter."""
_MAX_FAILURE_COUNT = 5
"""Failures that each follow the previous one within the window. Damage can also crash a verified member."""
_STALL_TIMEOUT_SECONDS = 15.0
MIN_TRANSFER_BYTES_PER_SECOND = 10_000
"""Heartbeats and probes alone stay below it."""
_MAX_TRANSFER_TIMEOUT_COUNT = 20
"""A transfer that advances no commit index defers a restart for at most this many stall timeouts."""
_MAX_PROBE_INTERVAL_SECONDS = 5.0
"""A longer interval means that the supervisor itself was paused, so etcd is not to blame."""
_MAX_ARCHIVE_DELAY_SECONDS = 3.0
_MAX_LOG_DELAY_SECONDS = 5.0
_MIN_PARTITION_SECONDS = 5.0
_REJOIN_SHARE = 0.2
"""Of the timeout, for a member that returns from a partition to peers that have a leader."""
_MAX_RETRANSMISSION_SECONDS = 120.0
"""Linux's limit on the retransmission timeout of TCP."""


def get_commit_index(report: ReplicaReport) -> int:
    return report.position.commit_index if report.position else 0


def get_last_index(report: ReplicaReport) -> int:
    return report.position.last_entry[1] if report.position else 0


def get_leader_index(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> int:
    """Return an index that the leader's log has reached. A busy link may lose the leader's own report."""
    commit_indexes = [progress.commit_index for progress in own.marker.progress.values()]
    last_indexes = [get_last_index(peer) for peer in peers if peer.etcd_role is EtcdRole.LEADER]
    return max(commit_indexes + last_indexes, default=0)


class ArchiveWatchdog:
    def __init__(self) -> None:
        self._expected_index = 0
        self._deadline = 0.0

    def find_delay(self, archive: ArchiveStatus, head_index: int) -> str:
        """Return why `archive` lacks an entry that has been in the log for seconds, or an empty string."""
        if archive.head_index >= min(self._expected_index, head_index):
            self._expected_index, self._deadline = head_index, time.monotonic() + _MAX_ARCHIVE_DELAY_SECONDS
        if time.monotonic() < self._deadline:
            return ""
        return archive.error or f"the archive has not reached index={self._expected_index} of the log"


class LogWatchdog:
    """Notices members that report a leader, but store none of the entries that another member has.

    While a sync hangs, etcd's status keeps its last role, and so does the report of a blocked supervisor.
    """

    def __init__(self) -> None:
        self._delays: dict[str, tuple[tuple[int, int], float]] = {}
        """By replica: the last entry with which it was behind, and since when."""

    def correct_roles(self, reports: Sequence[ReplicaReport]) -> list[ReplicaReport]:
        """Return `reports` with such members as `DISCONNECTED`.

        The voter with the highest log keeps its role, so this never permits the reinstatement of a disk.
        """
        now, stalled_names = time.monotonic(), set()
        last_entries = {r.name: r.position.last_entry for r in reports if r.has_quorum and r.position}
        for name, last_entry in last_entries.items():
            if last_entry < max(last_entries.values()):
                if name not in self._delays or self._delays[name][0] != last_entry:
                    self._delays[name] = last_entry, now
                if now - self._delays[name][1] > _MAX_LOG_DELAY_SECONDS:
                    stalled_names.add(name)
        return [
            replace(r, etcd_role=EtcdRole.DISCONNECTED) if r.name in stalled_names else r for r in reports
        ]


class ConnectionWatchdog:
    """Notices that a member cannot commit because its TCP connections have not recovered from a partition.

    etcd 3.5 never closes a silent peer stream, so the stream resumes only at the kernel's next
    retransmission, whose timeout has doubled throughout the partition. A restart opens new connections.
    Each stream resumes at its own time, so a member may hear its leader and still be unable to commit.
    """

    def __init__(self, majority_count: int, timeout_seconds: float) -> None:
        self.majority_count, self._timeout_seconds = majority_count, timeout_seconds
        self.reset_connections()

    def reset_connections(self) -> None:
        self._contact_times: dict[tuple[str, int], float] = {}
        self._responding_names: set[str] = set()
        """Of the previous poll. Their next response is late only if the supervisor was busy meanwhile."""
        self._partition_end_time = -float("inf")
        self._stall_start_time: float | None = None

    def record_cpu_wait(self, seconds: float) -> None:
        """A starved replica misses its peers' reports without any partition."""
        self._contact_times = {
            key: contact_time + seconds for key, contact_time in self._contact_times.items()
        }

    def record_commit(self) -> None:
        self._stall_start_time = None

    @property
    def is_partition_recent(self) -> bool:
        return time.monotonic() - self._partition_end_time < _MAX_RETRANSMISSION_SECONDS

    def detect_stall(self, is_blocked: bool, peers: Sequence[ReplicaReport]) -> bool:
        """Return whether, after a recent partition, the member stays blocked though a majority answers."""
        now = time.monotonic()
        for peer in peers:
            if (process := peer.processes.get("etcd")) and process.pid:
                silent_seconds = now - self._contact_times.get((peer.name, process.pid), now)
                if silent_seconds > _MIN_PARTITION_SECONDS and peer.name not in self._responding_names:
                    self._partition_end_time, self._stall_start_time = now, None
                self._contact_times[peer.name, process.pid] = now
        self._responding_names = {peer.name for peer in peers}
        if not (is_blocked and self.is_partition_recent and len(peers) + 1 >= self.majority_count):
            self._stall_start_time = None
            return False
        self._stall_start_time = self._stall_start_time or now
        has_leader = any(peer.etcd_role is EtcdRole.LEADER for peer in peers)
        needs_election = not has_leader or self._stall_start_time > self._partition_end_time
        return now - self._stall_start_time > self._timeout_seconds * (1 if needs_election else _REJOIN_SHARE)


class HangWatchdog:
    """Notices that the etcd process answers on neither port. It needs no quorum to answer."""

    def __init__(self) -> None:
        self._timeout_seconds = _STALL_TIMEOUT_SECONDS
        self.record_start()

    def record_start(self) -> None:
        self._probe_time, self._has_answered = time.monotonic(), False
        self._silent_seconds = 0.0

    def record_cpu_wait(self, seconds: float) -> None:
        self._probe_time += seconds

    def detect_hang(self, has_answered: bool) -> bool:
        now = time.monotonic()
        self._silent_seconds += min(now - self._probe_time, _MAX_PROBE_INTERVAL_SECONDS)
        self._probe_time = now
        if has_answered:
            self._has_answered, self._silent_seconds, self._timeout_seconds = (
                True,
                0.0,
                _STALL_TIMEOUT_SECONDS,
            )
        is_hung = self._silent_seconds >= self._timeout_seconds
        if is_hung and not self._has_answered:
            self._timeout_seconds *= 2  # a start that is only slow must succeed in the end
        return is_hung

    def describe_silence(self) -> str:
        if self._silent_seconds < REQUEST_TIMEOUT_SECONDS:
            return ""
        return (
            f"process=etcd does not answer, and is restarted after timeout_seconds={self._timeout_seconds:g}"
        )


class TransferMeter:
    """Notices that etcd receives more than heartbeats.

    Until a returning member acknowledges its first message of up to 1 MB, the leader queues a copy for
    each heartbeat response. On a slow link, the commit index then stays unchanged for minutes.
    """

    def __init__(self, window_seconds: float = _STALL_TIMEOUT_SECONDS) -> None:
        self._window_seconds = window_seconds
        self._byte_counts: Mapping[int, int] = {}
        self._window_bytes = 0
        self._window_start_time = self._transfer_time = -float("inf")

    def detect_transfer(self, byte_counts: Mapping[int, int]) -> bool:
        """Return whether `byte_counts`, by peer connection, grew at the minimum rate in a recent window."""
        now = time.monotonic()
        self._window_bytes += sum(count - self._byte_counts.get(key, 0) for key, count in byte_counts.items())
        self._byte_counts = byte_counts
        elapsed_seconds = now - self._window_start_time
        if self._window_bytes >= MIN_TRANSFER_BYTES_PER_SECOND * max(elapsed_seconds, self._window_seconds):
            self._window_start_time, self._window_bytes, self._transfer_time = now, 0, now
        elif elapsed_seconds > self._window_seconds:
            self._window_start_time, self._window_bytes = now, 0
        return now - self._transfer_time <= self._window_seconds


class Watchdog:
    def __init__(self) -> None:
        self._failure_times: list[float] = []
        self._consecutive_failure_count = self._recurring_failure_count = 0
        self._backlog_index = 0
        self._stall_start: tuple[float, int] | None = None
        self._stall_timeout_seconds = _STALL_TIMEOUT_SECONDS

    @property
    def fails_repeatedly(self) -> bool:
        """Whether restarts do not help. A rejoin is the last resort, since it discards a vote."""
        return len(self._list_recent_failures()) > 1 and (
            self._recurring_failure_count >= _MAX_FAILURE_COUNT
            or self._consecutive_failure_count >= _MAX_CONSECUTIVE_FAILURE_COUNT
        )

    def _list_recent_failures(self) -> list[float]:
        return [t for t in self._failure_times if time.monotonic() - t < _FAILURE_WINDOW_SECONDS]

    def record_failure(self) -> None:
        recent_times = self._list_recent_failures()
        self._failure_times = [*recent_times, time.monotonic()]
        self._recurring_failure_count = self._recurring_failure_count + 1 if recent_times else 1
        self._consecutive_failure_count += 1

    def record_recovery(self) -> None:
        self._consecutive_failure_count = 0

    def clear_failures(self) -> None:
        self._failure_times = []

    def record_cpu_wait(self, seconds: float) -> None:
        if self._stall_start:
            self._stall_start = self._stall_start[0] + seconds, self._stall_start[1]

    def update_backlog_index(self, last_index: int, leader_index: int) -> int:
        """Return the index at which the member's backlog ends. Writes extend it during the transfer.

        Once `last_index` reaches it, it is constant for the rest of the stall. Otherwise a member that
        stores each new entry, but never serves, would never time out.
        """
        if self._stall_start is None or last_index < self._backlog_index:
            self._backlog_index = leader_index
        return self._backlog_index

    def detect_stall(
        self, own: ReplicaReport, peers_can_serve: bool, catch_up_index: int = 0, is_receiving: bool = False
    ) -> bool:
        """Return whether the member has stayed out of service for too long while the others are in it.

        Progress towards `catch_up_index` restarts the timeout: etcd serves only after its whole backlog.
        The timeout is longer while `is_receiving` is true.
        """
        if own.is_verified_voter:
            self._stall_timeout_seconds = _STALL_TIMEOUT_SECONDS
        is_stalled = own.etcd_role is EtcdRole.DISCONNECTED or (
            own.has_quorum and own.database_state is DatabaseState.UNVERIFIED
        )
        if not (is_stalled and peers_can_serve):
            self._stall_start = None
            return False
        commit_index = get_commit_index(own)
        if self._stall_start is None or self._stall_start[1] < min(commit_index, catch_up_index):
            self._stall_start = time.monotonic(), commit_index
        timeout_count = _MAX_TRANSFER_TIMEOUT_COUNT if is_receiving else 1
        return time.monotonic() - self._stall_start[0] > timeout_count * self._stall_timeout_seconds

    def record_stall(self, own: ReplicaReport, is_responsive: bool) -> None:
        """Count a stall against the disk, unless a partition or a slow snapshot transfer explains it."""
        assert self._stall_start is not None
        if is_responsive and get_commit_index(own) == self._stall_start[1]:
            self._stall_timeout_seconds *= 2
        else:
            self.record_failure()
        self._stall_start = None
