"""Deciding how a stopped etcd member may start. Pure functions of the supervisors' reports.

Raft assumes that a voter never forgets what it acknowledged. A member that returns with an old or empty
disk breaks that assumption, and can elect a leader that lacks a committed entry. So a member resumes voting
only if nothing contradicts its disk. docs/recovery.md gives the rules; journal/recovery.md gives the reasons.
"""

import enum
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fleetgrad.server.supervisor.markers import RaftProgress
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
        if report.position is not None:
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


def _is_machine_replaced(own: ReplicaReport, peers: Sequence[ReplicaReport], replica_count: int) -> bool:
    """A stale report may name this machine's previous disk, so a majority of current voters overrides it."""
    current_peers = [peer for peer in peers if not peer.is_stale]
    if sum(peer.has_quorum for peer in current_peers) > replica_count // 2:
        peers = current_peers
    return any(peer.peer_disk_ids.get(own.name, own.marker.disk_id) != own.marker.disk_id for peer in peers)


def decide_start(own: ReplicaReport, peers: Sequence[ReplicaReport], replica_count: int) -> StartDecision:
    """Decide for the stopped member of `own`, given the reports of the peers that answered."""
    reports = [own, *peers]
    if len(reports) <= replica_count // 2:
        return StartDecision(
            Action.WAIT, f"{len(reports)} of {replica_count} replicas answer; a majority must"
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
    if _is_machine_replaced(own, peers, replica_count):
        # A replaced machine that returns must not evict its replacement.
        return StartDecision(Action.WAIT, f"{defect}; the peers reach another machine as {own.name}")
    if any(peer.has_quorum for peer in peers):
        return StartDecision(Action.REJOIN, defect)
    if len(reports) < replica_count:
        return StartDecision(
            Action.WAIT, f"{defect}; the other replicas must form a quorum, or all must answer"
        )
    if not progress:
        return _decide_creation(reports)
    return _decide_reinstatement(own, reports, defect, max(p.commit_index for p in progress.values()))


def _decide_creation(reports: Sequence[ReplicaReport]) -> StartDecision:
    """All replicas answer, and none knows of an earlier etcd cluster."""
    if len({report.archive.head_hash if report.archive else None for report in reports}) > 1:
        return StartDecision(Action.WAIT, "a new cluster needs the same archive on every replica")
    return StartDecision(Action.CREATE, "all replicas are new")


def _get_last_entries(reports: Sequence[ReplicaReport]) -> dict[str, tuple[int, int]]:
    """The disk of an unfinished rejoin has no vote, so it counts as empty."""
    return {r.name: r.position.last_entry for r in reports if r.position and not r.is_disconnected_non_voter}


def is_log_redundant(report: ReplicaReport, others: Sequence[ReplicaReport]) -> bool:
    """Return whether the highest log of `others` has each change in `report`'s log that may be committed.

    The commit index on disk does not suffice: etcd writes it only with the next entry.
    """
    if report.position is None:
        return True
    highest_entry = max(_get_last_entries(others).values(), default=(0, 0))
    commit_index = max(progress.commit_index for progress in merge_progress([report, *others]).values())
    required_entry = report.last_required_entry or report.position.last_entry
    return highest_entry >= required_entry and highest_entry[1] >= commit_index


def _select_candidate_disks(reports: Sequence[ReplicaReport]) -> Sequence[ReplicaReport]:
    """Omit the disks with `START_DEFECT`, unless a majority needs their votes or their entries."""
    usable = [report for report in reports if report.marker.defect != START_DEFECT]
    is_sufficient = len(_get_last_entries(usable)) > len(reports) // 2 and all(
        is_log_redundant(report, usable) for report in reports if report not in usable
    )
    return usable if is_sufficient else reports


def may_exclude_disk(own: ReplicaReport, peers: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return whether saving `START_DEFECT` lets a suspect disk be reinstated in place of `own`.

    Each supervisor publishes its member's failure before it fetches `peers`, so two never do this at once.
    """
    if len(peers) + 1 < replica_count or any(peer.has_quorum or peer.is_etcd_failing for peer in peers):
        return False
    suspects = [peer for peer in peers if peer.position and peer.marker.defect]
    # A release before 0.7.0 reports no `last_required_entry`, and would wait for the excluded disk to start.
    if not suspects or any(peer.last_required_entry is None for peer in suspects):
        return False
    excluded = replace(own, marker=replace(own.marker, defect=START_DEFECT))
    return own.is_etcd_failing and excluded not in _select_candidate_disks([excluded, *peers])


def _decide_reinstatement(
    own: ReplicaReport, reports: Sequence[ReplicaReport], defect: str, recorded_commit_index: int
) -> StartDecision:
    """All replicas answer, but too few of their disks may be trusted to form a quorum.

    Suspect disks are reinstated one at a time, highest log first, until exactly a majority may run. Every
    election then needs the vote of the highest log, which holds each committed entry that is on any disk.
    """
    majority_count = len(reports) // 2 + 1
    last_entries = _get_last_entries(_select_candidate_disks(reports))
    suspects = [r.name for r in reports if r.name in last_entries and (r.marker.defect or r.name == own.name)]
    if len(last_entries) - len(suspects) >= majority_count:
        return StartDecision(Action.WAIT, f"{defect}; the other replicas must form a quorum")
    if len(last_entries) < majority_count:
        return StartDecision(
            Action.WAIT,
            f"only {len(last_entries)} of {len(reports)} replicas have an etcd directory; "
            "restore the cluster from an archive (docs/recovery.md)",
        )
    _, last_index = max(last_entries.values())
    if last_index < recorded_commit_index:
        return StartDecision(
            Action.WAIT,
            f"the highest log ends at index={last_index}, but commit_index={recorded_commit_index} was "
            "recorded; restore the cluster from an archive (docs/recovery.md)",
        )
    next_name = max(suspects, key=lambda name: (last_entries[name], name))
    if next_name != own.name:
        return StartDecision(Action.WAIT, f"{defect}; {next_name} has a higher log and starts first")
    return StartDecision(Action.RESUME, f"{defect}, but no quorum exists and this is the highest stopped log")
