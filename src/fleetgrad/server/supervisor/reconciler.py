"""Deciding the next change of etcd's membership. Pure functions; `membership` applies their results.

Invariant: etcd's quorum is never smaller than a majority of the record's active replicas, and only a replica
that is joining or leaving changes its size. 2 and 3 voters have the same quorum, as do 4 and 5. So a rejoin
retires its old voter, which stays as a silent one, and then promotes first if the count is even, and removes
first if it is odd.

Each change follows from the members that etcd lists, so a crash between two changes needs no recovery.
A supervisor reconciles its own replica, and the leader's also those that have left.
journal/decisions/membership.md says why the leader does not reconcile all.
"""

import itertools
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property

from fleetgrad.config.replica import MAX_REPLICA_COUNT, ReplicaConfig, ReplicaEndpoints, ReplicaPhase
from fleetgrad.coordinator.membership import count_spare_replicas, is_removal_safe
from fleetgrad.storage.etcd_client import MemberRecord


@dataclass(frozen=True)
class AddLearner:
    peer_url: str


@dataclass(frozen=True)
class SetUrl:
    member_id: int
    peer_url: str


@dataclass(frozen=True)
class Promote:
    member_id: int


@dataclass(frozen=True)
class Remove:
    member_id: int


@dataclass(frozen=True)
class TransferLeadership:
    member_id: int


@dataclass(frozen=True)
class Wait:
    reason: str


Change = AddLearner | SetUrl | Promote | Remove | TransferLeadership | Wait


def format_peer_url(replica: ReplicaEndpoints) -> str:
    return replica.format_url(replica.etcd_peer_port)


def _format_retired_url(name: str, member: MemberRecord) -> str:
    """Return a unique URL that reaches nothing. etcd refuses two members with the same URL."""
    return f"unix://retired-{name}-{member.id:x}:0"


def _format_moved_url(member: MemberRecord) -> str:
    return f"unix://moved-{member.id:x}:0"


def find_owner_names(members: Sequence[MemberRecord], config: ReplicaConfig) -> dict[int, str]:
    """Return the replica of each member, by member ID.

    A URL may have passed to another replica, so it decides only for a member that has no name yet, or for
    which a copy of its disk has published the name of another member.
    """
    published_names = [member.name for member in members]
    # A removed replica's request for a member may have arrived late.
    records = config.membership.records if config.membership else ()
    url_owners = {
        format_peer_url(r.address): r.address.name for r in records if config.has_left(r.address.name)
    }
    owner_names = {member.id: member.name or url_owners.get(member.peer_urls[0], "") for member in members}
    for member, replica in itertools.product(members, config.replicas):
        is_misnamed = published_names.count(member.name) > 1 and replica.name not in published_names
        if member.peer_urls[0] == _format_retired_url(replica.name, member) or (
            member.peer_urls[0] == format_peer_url(replica) and (is_misnamed or not member.name)
        ):
            owner_names[member.id] = replica.name
    return owner_names


@dataclass(frozen=True)
class MembershipView:
    config: ReplicaConfig
    members: Sequence[MemberRecord]
    own_id: int | None
    """None if this replica needs a new identity."""
    is_adopted: bool = False
    """`own_id` has been confirmed as this replica's only voter since etcd started."""
    ready_names: Collection[str] = ()
    """The replicas that are verified voters, and have archived the record of `config`."""
    progressing_names: Collection[str] = ()
    """The peers that may be completing a rejoin."""

    @cached_property
    def owner_names(self) -> dict[int, str]:
        return find_owner_names(self.members, self.config)

    @cached_property
    def voters(self) -> list[MemberRecord]:
        return sorted((member for member in self.members if not member.is_learner), key=lambda m: m.id)

    def is_retired(self, member: MemberRecord) -> bool:
        return member.peer_urls == [_format_retired_url(self.owner_names[member.id], member)]

    def is_ready(self, member: MemberRecord) -> bool:
        return self.owner_names[member.id] in self.ready_names and not self.is_retired(member)


def _remove_surplus_voter(view: MembershipView) -> Remove | None:
    """Remove a retired voter whose successor is a voter or this member, if the quorum's size stays."""
    voter_count, max_count = len(view.voters), 2 * view.config.majority_count - 1
    if voter_count < max_count:
        return None
    for learner_id in (None, view.own_id) if voter_count % 2 or voter_count > MAX_REPLICA_COUNT else (None,):
        names = [view.owner_names[m.id] for m in view.members if not m.is_learner or m.id == learner_id]
        for voter in view.voters:
            if view.is_retired(voter) and names.count(view.owner_names[voter.id]) > 1:
                return Remove(voter.id)
    return None


def _evict_learner(view: MembershipView) -> Remove | Wait | None:
    """etcd admits one non-voter at a time. An abandoned one yields, as does that of an inactive replica."""
    for member in view.members:
        if member.is_learner:
            name = view.owner_names[member.id]
            if name in view.progressing_names and name in view.config.active_names:
                return Wait(f"another replica is rejoining at {member.peer_urls[0]}")
            return Remove(member.id)
    return None


def _check_new_vote(view: MembershipView) -> Wait | None:
    """A joining replica gets its first vote only if the quorum then survives any one failure."""
    config, voter_names = view.config, {view.owner_names[voter.id] for voter in view.voters}
    if config.has_left(config.name):
        return Wait(f"{config.name} is {config.get_phase(config.name)}")
    if config.get_phase(config.name) is ReplicaPhase.ACTIVE or config.name in voter_names:
        return None
    if departed_names := sorted(filter(config.has_left, voter_names)):
        return Wait(f"joining once replicas={departed_names} have left")
    ready_names = {view.owner_names[voter.id] for voter in view.voters if view.is_ready(voter)}
    spare_count = count_spare_replicas(len(ready_names) + 1, len(config.active_names) + 1)
    if spare_count < 1 or not voter_names.issuperset(config.active_names):
        return Wait(f"joining once replicas={sorted(set(config.active_names) - ready_names)} are ready")
    return None


def _release_address(view: MembershipView, member: MemberRecord) -> SetUrl | Wait:
    """Take this replica's URL from the member of a peer that has moved."""
    name = view.owner_names[member.id]
    if any(peer.name == name and [format_peer_url(peer)] == member.peer_urls for peer in view.config.peers):
        return Wait(f"{name} also has host={view.config.address.host}; move one of the two")
    return SetUrl(member.id, _format_moved_url(member))


def _decide_new_identity(view: MembershipView) -> Change:
    if change := _check_new_vote(view) or _evict_learner(view):
        return change
    peer_url = format_peer_url(view.config.address)
    for voter in view.voters:
        if view.owner_names[voter.id] == view.config.name:
            if not view.is_retired(voter):
                return SetUrl(voter.id, _format_retired_url(view.config.name, voter))
        elif voter.peer_urls == [peer_url]:
            return _release_address(view, voter)
    return AddLearner(peer_url)


def _decide_adoption(view: MembershipView) -> Change | None:
    """Make `own_id` a voter at the configured address, and this replica's only identity."""
    config, peer_url = view.config, format_peer_url(view.config.address)
    own = next((member for member in view.members if member.id == view.own_id), None)
    if own is None:
        return Wait(f"member_id={view.own_id:x} is not in etcd's membership")
    for other in (member for member in view.members if member is not own):
        if own.is_learner and view.owner_names[other.id] == config.name and not view.is_retired(other):
            return SetUrl(other.id, _format_retired_url(config.name, other))  # Its machine has restarted.
        if other.peer_urls == [peer_url]:  # If it is a non-voter, this disk was reinstated during a rejoin.
            return Remove(other.id) if other.is_learner else _release_address(view, other)
    if own.is_learner:
        return _check_new_vote(view) or _remove_surplus_voter(view) or Promote(own.id)
    if change := _remove_surplus_voter(view):
        return change
    if own.peer_urls != [peer_url]:
        return SetUrl(own.id, peer_url)
    # A peer that lost its URL may not reach the leader, and so cannot always set the new one itself.
    used_urls = {member.peer_urls[0] for member in view.members}
    for member, peer in itertools.product(view.members, config.peers):
        has_moved = member.peer_urls == [_format_moved_url(member)]
        if has_moved and view.owner_names[member.id] == peer.name and format_peer_url(peer) not in used_urls:
            return SetUrl(member.id, format_peer_url(peer))
    return None


def _decide_departure(view: MembershipView) -> Change | None:
    """Remove the members of the replicas that have left, first those that do not vote."""
    config, voter_count = view.config, len(view.voters)
    departed = [member for member in view.members if config.has_left(view.owner_names[member.id])]
    if not departed:
        return None
    ready_voters = list(filter(view.is_ready, view.voters))
    if config.has_left(config.name):
        return next((TransferLeadership(v.id) for v in ready_voters if v not in departed), None)
    if change := _evict_learner(view):  # Its promotion may be on its way, and assumes the present count.
        return change
    member = min(departed, key=view.is_ready)
    unready_names = {view.owner_names[voter.id] for voter in view.voters if voter not in ready_voters}
    unready_names |= set(config.active_names).difference(view.ready_names)
    # The removal was accepted. If every voter is ready, as after a lost one's return, no wait makes it safer.
    is_due = not unready_names or is_removal_safe(len(ready_voters), voter_count, view.is_ready(member))
    keeps_majority = voter_count - 1 >= 2 * config.majority_count - 2
    if keeps_majority and is_due:
        return Remove(member.id)
    name = view.owner_names[member.id]
    return Wait(f"{name} leaves once replicas={sorted(unready_names)} are ready or removed")


def decide_change(view: MembershipView) -> Change | None:
    """Return None if the members are as this supervisor expects. With `is_adopted`, its member must lead."""
    if view.own_id is None:
        return _decide_new_identity(view)
    if not view.is_adopted:
        return _decide_adoption(view)
    return _remove_surplus_voter(view) or _decide_departure(view)
