"""Deciding how a stopped etcd member may start. Pure functions of the supervisors' reports.

Raft assumes that a voter never forgets what it acknowledged. A member that returns with an old or empty
disk breaks that assumption, and can elect a leader that lacks a committed entry. So a member resumes voting
only if nothing contradicts its disk. docs/recovery.md gives the rules; journal/decisions/recovery.md gives
the reasons.
"""

import enum
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fleetgrad.config.replica import compute_majority
from fleetgrad.server.supervisor.markers import Marker, RaftProgress
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport

START_DEFECT = "etcd cannot start from its directory"
"""Markers store this text, and peers compare it."""
STALE_REPORT_SECONDS = 5.0


class Action(enum.Enum):
    WAIT = "wait"
    CREATE = "create"
    """Start as an initial member of a new etcd cluster."""
    RESUME = "resume"
    """Start from the existing directory, under the existing identity."""
    REJOIN = "rejoin"
    """Discard the directory, and join as a non-voting member under a new identity."""


class StartDecision(NamedTuple):
    action: Action
    reason: str


def is_foreign_peer(own: ReplicaReport, peer: ReplicaReport) -> bool:
    """Return whether the two disks are known to be of different clusters, whose positions are unrelated."""
    if own.cluster_id and peer.cluster_id and own.cluster_id != peer.cluster_id:
        return True
    own_ids, peer_ids = own.marker.initial_member_disk_ids, peer.marker.initial_member_disk_ids
    return bool(own_ids and peer_ids) and set(own_ids).isdisjoint(peer_ids)


def merge_progress(reports: Sequence[ReplicaReport]) -> dict[str, RaftProgress]:
    """Return the highest progress that any report shows for each replica."""
    merged: dict[str, RaftProgress] = {}
    for report in reports:
        observations = list(report.marker.progress.items())
        if report.position is not None and not report.is_provisional:
            observations.append(
                (report.name, RaftProgress(report.position.term, report.position.commit_index))
            )
        for name, progress in observations:
            merged[name] = progress.compute_maximum(merged.get(name, progress))
    return merged


def find_defect(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> str:
    """Return why the stopped member's directory must not vote, or an empty string."""
    if own.marker.defect:
        return own.marker.defect
    if own.position is None:
        return "the etcd directory is empty"
    recorded = merge_progress([own, *peers])[own.name]
    if recorded != RaftProgress(own.position.term, own.position.commit_index):
        return (
            f"the etcd directory is old: it has term={own.position.term} and "
            f"commit_index={own.position.commit_index}, but had term={recorded.term} and "
            f"commit_index={recorded.commit_index}"
        )
    return ""


def find_archive_gap(own: ReplicaReport, peers: Sequence[ReplicaReport]) -> str:
    """Return why the replica must not vote until its archive is repaired, or an empty string."""
    if own.archive is None:
        return "the archiver is starting, or copying a peer's archive"
    trim_index = max(report.archive.trim_index for report in (own, *peers) if report.archive)
    if own.archive.head_index < max(trim_index, 1):
        return f"repairing the archive: head_index={own.archive.head_index}, trim_index={trim_index}"
    return ""


def list_stalled_names(peers: Sequence[ReplicaReport]) -> list[str]:
    """Return the peers that cannot complete a rejoin at present."""
    return [
        peer.name
        for peer in peers
        if peer.etcd_role is EtcdRole.STOPPED
        or peer.is_stale
        or (peer.disk_sync_seconds or 0) > STALE_REPORT_SECONDS
        or find_archive_gap(peer, peers)
    ]


def _is_machine_replaced(own: ReplicaReport, peers: Sequence[ReplicaReport], majority_count: int) -> bool:
    """A stale report may name this machine's previous disk, so a majority of current voters overrides it."""
    current_peers = [peer for peer in peers if not peer.is_stale]
    if sum(peer.has_quorum for peer in current_peers) >= majority_count:
        peers = current_peers
    return any(peer.peer_disk_ids.get(own.name, own.marker.disk_id) != own.marker.disk_id for peer in peers)


def _do_all_answer(
    reports: Sequence[ReplicaReport], replica_count: int, inactive_names: Collection[str]
) -> bool:
    """A replica that was added, but whose member no peer has ever seen, has no vote and need not answer."""
    unstarted_names = set(inactive_names).difference(merge_progress(reports), (r.name for r in reports))
    return len(reports) + len(unstarted_names) >= replica_count


def decide_start(
    own: ReplicaReport,
    peers: Sequence[ReplicaReport],
    replica_count: int,
    inactive_names: Collection[str] = (),
) -> StartDecision:
    """Decide for the stopped member of `own`, given the reports of the peers that answered.

    `replica_count` includes `inactive_names`, the replicas that are joining or leaving.
    """
    reports, active_count = [own, *peers], replica_count - len(inactive_names)
    majority_count = compute_majority(active_count)
    if (answer_count := sum(report.name not in inactive_names for report in reports)) < majority_count:
        return StartDecision(
            Action.WAIT, f"{answer_count} of {active_count} replicas answer; a majority must"
        )
    if gap := find_archive_gap(own, peers):
        return StartDecision(Action.WAIT, gap)
    defect = find_defect(own, peers)
    if not defect:
        return StartDecision(Action.RESUME, "the etcd directory agrees with every record")
    progress = merge_progress(reports)
    if own.name not in progress and any(
        own.marker.disk_id in r.marker.initial_member_disk_ids for r in reports
    ):
        return StartDecision(Action.CREATE, "this disk is an initial member")
    if _is_machine_replaced(own, peers, majority_count):
        # A replaced machine that returns must not evict its replacement.
        return StartDecision(Action.WAIT, f"{defect}; the peers reach another machine as {own.name}")
    if any(peer.has_quorum for peer in peers):
        return StartDecision(Action.REJOIN, defect)
    if not _do_all_answer(reports, replica_count, inactive_names):
        return StartDecision(
            Action.WAIT, f"{defect}; the other replicas must form a quorum, or all must answer"
        )
    if not progress:
        return _decide_creation(reports)
    return _decide_reinstatement(
        replace(own, marker=replace(own.marker, defect=defect)), peers, majority_count
    )


def _decide_creation(reports: Sequence[ReplicaReport]) -> StartDecision:
    """All replicas answer, and none knows of an earlier etcd cluster."""
    if len({report.archive.head_hash if report.archive else None for report in reports}) > 1:
        return StartDecision(Action.WAIT, "a new cluster needs the same archive on every replica")
    return StartDecision(Action.CREATE, "all replicas are new")


def _get_last_entries(reports: Sequence[ReplicaReport]) -> dict[str, tuple[int, int]]:
    """The disk of an unfinished rejoin has no vote, so it counts as empty."""
    return {r.name: r.position.last_entry for r in reports if r.position and not r.is_disconnected_non_voter}


def _get_commit_index(reports: Sequence[ReplicaReport]) -> int:
    return max((progress.commit_index for progress in merge_progress(reports).values()), default=0)


def list_complete_names(reports: Sequence[ReplicaReport]) -> list[str]:
    """Return the disks that have each entry which is on any disk and may be committed.

    Of a member that cannot start, only appends and changes of membership count. Its commit index does not
    suffice: etcd writes it only with the next entry.
    """
    last_entries = _get_last_entries(reports)
    required_entries = last_entries | {
        r.name: r.last_required_entry or last_entries[r.name]
        for r in reports
        if r.name in last_entries and (r.is_etcd_failing or r.marker.defect == START_DEFECT)
    }
    return [
        report.name
        for report in reports
        if (entry := last_entries.get(report.name)) and not report.is_provisional
        if entry >= max(required_entries.values()) and entry[1] >= _get_commit_index(reports)
    ]


def _list_blocked_names(reports: Sequence[ReplicaReport], majority_count: int) -> list[str]:
    """Return the suspect disks that must stay stopped, so that every quorum includes a complete disk.

    The incomplete disks form a queue, of which fewer than a majority may run. A stopped disk only ever moves
    backwards in it, so an outdated report makes a supervisor wait, but never start.
    """
    last_entries, complete_names = _get_last_entries(reports), list_complete_names(reports)
    queue = sorted(
        (report for report in reports if report.name in last_entries and report.name not in complete_names),
        key=lambda r: (not r.marker.defect, -(r.marker.deferral_number or 0), last_entries[r.name], r.name),
        reverse=True,
    )
    return [report.name for report in queue[majority_count - 1 :] if report.marker.defect]


def defer_disk(
    own: ReplicaReport,
    peers: Sequence[ReplicaReport],
    replica_count: int,
    inactive_names: Collection[str] = (),
) -> Marker | None:
    """Return the marker with which a member that cannot start lets a blocked disk try, if there is one."""
    reports = [own, *peers]
    if not _do_all_answer(reports, replica_count, inactive_names) or any(peer.has_quorum for peer in peers):
        return None
    if own.name in list_complete_names(reports) and own.marker.defect in ("", START_DEFECT):
        return None
    if not _list_blocked_names(reports, compute_majority(replica_count - len(inactive_names))):
        return None
    deferral_number = 1 + max(report.marker.deferral_number or 0 for report in reports)
    return replace(own.marker, defect=START_DEFECT, deferral_number=deferral_number)


def _decide_reinstatement(
    own: ReplicaReport, peers: Sequence[ReplicaReport], majority_count: int
) -> StartDecision:
    """All replicas answer, and none has a quorum.

    A complete disk has forgotten nothing that matters, so it may vote. So may some others, as long as every
    election needs the vote of a complete one.
    """
    reports, defect = [own, *peers], own.marker.defect
    last_entries = _get_last_entries(reports)
    usable_count = sum(r.name in last_entries and not (r.marker.defect or r.is_etcd_failing) for r in reports)
    if usable_count >= compute_majority(len(reports)):
        return StartDecision(Action.WAIT, f"{defect}; the other replicas must form a quorum")
    if len(last_entries) < majority_count:
        return StartDecision(
            Action.WAIT,
            f"only {len(last_entries)} of {len(reports)} replicas have an etcd directory; "
            "restore the cluster from an archive (docs/recovery.md)",
        )
    if not list_complete_names(reports):
        return StartDecision(
            Action.WAIT,
            f"the highest log ends at index={max(last_entries.values())[1]}, but "
            f"commit_index={_get_commit_index(reports)} was recorded; "
            "restore the cluster from an archive (docs/recovery.md)",
        )
    if own.name not in last_entries or own.name in _list_blocked_names(reports, majority_count):
        return StartDecision(Action.WAIT, f"{defect}; replicas with higher logs must form a quorum")
    return StartDecision(Action.RESUME, f"{defect}, but no quorum exists and its vote can lose no entry")
