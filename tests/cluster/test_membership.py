"""A change of membership never raises or lowers the quorum, and never touches a peer's identity."""

import asyncio
import contextlib
import itertools
import shutil
import socket
from types import SimpleNamespace

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.deployment.addresses import assign_addresses
from fleetgrad.deployment.creation import move_replica
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.supervisor import membership, reconciler, tcp_reset
from fleetgrad.server.supervisor.markers import Marker, MarkerStore
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport
from fleetgrad.storage.etcd_client import EtcdError, MemberIdentity, MemberRecord
from tests.cluster.harness import wait_until

A, B, C, D, E = (f"replica-{index}" for index in range(5))


class CrashError(Exception):
    pass


def reconcile_members(etcd, config, own_id=None, is_adopted=False):
    return membership.MemberReconciler().reconcile_members(etcd, config, [], own_id, is_adopted)


class EtcdMembership:
    """Holds the members in memory, and ends its caller after `remaining_change_count` changes."""

    def __init__(self, replica_count):
        replicas = tuple(assign_addresses(list("abcde")[:replica_count], 7400, 1))
        self.configs = {r.name: ReplicaConfig(r.name, "0.0.0.0", 1, replicas) for r in replicas}
        self.members = {
            index: MemberRecord(index, [reconciler.format_peer_url(replica)], replica.name)
            for index, replica in enumerate(replicas)
        }
        self.voter_counts, self.remaining_change_count = set(), -1
        self._new_ids = itertools.count(replica_count)
        self._values = {}

    def _record_change(self):
        self.voter_counts.add(sum(not member.is_learner for member in self.members.values()))
        self.remaining_change_count -= 1
        if self.remaining_change_count == 0:
            raise CrashError

    async def read_local(self, operation):
        value = self._values.get(operation["request_range"]["key"])
        return SimpleNamespace(get_value=lambda _: value)

    async def put_value(self, key, value):
        self._values[key] = value

    async def delete_key(self, key, timeout_seconds):
        self._values.pop(key, None)

    async def run_transaction(self, comparison, on_success, on_failure, timeout_seconds):
        is_equal = self._values.get(comparison["key"]) == comparison["value"]
        for operation in on_success if is_equal else on_failure:
            if "request_put" in operation:
                await self.put_value(**operation["request_put"])
            else:
                await self.delete_key(operation["request_delete_range"]["key"], timeout_seconds)

    async def list_members(self):
        return [replace(member) for member in self.members.values()]

    async def add_learner(self, peer_url):
        assert not any(m.is_learner or m.peer_urls == [peer_url] for m in self.members.values())
        member_id = next(self._new_ids)
        self.members[member_id] = MemberRecord(member_id, [peer_url], is_learner=True)
        self._record_change()
        return MemberIdentity(member_id, 1)

    async def promote_learner(self, member_id):
        self.members[member_id].is_learner = False
        self._record_change()

    async def remove_member(self, member_id):
        del self.members[member_id]
        self._record_change()

    async def set_peer_url(self, member_id, peer_url):
        assert not self.members[member_id].is_learner, "etcd would list this non-voter as a voter"
        self.members[member_id].peer_urls = [peer_url]
        self._record_change()

    async def rejoin_replica(self, name, change_count=-1):
        self.remaining_change_count = change_count
        with contextlib.suppress(CrashError):
            member_id, _ = await reconcile_members(self, self.configs[name])
            self.members[member_id].name = name
            await reconcile_members(self, self.configs[name], member_id)


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.sampled_from([3, 5]), st.lists(st.tuples(st.integers(0, 4), st.integers(1, 5)), max_size=8))
@example(5, [(4, 3), (3, 4), (4, 3)])
def test_crashes_at_any_steps_of_rejoins_keep_the_quorum_size(replica_count, crashes):
    etcd = EtcdMembership(replica_count)
    for index, change_count in crashes:
        asyncio.run(etcd.rejoin_replica(f"replica-{index % replica_count}", change_count))
    for name in etcd.configs:
        asyncio.run(etcd.rejoin_replica(name))
    assert etcd.voter_counts <= {replica_count - 1, replica_count}
    assert sorted(member.name for member in etcd.members.values()) == list(etcd.configs)


def test_leader_removes_a_retired_voter_once_its_successor_votes():
    etcd = EtcdMembership(5)
    asyncio.run(etcd.rejoin_replica(E, 2))
    asyncio.run(reconcile_members(etcd, etcd.configs[A], 0, is_adopted=True))
    assert list(etcd.members) == [0, 1, 2, 3, 4, 5]
    asyncio.run(etcd.promote_learner(5))
    asyncio.run(reconcile_members(etcd, etcd.configs[A], 0, is_adopted=True))
    assert list(etcd.members) == [0, 1, 2, 3, 5]


def test_rejoin_keeps_a_peer_for_which_a_copy_published_this_name():
    etcd = EtcdMembership(3)
    etcd.members[1].name = C
    expected_member = replace(etcd.members[1])
    asyncio.run(etcd.rejoin_replica(C))
    assert (list(etcd.members), etcd.members[1]) == ([0, 1, 3], expected_member)


def test_only_a_stalled_rejoin_loses_its_turn():
    etcd, clock = EtcdMembership(5), SimpleNamespace(now=0)
    asyncio.run(etcd.rejoin_replica(D, 2))
    member_reconciler = membership.MemberReconciler(lambda: clock.now)

    def add_identity(now, role):
        clock.now, report = now, ReplicaReport(D, Marker(), None, ArchiveStatus(1, b"", 0), role)
        return asyncio.run(member_reconciler.reconcile_members(etcd, etcd.configs[E], [report]))

    for now, role in ((0, EtcdRole.STOPPED), (100, EtcdRole.NON_VOTER), (109, EtcdRole.STOPPED)):
        with pytest.raises(FleetgradError, match="another replica is rejoining"):
            add_identity(now, role)
    member_id, _ = add_identity(111, EtcdRole.STOPPED)
    assert etcd.members[member_id].peer_urls == [reconciler.format_peer_url(etcd.configs[E].address)]


@pytest.mark.cluster
@pytest.mark.fault
def test_block_level_copy_of_a_peer_rejoins_without_starting_its_member(cluster):
    member_id = cluster.get_member_id(B)
    cluster.kill_replicas(B, C)
    cluster.wipe_disk(C)
    shutil.copytree(cluster.configs[B].data_path, cluster.configs[C].data_path)
    copy_config = replace(cluster.configs[C], name=B)
    MarkerStore(copy_config).save_marker(MarkerStore(cluster.configs[B]).load_marker())
    cluster.start_replicas(B, C)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) == member_id
    assert "action=resume" not in (cluster.layout.directory / C / "replica.log").read_text()


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("has_names", [True, False], ids=["current_markers", "markers_of_0.6.0"])
def test_swapped_volumes_lose_no_voter(cluster, tmp_path, has_names):
    def swap_volumes(keeps_markers=True):
        cluster.kill_replicas(B, C)
        for store in [] if keeps_markers else [MarkerStore(cluster.configs[name]) for name in (B, C)]:
            store.save_marker(store.load_marker(), is_own_member=False)
        detached_path = cluster.configs[B].data_path.rename(tmp_path / "detached")
        cluster.configs[C].data_path.rename(cluster.configs[B].data_path)
        detached_path.rename(cluster.configs[C].data_path)
        cluster.start_replicas(B, C)

    member_ids = [cluster.get_member_id(name) for name in cluster.names]
    swap_volumes(has_names)
    if not has_names:  # Their members start before they can be identified.
        cluster.assert_recovered()
        return
    for name, owner_name in ((B, C), (C, B)):
        assert (
            f"belongs to {owner_name}"
            in cluster.wait_for_report(name, lambda r: r.archive and r.detail).detail
        )
    swap_volumes()
    cluster.assert_recovered()
    assert [cluster.get_member_id(name) for name in cluster.names] == member_ids


@pytest.mark.cluster
@pytest.mark.fault
def test_new_machine_does_not_retire_the_old_one_while_the_quorum_needs_it(cluster, tmp_path):
    shutil.copytree(cluster.layout.directory, tmp_path / "moved", ignore=shutil.ignore_patterns("data"))
    move_replica(replace(cluster.layout, directory=tmp_path / "moved"), C, "127.0.0.2")
    cluster.stop_replicas(A, B)
    for name in (A, B):
        shutil.copy(tmp_path / "moved" / name / "replica.toml", cluster.config_paths[name])
    cluster.start_replicas(A, B)
    cluster.wait_until_ready()
    cluster.stop_replicas(B)
    cluster.commit_entries(1, [A])
    with contextlib.ExitStack() as stack:
        moved = stack.push(LocalCluster(tmp_path / "moved", storage_only=True))
        moved.start_replica(C)
        wait_until(lambda: (r := moved.fetch_reports().get(C)) and f"a quorum without {C}" in r.detail)
        cluster.commit_entries(1, [A])
        cluster.start_replica(B)
        moved.wait_until_ready()
        cluster.stop_replicas(B, C)
        cluster.commit_entries(1, [A])


@pytest.mark.cluster
@pytest.mark.fault
def test_disk_of_an_unfinished_rejoin_does_not_keep_suspect_disks_from_starting(
    cluster, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(
        "from fleetgrad.storage.etcd_client import EtcdClient, EtcdError\n"
        "async def lose_request(*_):\n"
        "    raise EtcdError('the promotion was lost')\n"
        "EtcdClient.promote_learner = lose_request\n"
    )
    cluster.kill_replicas(C)
    cluster.wipe_disk(C)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        cluster.start_replica(C)
    wait_until(lambda: "promotion was lost" in (cluster.layout.directory / C / "replica.log").read_text())
    cluster.kill_replicas(A, B, C)
    for name in (A, B):
        cluster.copy_disk(name)
        cluster.restore_disk(name)
    cluster.start_replicas(A, B, C)
    cluster.assert_recovered()


def test_rejoin_at_an_address_that_a_peer_has_left_keeps_that_peer():
    etcd = EtcdMembership(3)
    replicas = tuple(assign_addresses(["a", "d", "b"], 7400, 1))
    etcd.configs = {name: replace(config, replicas=replicas) for name, config in etcd.configs.items()}
    asyncio.run(etcd.rejoin_replica(C))
    urls = {member.id: member.peer_urls[0] for member in etcd.members.values()}
    assert urls == dict(zip([0, 1, 3], map(reconciler.format_peer_url, replicas), strict=True))


@pytest.mark.cluster
@pytest.mark.fault
def test_replicas_that_exchange_addresses_keep_their_members(cluster):
    member_ids = [cluster.get_member_id(name) for name in cluster.names]
    cluster.stop_replicas(A, B, C)
    first, second = (f"etcd_peer_port = {cluster.configs[name].address.etcd_peer_port}" for name in (B, C))
    for path in cluster.config_paths.values():
        path.write_text(second.join(part.replace(second, first) for part in path.read_text().split(first)))
    cluster.start_replicas(A, B, C)
    cluster.assert_recovered()
    assert [cluster.get_member_id(name) for name in cluster.names] == member_ids


def test_reinstated_member_removes_the_non_voter_of_its_abandoned_rejoin():
    etcd = EtcdMembership(3)
    expected_members = asyncio.run(etcd.list_members())
    asyncio.run(etcd.rejoin_replica(C, 2))
    asyncio.run(reconcile_members(etcd, etcd.configs[C], 2))
    assert list(etcd.members.values()) == expected_members


@pytest.mark.cluster
@pytest.mark.fault
def test_abandoned_rejoin_leaves_no_additional_member(cluster):
    cluster.stop_replicas(C)
    cluster.commit_entries(1, [A])

    def add_identity():
        with contextlib.suppress(EtcdError):
            return cluster.call_log(A, lambda log: reconcile_members(log.etcd, cluster.configs[C]))

    wait_until(add_identity)
    cluster.start_replica(C)
    cluster.assert_recovered()
    assert sorted(member.name for member in cluster.list_members(A)) == cluster.names


@pytest.mark.cluster
@pytest.mark.fault
def test_supervisor_retransmits_no_request_to_etcd_after_its_timeout(cluster):
    etcd_ports = {config.address.etcd_client_port for config in cluster.configs.values()}

    def read_timeouts_ms():
        timeouts_ms = set()
        for connection in tcp_reset._iterate_connections(cluster.list_processes(A)["supervisor"].pid):
            with contextlib.suppress(OSError):  # It is not connected.
                if connection.getpeername()[1] in etcd_ports:
                    timeouts_ms.add(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT))
        return timeouts_ms

    assert wait_until(read_timeouts_ms) == {2000}
