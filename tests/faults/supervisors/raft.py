"""Raft in atomic steps. Each entry holds the whole state after it, and reaches a random quorum."""

import itertools
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import replace

from fleetgrad.config.replica import compute_majority
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.server.supervisor.reports import EtcdRole
from fleetgrad.storage.etcd_client import EtcdError, MemberIdentity, MemberRecord
from fleetgrad.storage.etcd_wal import LogPosition


class Entry(NamedTuple):
    term: int
    number: int
    members: dict
    values: dict


@dataclass
class Disk:
    marker: Marker = field(default_factory=lambda: Marker(defect="marker.json is missing"))
    member_id: int | None = None
    log: tuple = ()
    term: int = 0
    commit_index: int = 0
    membership: object = None
    """In the archive."""

    @property
    def last_entry(self):
        return (self.log[-1].term if self.log else 0, len(self.log))

    @property
    def position(self):
        return None if self.member_id is None else LogPosition(self.term, self.commit_index, self.last_entry)

    @property
    def voter_ids(self):
        return {m.id for m in self.log[-1].members.values() if not m.is_learner} if self.log else set()


class RaftGroup:
    """Its public coroutines are those of an `EtcdClient`."""

    def __init__(self, generator, members):
        self._generator, self._numbers = generator, itertools.count(100)
        self.committed = (Entry(1, 0, {member.id: member for member in members}, {}),)
        self.running = {}
        """The disks of the running members, by replica."""
        self.leader = None

    @property
    def members(self):
        return self.committed[-1].members

    def _has_quorum(self, voter_ids, disks):
        return len(voter_ids & {disk.member_id for disk in disks}) >= compute_majority(len(voter_ids))

    def can_form_quorum(self):
        return self._has_quorum(
            {m.id for m in self.members.values() if not m.is_learner}, self.running.values()
        )

    def get_role(self, disk):
        if not self._has_leader() or disk.member_id not in self.members or not disk.log:
            return EtcdRole.DISCONNECTED
        if disk.member_id not in disk.voter_ids:
            return EtcdRole.NON_VOTER
        return EtcdRole.LEADER if disk is self.leader else EtcdRole.FOLLOWER

    def _has_leader(self):
        leader, disks = self.leader, self.running.values()
        if leader and not (
            any(disk is leader for disk in disks)
            and leader.member_id in leader.voter_ids
            and self._has_quorum(leader.voter_ids, disks)
        ):
            self.leader = None
        return self.leader is not None

    def _copy_log(self, disk):
        disk.log, disk.term, disk.commit_index = self.leader.log, self.leader.term, len(self.committed)

    def run_tick(self):
        """A random member campaigns, or catches up."""
        if not self.running:
            return
        disk = self._generator.choice(list(self.running.values()))
        if self._has_leader():
            if disk.member_id in self.members:
                self._copy_log(disk)
        else:
            self._campaign(disk)

    def _campaign(self, candidate):
        supporters = [d for d in self.running.values() if d.last_entry <= candidate.last_entry]
        if candidate.member_id in candidate.voter_ids and self._has_quorum(candidate.voter_ids, supporters):
            assert candidate.log[: len(self.committed)] == self.committed, (
                "the leader lacks a committed entry"
            )
            self.leader, candidate.term = candidate, 1 + max(disk.term for disk in supporters)
            self.commit_entry()

    def append_locally(self):
        """The leader stores an entry, and fails before it is sent."""
        if self._has_leader():
            self.leader.log += (
                self.leader.log[-1]._replace(term=self.leader.term, number=next(self._numbers)),
            )

    def commit_entry(self, **changes):
        if not self._has_leader():
            raise EtcdError("no leader")
        leader, voter_ids = self.leader, self.leader.voter_ids
        leader.log += (leader.log[-1]._replace(term=leader.term, number=next(self._numbers), **changes),)
        receivers = [leader]
        for disk in self._generator.sample(list(self.running.values()), len(self.running)):
            # A change of membership takes effect at each member's next heartbeat.
            if disk.member_id in self.members and (
                "members" in changes or not self._has_quorum(voter_ids, receivers)
            ):
                receivers.append(disk)
        for disk in receivers:
            self._copy_log(disk)
        self.committed = leader.log

    def _change_member(self, member_id, **fields):
        if member_id not in self.members:
            raise EtcdError("member not found")
        self.commit_entry(members=self.members | {member_id: replace(self.members[member_id], **fields)})

    def publish_name(self, member_id, name):
        if self.members[member_id].name != name:
            self._change_member(member_id, name=name)

    def _check_url_is_free(self, peer_url, member_id=None):
        if any(m.peer_urls == [peer_url] and m.id != member_id for m in self.members.values()):
            raise EtcdError("the peer URL exists")

    async def read_local(self, operation):
        value = self.committed[-1].values.get(operation["request_range"]["key"])
        return SimpleNamespace(get_value=lambda _: value)

    async def put_value(self, key, value):
        self.commit_entry(values=self.committed[-1].values | {key: value})

    async def delete_key(self, key, timeout_seconds):
        await self.put_value(key, None)

    async def run_transaction(self, comparison, on_success, on_failure, timeout_seconds):
        values = dict(self.committed[-1].values)
        for operation in on_success if values.get(comparison["key"]) == comparison["value"] else on_failure:
            (request,) = operation.values()
            values[request["key"]] = request.get("value")
        self.commit_entry(values=values)

    async def list_members(self):
        return list(self.members.values())

    async def add_learner(self, peer_url):
        self._check_url_is_free(peer_url)
        if any(member.is_learner for member in self.members.values()):
            raise EtcdError("too many learners")
        member = MemberRecord(next(self._numbers), [peer_url], is_learner=True)
        self.commit_entry(members=self.members | {member.id: member})
        return MemberIdentity(member.id, 1)

    async def promote_learner(self, member_id):
        self._change_member(member_id, is_learner=False)

    async def remove_member(self, member_id):
        self.commit_entry(members={key: m for key, m in self.members.items() if key != member_id})

    async def set_peer_url(self, member_id, peer_url):
        self._check_url_is_free(peer_url, member_id)
        assert member_id not in self.members or not self.members[member_id].is_learner
        self._change_member(member_id, peer_urls=[peer_url])

    async def transfer_leadership(self, member_id):
        for disk in self.running.values():
            if disk.member_id == member_id and self._has_leader():
                self._copy_log(disk)
                self._campaign(disk)
