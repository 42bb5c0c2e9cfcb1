"""Supervisors that advance by one request at a time, so that each can be killed or delayed anywhere."""

import contextlib
import dataclasses
import itertools
import random
import types

from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig, ReplicaPhase, compute_majority
from fleetgrad.coordinator import membership as transitions
from fleetgrad.deployment.addresses import create_address
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.supervisor import controller
from fleetgrad.server.supervisor.controller import Health, Observation, Probe, Task
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.server.supervisor.membership import MemberReconciler
from fleetgrad.server.supervisor.reconciler import find_owner_names, format_peer_url
from fleetgrad.server.supervisor.recovery import Action
from fleetgrad.server.supervisor.reports import (
    DatabaseState,
    EtcdRole,
    ProcessReport,
    ReplicaReport,
    find_latest_membership,
    list_ready_names,
)
from fleetgrad.storage.etcd_client import EtcdError, MemberRecord
from tests.faults.supervisors.raft import Disk, RaftGroup


@types.coroutine
def suspend(request=None):
    return (yield request)


class SuspendingClient:
    def __getattr__(self, method_name):
        return lambda *arguments: suspend((method_name, arguments))


class Supervisor:
    """It performs `controller`'s decisions on the model, as `EtcdMember` does on a replica."""

    def __init__(self, cluster, config):
        self.name, self._cluster, self._file_config, self.config = config.name, cluster, config, config
        self._raft, self._reconciler = cluster.raft, MemberReconciler(lambda: cluster.step_count / 20)
        self._is_adopted = self._is_verified = False
        self._catch_up_index = self._failure_count = 0
        self._peer_disk_ids, self._previous_disk = {}, None
        self._coroutine = self._run_forever()
        self.request = self._coroutine.send(None)

    @property
    def _disk(self):
        return self._cluster.disks[self.name]

    def get_report(self):
        disk, is_running = self._disk, self.name in self._raft.running
        role = self._raft.get_role(disk) if is_running else EtcdRole.STOPPED
        return ReplicaReport(
            self.name,
            disk.marker,
            disk.position,
            ArchiveStatus(1, b"", 0, membership=disk.membership),
            role,
            DatabaseState.VERIFIED if is_running and self._is_verified else DatabaseState.UNVERIFIED,
            peer_disk_ids=self._peer_disk_ids,
            processes={"etcd": ProcessReport(None, 1, self._failure_count > 1 and not is_running)},
            is_disconnected_non_voter=role is EtcdRole.DISCONNECTED and disk.member_id not in disk.voter_ids,
            last_required_entry=disk.last_entry,
            is_provisional=self._previous_disk is not None,
            membership=self.config.membership,
        )

    def crash_member(self):
        """The supervisor then prefers a rejoin, although the disk is intact."""
        self._raft.running.pop(self.name, None)
        self._failure_count += 2

    @property
    def is_provisional(self):
        return self._previous_disk is not None

    def run_step(self):
        try:
            response = self._cluster.apply_request(self.request)
        except EtcdError as error:
            self.request = self._coroutine.throw(error)
        else:
            self.request = self._coroutine.send(response)

    async def _run_forever(self):
        while True:
            await suspend()
            with contextlib.suppress(FleetgradError):
                observation = self._observe_replica()
                while observation:
                    await suspend()
                    observation = await self._perform_decision(
                        controller.decide_action(observation), observation
                    )

    def _observe_replica(self):
        raft, disk = self._raft, self._disk
        if self.name in raft.running and raft.leader and disk.member_id not in raft.members:
            del raft.running[self.name]
            self._failure_count += 1
        if self._previous_disk and self.name not in raft.running:
            disk = dataclasses.replace(self._previous_disk, marker=disk.marker, membership=disk.membership)
            self._cluster.disks[self.name], self._previous_disk = disk, None
        reports = self._cluster.fetch_reports([peer.name for peer in self.config.peers])
        self.config = self._file_config.apply_membership(
            find_latest_membership([self.get_report(), *reports])
        )
        peers = [report for report in reports if any(report.name == peer.name for peer in self.config.peers)]
        self._peer_disk_ids = {peer.name: peer.marker.disk_id for peer in peers}
        disk.marker = controller.decide_marker(self.config, self.get_report(), peers)
        own = self.get_report()
        if own.etcd_role not in (EtcdRole.STOPPED, EtcdRole.DISCONNECTED):
            raft.publish_name(disk.member_id, self.name)
        blockage = "" if own.etcd_role is EtcdRole.DISCONNECTED else None
        health = Health(blockage=blockage, fails_repeatedly=self._failure_count > 1)
        return Observation(
            self.config,
            own,
            peers,
            health,
            disk_owner_name=self.name,
            catch_up_index=self._catch_up_index,
            is_adopted=self._is_adopted,
        )

    async def _reconcile_members(self, observation, *arguments):
        reports = [observation.own, *observation.peers]
        return await self._reconciler.reconcile_members(SuspendingClient(), self.config, reports, *arguments)

    async def _perform_decision(self, decision, observation):
        match decision:
            case Probe.EXTERNAL_FAULT:
                fault = "the disk is full" if self.name in self._cluster.full_names else ""
                return dataclasses.replace(observation, external_fault=fault)
            case Probe.PEER_WRITE:
                return dataclasses.replace(observation, peer_revision=2 * self._cluster.commit_entry())
            case Task.FLUSH_COMMIT_INDEX:
                self._cluster.commit_entry()
            case Task.ADOPT_IDENTITY if not self._previous_disk or self._cluster.commit_entry():
                self._previous_disk = None
                await self._reconcile_members(observation, self._disk.member_id)
                self._is_adopted = True
            case Task.VERIFY_DATABASE:
                self._is_verified, self._failure_count = True, 0
                if observation.own.etcd_role is EtcdRole.LEADER:
                    await self._reconcile_members(observation, self._disk.member_id, True)
            case controller.Stop():
                self._raft.running.pop(self.name, None)
            case controller.SaveMarker(marker):
                self._disk.marker = marker
            case controller.Start():
                await self._start_member(decision, observation)
        return None

    async def _start_member(self, start, observation):
        assert start.action is not Action.CREATE
        disk = self._disk
        if start.action is Action.REJOIN:
            member_id, _ = await self._reconcile_members(observation)
            self._previous_disk = None if disk.marker.defect else dataclasses.replace(disk)
            disk.member_id = member_id
            disk.log, disk.term, disk.commit_index, self._failure_count = (), 0, 0, 0
            self._cluster.damaged_names.discard(self.name)
        disk.marker, self._is_adopted, self._is_verified = start.marker, False, False
        self._catch_up_index = max((p.commit_index for p in start.marker.progress.values()), default=0)
        if self.name in self._cluster.damaged_names:
            self._failure_count += 1
        else:
            self._raft.running[self.name] = disk


class ModelCluster:
    def __init__(self, seed, replica_count):
        self.generator, self.step_count, self._disk_numbers = random.Random(seed), 0, itertools.count()
        addresses = tuple(create_address(f"replica-{i}", f"host-{i}", 7400, 1) for i in range(replica_count))
        self.configs = {a.name: ReplicaConfig(a.name, "0.0.0.0", 1, addresses) for a in addresses}
        self.membership = self.configs["replica-0"].resolve_membership(None)
        members = [MemberRecord(i + 1, [format_peer_url(a)], a.name) for i, a in enumerate(addresses)]
        self.raft = RaftGroup(self.generator, members)
        self.disks = {m.name: Disk(self._create_marker(), m.id, self.raft.committed, 1) for m in members}
        self.supervisors, self.delayed_requests = {}, []
        self.paused_names, self.damaged_names, self.full_names = set(), set(), set()
        for name in self.configs:
            self.start_replica(name)

    def _create_marker(self, **fields):
        return Marker(f"disk-{next(self._disk_numbers)}", **fields)

    def start_replica(self, name):
        self.paused_names.discard(name)
        if name not in self.supervisors:
            self.supervisors[name] = Supervisor(self, self.configs[name])

    def kill_replica(self, name):
        """Its last request may still arrive."""
        self.raft.running.pop(name, None)
        if (supervisor := self.supervisors.pop(name, None)) and supervisor.request:
            self.delayed_requests.append(supervisor.request)

    def wipe_disk(self, name):
        """The operator copies the replica's directory again, which lists the current replicas."""
        self.disks[name] = Disk(self._create_marker(defect="marker.json is missing"))
        self.configs[name] = replace(self.configs[name].apply_membership(self.membership), membership=None)

    def restore_disk(self, name, copy):
        marker = self._create_marker(defect="the etcd directory was copied", progress=copy.marker.progress)
        self.disks[name] = dataclasses.replace(copy, marker=marker)

    def fetch_reports(self, names):
        answering_names = self.supervisors.keys() - self.paused_names
        return [self.supervisors[name].get_report() for name in names if name in answering_names]

    def list_ready_names(self):
        return list_ready_names(self.fetch_reports(self.configs), None)

    def apply_request(self, request):
        try:
            return request and getattr(self.raft, request[0])(*request[1]).send(None)
        except StopIteration as result:
            return result.value

    def commit_entry(self):
        with contextlib.suppress(EtcdError):
            self.raft.commit_entry()
            return True
        return False

    def _commit_membership(self, membership):
        is_committed = membership != self.membership and self.commit_entry()
        self.membership = membership if is_committed else self.membership
        return is_committed

    def add_replica(self):
        name = transitions.choose_next_name(self.membership)
        address = create_address(name, f"host-of-{name}", 7400, 1)
        with contextlib.suppress(InputError):
            if self._commit_membership(
                transitions.add_replica(self.membership, address, self.list_ready_names(), 1)
            ):
                self.configs[name] = ReplicaConfig(
                    name, "0.0.0.0", 1, tuple(self.membership.list_addresses())
                )
                self.wipe_disk(name)
                self.start_replica(name)

    def remove_replicas(self, names):
        with contextlib.suppress(InputError):
            self._commit_membership(
                transitions.remove_replicas(self.membership, names, self.list_ready_names())
            )

    def list_member_names(self):
        config = next(iter(self.configs.values())).apply_membership(self.membership)
        return sorted(find_owner_names(list(self.raft.members.values()), config).values())

    def run_step(self):
        """Advance one random part of the cluster."""
        self.step_count += 1
        choice, names = self.generator.random(), sorted(self.supervisors.keys() - self.paused_names)
        if choice < 0.2:
            self.raft.run_tick()
        elif choice < 0.23:
            self.commit_entry()
        elif choice < 0.24 and self.delayed_requests:
            with contextlib.suppress(EtcdError):
                self.apply_request(self.delayed_requests.pop())
        elif choice < 0.26 and self.membership.list_names(ReplicaPhase.JOINING, ReplicaPhase.LEAVING):
            ready_names, member_names = self.list_ready_names(), self.list_member_names()
            self._commit_membership(
                transitions.complete_changes(self.membership, ready_names, member_names, 1)
            )
        elif choice < 0.35 and names and self.membership.version:
            self.disks[self.generator.choice(names)].membership = self.membership
        elif names:
            self.supervisors[self.generator.choice(names)].run_step()
        voter_count = sum(not member.is_learner for member in self.raft.members.values())
        active_count = len(self.membership.list_names(ReplicaPhase.ACTIVE))
        assert compute_majority(voter_count) >= compute_majority(active_count), "a minority could commit"

    def are_ready(self, names):
        return set(names) <= set(self.list_ready_names())

    def is_converged(self):
        names = sorted(address.name for address in self.membership.list_addresses())
        is_stable = names == sorted(self.membership.list_names(ReplicaPhase.ACTIVE))
        return is_stable and self.are_ready(names) and self.list_member_names() == names

    def run_until(self, is_done, max_step_count=5000):
        for _ in range(max_step_count // 10):
            if is_done():
                return True
            for _ in range(10):
                self.run_step()
        return False
