"""What a supervisor does next with its etcd member: a pure function of one observation.

`etcd_member` observes, and performs the result. A fact that is costly to observe is requested as a `Probe`,
after which the same observation is decided again. `recovery` has the rules for disks, `reconciler` those for
etcd's membership, and `liveness` turns the clock into `Health`.

Invariant: etcd runs only while the marker has no defect, and no rule discards a disk before the other
replicas have committed a write without it.
"""

import enum
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig, ReplicaPhase
from fleetgrad.server.supervisor import recovery
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.server.supervisor.recovery import Action
from fleetgrad.server.supervisor.reports import DatabaseState, EtcdRole, ReplicaReport, ReplicaState
from fleetgrad.storage.etcd_client import EMPTY_REVISION

REQUEST_FAILURE_DETAIL = "etcd has not accepted a request yet; the replica's log has the cause"


class Fault(enum.Enum):
    HANG = "it answers on neither port"
    STALL = "it has not joined the others' service in time"
    SILENT_CONNECTIONS = "its connections have not recovered from a partition"


@dataclass(frozen=True)
class Health:
    fault: Fault | None = None
    blockage: str | None = None
    """Set while the member cannot commit. It is empty if only the quorum is missing."""
    fails_repeatedly: bool = False


@dataclass(frozen=True)
class Observation:
    config: ReplicaConfig
    own: ReplicaReport
    peers: Sequence[ReplicaReport]
    """Those of this cluster that answered."""
    health: Health = Health()
    may_start: bool = True
    key_fault: str = ""
    disk_owner_name: str = ""
    """Empty while it is unknown."""
    catch_up_index: int = 0
    """The highest commit index that was recorded when etcd started."""
    is_adopted: bool = False
    executable: str = "etcd"
    external_fault: str | None = None
    """Why etcd would fail whatever its directory holds. None until `Probe.EXTERNAL_FAULT`."""
    peer_revision: int | None = None
    """After a write through the peers, or 0 if that failed. None until `Probe.PEER_WRITE`."""


class Probe(enum.Enum):
    EXTERNAL_FAULT = enum.auto()
    PEER_WRITE = enum.auto()


class Task(enum.Enum):
    IDENTIFY_DISK = enum.auto()
    """Find the owner of a disk whose marker names none, as before release 0.7.0."""
    FLUSH_COMMIT_INDEX = enum.auto()
    """etcd writes its commit index to disk only with the next entry, and nobody else may add one."""
    CHECK_LOG_LOSS = enum.auto()
    """If the majority lost entries, its log may never reach `catch_up_index`."""
    ADOPT_IDENTITY = enum.auto()
    VERIFY_DATABASE = enum.auto()


@dataclass(frozen=True)
class Wait:
    state: ReplicaState
    detail: str


@dataclass(frozen=True)
class Start:
    action: Action
    reason: str
    marker: Marker
    """It is saved before etcd starts."""


@dataclass(frozen=True)
class Stop:
    fault: Fault | None = None


@dataclass(frozen=True)
class SaveMarker:
    marker: Marker


Decision = Probe | Task | Wait | Start | Stop | SaveMarker


def can_be_replaced(config: ReplicaConfig, peers: Sequence[ReplicaReport]) -> bool:
    has_quorum = sum(peer.has_quorum for peer in peers) >= config.majority_count
    return has_quorum and any(peer.is_verified_voter for peer in peers)


def can_recover_from_defect(config: ReplicaConfig, peers: Sequence[ReplicaReport]) -> bool:
    """A rejoin needs a quorum of the peers, and a reinstatement needs the reports of all."""
    return can_be_replaced(config, peers) or len(peers) == len(config.peers)


def decide_marker(config: ReplicaConfig, own: ReplicaReport, peers: Sequence[ReplicaReport]) -> Marker:
    """Record everyone's progress, and any defect of the local disk.

    A damaged database counts only while the others can replace it: a cause that all replicas share, such as a
    broken etcd release, must not set a defect on every one.
    """
    marker = replace(own.marker, progress=recovery.merge_progress([own, *peers]))
    defect = marker.defect
    if own.database_state is DatabaseState.DAMAGED and can_be_replaced(config, peers):
        defect = defect or "etcd's database is damaged"
    if own.etcd_role is EtcdRole.STOPPED:
        defect = defect or recovery.find_defect(own, peers)
    return replace(marker, defect=defect)


def decide_action(observation: Observation) -> Decision:
    config, own, health = observation.config, observation.own, observation.health
    is_removed = config.get_phase(config.name) is ReplicaPhase.REMOVED
    if own.etcd_role is EtcdRole.STOPPED:
        if is_removed:
            return Wait(ReplicaState.WAITING, f"{config.name} was removed from the cluster; stop it")
        decision = observation.key_fault or _decide_start(observation)
        return Wait(ReplicaState.WAITING, decision) if isinstance(decision, str) else decision
    if is_removed or own.marker.defect or health.fault:
        return Stop(health.fault)
    # A missing report alone is no evidence of a lost quorum: a slow link causes those.
    has_disconnected_peer = any(peer.etcd_role is EtcdRole.DISCONNECTED for peer in observation.peers)
    if own.is_provisional and has_disconnected_peer and not can_be_replaced(config, observation.peers):
        return Stop()  # Its previous directory then votes again.
    if health.blockage is not None:
        return Wait(ReplicaState.NO_QUORUM, health.blockage)
    return _decide_catch_up(observation)


def _decide_catch_up(observation: Observation) -> Decision:
    own, catch_up_index = observation.own, observation.catch_up_index
    is_learner = own.etcd_role is EtcdRole.NON_VOTER
    if not observation.disk_owner_name:
        return Task.IDENTIFY_DISK
    if gap := recovery.find_archive_gap(own, observation.peers):
        return Wait(ReplicaState.CATCHING_UP, gap)
    if own.position is None or own.position.commit_index < catch_up_index:
        if is_learner:
            return Task.CHECK_LOG_LOSS
        if own.position and own.position.last_entry[1] >= catch_up_index:
            return Task.FLUSH_COMMIT_INDEX
        return Wait(ReplicaState.CATCHING_UP, describe_replication(catch_up_index))
    if not observation.is_adopted:
        return Task.ADOPT_IDENTITY
    return Wait(ReplicaState.CATCHING_UP, "becoming a voter") if is_learner else Task.VERIFY_DATABASE


def describe_replication(catch_up_index: int) -> str:
    return f"replicating the log up to commit_index={catch_up_index}"


def _decide_start(observation: Observation) -> Decision | str:
    """Return why etcd must stay stopped, or the decision."""
    config, own, peers = observation.config, observation.own, observation.peers
    has_peer_disk = observation.disk_owner_name not in ("", config.name)
    if observation.health.fails_repeatedly and can_be_replaced(config, peers) and not own.marker.defect:
        if observation.external_fault is None:
            return Probe.EXTERNAL_FAULT
        if not observation.external_fault and observation.peer_revision is None:
            return Probe.PEER_WRITE  # A peer whose disk has just hung still reports its role.
        if observation.peer_revision:
            # Crashes are no evidence of a lost entry, so this defect is neither saved nor reported.
            own = replace(own, marker=replace(own.marker, defect="etcd exits or hangs repeatedly"))
    action, reason = recovery.decide_start(own, peers, len(config.replicas), config.inactive_names)
    if action is Action.WAIT and has_peer_disk:
        return (
            f"{own.marker.defect}; if two volumes were swapped, swap them back and restart; "
            "otherwise this replica rejoins once the others have a quorum"
        )
    if action is Action.WAIT:
        return reason
    if observation.external_fault is None:
        return Probe.EXTERNAL_FAULT
    marker = replace(own.marker, defect="")
    if action is Action.RESUME:
        has_crashed = observation.health.fails_repeatedly and own.is_etcd_failing
        if observation.external_fault if own.marker.defect else has_crashed:
            inactive_names = config.inactive_names
            if deferred := recovery.defer_disk(own, peers, len(config.replicas), inactive_names):
                return SaveMarker(deferred)
        if observation.health.fails_repeatedly:
            reason = _describe_repeated_exits(observation)
    if observation.external_fault or not observation.may_start:
        return observation.external_fault or reason
    if action is Action.CREATE:
        reports = [own, *peers]
        known_ids = [disk_id for report in reports for disk_id in report.marker.initial_member_disk_ids]
        disk_ids = known_ids if marker.disk_id in known_ids else [r.marker.disk_id for r in reports]
        marker = replace(marker, initial_member_disk_ids=sorted(set(disk_ids)))
    elif action is Action.REJOIN:
        # Until it is verified, a peer may run this replica's member from a swapped disk.
        if sum(p.is_verified_voter if has_peer_disk else p.has_quorum for p in peers) < config.majority_count:
            # Their quorum may depend on a machine that still runs the identity which a rejoin retires.
            silent_peers = [peer for peer in config.peers if all(peer.name != p.name for p in peers)]
            hosts = "".join(f"; no report from host={peer.host}" for peer in silent_peers)
            return f"{reason}; the other replicas must form a quorum without {config.name}{hosts}"
        if not observation.peer_revision:
            return Probe.PEER_WRITE if observation.peer_revision is None else REQUEST_FAILURE_DETAIL
        if observation.peer_revision == EMPTY_REVISION:
            # A rejoin writes keys, and `find_log_loss` initializes the log only in an empty database.
            return f"{reason}; the other replicas must initialize the log"
        marker = replace(marker, initial_member_disk_ids=[])
    return Start(action, reason, marker)


def _describe_repeated_exits(observation: Observation) -> str:
    own, peers = observation.own, observation.peers
    detail = (
        f"{observation.executable} exits repeatedly, as it does with a damaged database or after a "
        "downgrade; see the replica's log"
    )
    has_all_reports = len(peers) == len(observation.config.peers)
    if has_all_reports and recovery.list_complete_names([own, *peers]) == [own.name]:
        detail += (
            "; no other disk has its last entries, so if it is damaged and the others form no quorum, "
            "restore the cluster from an archive (docs/recovery.md)"
        )
    return detail
