"""What a supervisor tells its peers and the admin server about its replica."""

import asyncio
import enum
import time
from collections.abc import Sequence
from pathlib import Path

import aiohttp
import msgspec

from fleetgrad.config.replica import Membership, ReplicaConfig, ReplicaEndpoints
from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.connections import fetch_document
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.storage.etcd_client import MemberStatus
from fleetgrad.storage.etcd_wal import LogPosition

REPORT_PATH = "/v1/report"


class ReplicaState(enum.StrEnum):
    WAITING = "waiting"
    """etcd is stopped. `detail` says what must happen first."""
    CATCHING_UP = "catching_up"
    """etcd is a non-voter or is not verified, or the archive is behind the trimmed log."""
    NO_QUORUM = "no_quorum"
    """etcd runs, but is not in contact with a majority."""
    READY = "ready"


class EtcdRole(enum.StrEnum):
    STOPPED = "stopped"
    DISCONNECTED = "disconnected"
    NON_VOTER = "non_voter"
    FOLLOWER = "follower"
    LEADER = "leader"


class DatabaseState(enum.StrEnum):
    """What is known about the key-value database of the running etcd process."""

    UNVERIFIED = "unverified"
    VERIFIED = "verified"
    DAMAGED = "damaged"
    BEHIND_ARCHIVE = "behind_archive"
    """A majority agrees with it, yet it lacks entries that an archive has."""


class ProcessReport(msgspec.Struct, frozen=True):
    pid: int | None
    start_count: int
    is_failing: bool = False
    """Its recent starts ended with an error or a signal within seconds."""
    is_hung: bool = False
    """Its heartbeat is overdue, or it was just restarted for that."""
    problem: str = ""
    """From its last heartbeat."""


class ReplicaReport(msgspec.Struct, frozen=True):
    name: str
    marker: Marker
    position: LogPosition | None = None
    """None if the etcd directory has no write-ahead log."""
    archive: ArchiveStatus | None = None
    """None if the archiver does not answer."""
    etcd_role: EtcdRole = EtcdRole.STOPPED
    database_state: DatabaseState = DatabaseState.UNVERIFIED
    etcd_database_bytes: int = 0
    state: ReplicaState = ReplicaState.WAITING
    detail: str = ""
    peer_disk_ids: dict[str, str] = {}
    """The `disk_id` that answered this supervisor at each peer's configured address."""
    processes: dict[str, ProcessReport] = {}
    disk_sync_seconds: float | None = None
    release: str = ""
    job_problem: str = ""
    """Why this replica neither steps nor evaluates."""
    cluster_id: str = ""
    """Of the replica's data. Empty if that is unknown."""
    server_key_digest: str = ""
    """Empty if the replica cannot load its key."""
    is_disconnected_non_voter: bool = False
    peer_response_seconds: dict[str, float] = {}
    """The duration of the last request for each peer's report, if it succeeded."""
    disk_free_bytes: int | None = None
    last_required_entry: tuple[int, int] | None = None
    """See `WalReader`. None if it is unknown."""
    is_stale: bool = False
    """The supervisor has not updated its observations for seconds, as on a hung or failed disk."""
    is_provisional: bool = False
    """`position` is that of a rejoin, which the replica can still abandon for its previous directory."""
    membership: Membership | None = None
    """The latest record in its own archive or in any peer's report."""

    @property
    def is_etcd_failing(self) -> bool:
        return "etcd" in self.processes and self.processes["etcd"].is_failing

    @property
    def is_storage_only(self) -> bool:
        return "admin" not in self.processes

    @property
    def process_problem(self) -> str:
        """Names the processes that cannot start, hang or cannot do their work. Empty if there are none."""
        failing_names = ",".join(name for name, process in self.processes.items() if process.is_failing)
        hung_names = ",".join(name for name, process in self.processes.items() if process.is_hung)
        problems = [
            failing_names and f"process={failing_names} exits repeatedly; see the replica's log",
            hung_names and f"process={hung_names} hangs, and is restarted after its timeout",
            *(process.problem for process in self.processes.values()),
        ]
        return "; ".join(filter(None, problems))

    @property
    def has_quorum(self) -> bool:
        return self.etcd_role in (EtcdRole.FOLLOWER, EtcdRole.LEADER)

    @property
    def is_verified_voter(self) -> bool:
        return self.has_quorum and self.database_state is DatabaseState.VERIFIED


def get_role(status: MemberStatus | None) -> EtcdRole:
    if status is None or not status.leader:
        return EtcdRole.DISCONNECTED
    if status.is_learner:
        return EtcdRole.NON_VOTER
    return EtcdRole.LEADER if status.leader == status.header.member_id else EtcdRole.FOLLOWER


def _get_version(membership: Membership | None) -> int:
    return membership.version if membership else 0


def find_latest_membership(reports: Sequence[ReplicaReport]) -> Membership | None:
    archived = [report.archive.membership for report in reports if report.archive]
    return max([*archived, *(report.membership for report in reports)], key=_get_version)


def list_ready_names(reports: Sequence[ReplicaReport], membership: Membership | None) -> list[str]:
    """Return the verified voters that have archived `membership`, and so know it after a restart."""
    return [
        r.name
        for r in reports
        if r.is_verified_voter
        and r.archive
        and _get_version(r.archive.membership) >= _get_version(membership)
    ]


def estimate_write_seconds(own: ReplicaReport, config: ReplicaConfig) -> float:
    """Return the network's share of a follower's write: two round trips to the nearest majority."""
    return 2 * max(sorted(own.peer_response_seconds.values())[: config.majority_count - 1], default=0.0)


def get_job_problem_path(config: ReplicaConfig) -> Path:
    """The learner writes this file while it cannot run the committed job."""
    return config.data_path / "job-problem"


def read_job_problem(config: ReplicaConfig) -> str:
    try:
        return get_job_problem_path(config).read_text()
    except FileNotFoundError:
        return ""


async def fetch_replica_reports(
    session: aiohttp.ClientSession, replicas: Sequence[ReplicaEndpoints], timeout_seconds: float = 1.0
) -> list[ReplicaReport]:
    """Return the reports of the supervisors that answer in time. `session` needs a replica's certificate."""
    return [report for report, _ in await fetch_timed_reports(session, replicas, timeout_seconds)]


async def fetch_timed_reports(
    session: aiohttp.ClientSession, replicas: Sequence[ReplicaEndpoints], timeout_seconds: float = 1.0
) -> list[tuple[ReplicaReport, float]]:
    """Like `fetch_replica_reports`, with each response time in seconds."""

    async def fetch_report(replica: ReplicaEndpoints) -> tuple[ReplicaReport, float] | None:
        url, start_time = replica.format_url(replica.supervisor_port) + REPORT_PATH, time.monotonic()
        report = await fetch_document(session, url, ReplicaReport, timeout_seconds)
        return (report, time.monotonic() - start_time) if report and report.name == replica.name else None

    return [result for result in await asyncio.gather(*map(fetch_report, replicas)) if result]
