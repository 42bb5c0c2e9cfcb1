"""The commit log, the election and the supervisor, on one running cluster per test process."""

import asyncio
import contextlib
import ctypes
import signal
import subprocess
import sys
import time

import aiohttp
import psutil
import pytest

from fleetgrad.config.replica import load_administrator_config
from fleetgrad.deployment.launcher import wait_for_exit
from fleetgrad.errors import InputError
from fleetgrad.server.connections import create_session, open_commit_log
from fleetgrad.server.learner.election import LearnerElection
from fleetgrad.storage.commit_log import MAX_ENTRY_BYTES, ChainLink, EtcdError, NoQuorumError, TrimmedError
from fleetgrad.storage.etcd_wal import WalReader
from tests.cluster.harness import TIMEOUT_SECONDS, StorageCluster, wait_until

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("log") / "cluster") as running_cluster:
        yield running_cluster


def test_exactly_one_of_concurrent_appends_wins(cluster):
    index = len(cluster.committed) + 1
    entries = {name: cluster.create_next_entry() for name in cluster.names}

    async def append(name):
        async with open_commit_log(cluster.configs[name]) as log:
            return await log.append(index, entries[name], TIMEOUT_SECONDS)

    async def append_all():
        return await asyncio.gather(*map(append, cluster.names))

    results = asyncio.run(append_all())
    assert sorted(results) == [False, False, True]
    assert asyncio.run(append_all()) == results
    cluster.record_commit(entries[cluster.names[results.index(True)]])
    cluster.assert_recovered()


def test_append_refuses_a_gap_and_an_oversized_entry(cluster):
    name, index = cluster.names[0], len(cluster.committed) + 1
    assert not cluster.call_log(name, lambda log: log.append(index + 1, b"entry", TIMEOUT_SECONDS))
    with pytest.raises(InputError, match=f"the limit is {MAX_ENTRY_BYTES}"):
        cluster.call_log(name, lambda log: log.append(index, bytes(MAX_ENTRY_BYTES + 1)))
    assert cluster.call_log(name, lambda log: log.confirm_head(TIMEOUT_SECONDS)) == index - 1


def test_linked_append_needs_its_parent_and_a_lost_append_is_recorded(cluster):
    name, index = cluster.names[0], len(cluster.committed) + 1

    def append_entry(index, entry, link=None):
        return cluster.call_log(name, lambda log: log.append(index, entry, TIMEOUT_SECONDS, link))

    parent = cluster.create_next_entry()
    assert append_entry(index, parent, ChainLink(b"parent", None))
    cluster.record_commit(parent)
    assert not append_entry(index, b"loser")
    assert not append_entry(index + 1, b"orphan", ChainLink(b"orphan", b"loser"))
    assert cluster.call_log(name, lambda log: log.read_lost_index()) == index
    child = cluster.create_next_entry()
    assert append_entry(index + 1, child, ChainLink(b"child", b"parent"))
    cluster.record_commit(child)
    cluster.assert_recovered()


def test_largest_entry_is_committed(cluster):
    entry = cluster.create_next_entry(MAX_ENTRY_BYTES - 100)
    index = len(cluster.committed) + 1
    assert cluster.call_log(cluster.names[0], lambda log: log.append(index, entry, TIMEOUT_SECONDS))
    cluster.record_commit(entry)
    cluster.assert_recovered()


def test_ambiguous_append_is_resolved_by_repeating_it(cluster):
    name = cluster.find_etcd_leader()
    others = [other for other in cluster.names if other != name]
    entry, index = cluster.create_next_entry(), len(cluster.committed) + 1
    for other in others:
        cluster.signal_replica(other, signal.SIGSTOP)
    try:
        with pytest.raises(NoQuorumError):
            cluster.call_log(name, lambda log: log.append(index, entry, 0.5))
        with pytest.raises(NoQuorumError):
            cluster.call_log(name, lambda log: log.confirm_head())
    finally:
        for other in others:
            cluster.signal_replica(other, signal.SIGCONT)
    assert cluster.call_log(others[0], lambda log: log.append(index, entry, TIMEOUT_SECONDS))
    cluster.record_commit(entry)
    cluster.assert_recovered()


def test_confirmation_goes_through_raft_and_stores_nothing(cluster):
    cluster.wait_for_trim()  # trimming the earlier tests' entries is a write, and would raise the revision
    name = cluster.find_etcd_leader()
    wal = WalReader(cluster.configs[name].etcd_path)

    async def confirm_repeatedly(log):
        await log.confirm_head(TIMEOUT_SECONDS)
        revision = (await log.etcd.get_status()).header.revision
        _, last_index = wal.read_position().last_entry
        assert {await log.confirm_head(TIMEOUT_SECONDS) for _ in range(20)} == {len(cluster.committed)}
        assert (await log.etcd.get_status()).header.revision == revision
        assert wal.read_position().last_entry[1] >= last_index + 20

    cluster.call_log(name, confirm_repeatedly)


def test_log_is_trimmed_only_after_a_majority_of_archives_have_synced(cluster):
    cluster.commit_entries(20)
    cluster.wait_for_trim()
    leader = cluster.find_etcd_leader()
    others = [name for name in cluster.names if name != leader]
    first_index = len(cluster.committed) + 1
    for name in others:
        cluster.signal_process(name, "archiver", signal.SIGSTOP)
    cluster.commit_entries(20)

    async def read_after_maintenance(log):
        await asyncio.sleep(4.5)  # one maintenance interval, and the timeout for the paused archivers
        return await log.read_entries(first_index, 100)

    assert cluster.call_log(leader, read_after_maintenance) == cluster.committed[-20:]
    for name in others:
        cluster.signal_process(name, "archiver", signal.SIGCONT)
    cluster.wait_for_trim()
    with pytest.raises(TrimmedError):
        cluster.call_log(leader, lambda log: log.read_entries(first_index, 1))
    with pytest.raises(TrimmedError):
        cluster.call_log(leader, lambda log: log.append(first_index, b"entry", TIMEOUT_SECONDS))


@pytest.mark.fault
def test_etcd_shrinks_and_clears_its_quota_alarm_after_a_backlog(cluster):
    for name in cluster.names[1:]:
        cluster.signal_process(name, "archiver", signal.SIGSTOP)
    cluster.commit_entries(120, size=500_000)
    cluster.wait_for_report("replica-0", lambda report: report.etcd_database_bytes > 60e6)
    alarm = {"action": "ACTIVATE", "memberID": str(cluster.get_member_id("replica-0")), "alarm": "NOSPACE"}
    cluster.call_log("replica-0", lambda log: log.etcd.call("maintenance/alarm", alarm, dict))
    cluster.kill_replicas(*cluster.names)
    cluster.start_replicas(*cluster.names)
    for name in cluster.names:  # up to 32 MiB beyond 8 entries of 1 MiB are not defragmented
        cluster.wait_for_report(name, lambda report: 0 < report.etcd_database_bytes <= 40 << 20)
    cluster.assert_recovered()


def test_compaction_can_be_retried(cluster):
    cluster.commit_entries(1)
    revision = cluster.call_log("replica-0", lambda log: log.etcd.get_status()).header.revision
    for _ in range(2):
        cluster.call_log("replica-0", lambda log: log.etcd.compact_history(revision))
    with pytest.raises(EtcdError, match="future revision"):
        cluster.call_log("replica-0", lambda log: log.etcd.compact_history(revision + 10**6))


@pytest.mark.parametrize("process_name", ["etcd", "archiver"])
def test_leadership_moves_away_from_a_replica_that_cannot_commit(cluster, process_name):
    with contextlib.ExitStack() as stack:
        elections = {name: stack.enter_context(LearnerElection(c)) for name, c in cluster.configs.items()}

        def list_leaders():
            return [name for name, election in elections.items() if election.is_leader]

        leader = wait_until(list_leaders)[0]
        cluster.signal_process(leader, process_name, signal.SIGSTOP)
        try:
            wait_until(lambda: len(leaders := list_leaders()) == 1 and leaders != [leader])
        finally:
            cluster.signal_process(leader, process_name, signal.SIGCONT)
    cluster.assert_recovered()


def test_candidate_suspects_a_stopped_leader_until_it_takes_over(cluster):
    first, second, _ = cluster.configs.values()
    with contextlib.ExitStack() as stack:
        with LearnerElection(first) as leader:
            wait_until(lambda: leader.is_leader)
            candidate = stack.enter_context(LearnerElection(second))
            wait_until(lambda: candidate.leader_name == first.name)
        expected_urls = [first.address.format_url(port) for port in first.address.gateway_ports]
        assert wait_until(lambda: candidate.list_suspected_gateway_urls(None)) == expected_urls
        wait_until(lambda: candidate.is_leader and not candidate.is_leader_suspected)


def test_administrator_cannot_reach_internal_ports(cluster):
    config = cluster.configs[cluster.names[0]]
    address = config.address

    async def fetch_statuses(credentials):
        statuses = []
        async with create_session(credentials) as session:
            for port in (address.etcd_client_port, address.etcd_peer_port, address.supervisor_port):
                with contextlib.suppress(aiohttp.ClientError):
                    async with session.get(address.format_url(port) + "/version") as response:
                        statuses.append(response.status)
        return statuses

    assert asyncio.run(fetch_statuses(config)) == [200, 200, 404]
    assert asyncio.run(fetch_statuses(load_administrator_config(cluster.layout.directory))) == []


def test_second_supervisor_is_refused(cluster):
    command = [sys.executable, "-m", "fleetgrad", "replica", "--config", cluster.config_paths["replica-0"]]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1
    assert "is in use by another replica" in result.stderr


def test_killed_children_restart_and_die_with_their_supervisor(cluster):
    name = cluster.names[1]
    member_id = cluster.get_member_id(name)
    for process_name in ("etcd", "archiver"):
        cluster.signal_process(name, process_name, signal.SIGKILL)
    cluster.wait_for_report(name, lambda report: all(p.start_count > 1 for p in report.processes.values()))
    cluster.assert_recovered()
    assert cluster.get_member_id(name) == member_id

    children = psutil.Process(cluster.list_processes(name)["supervisor"].pid).children()
    assert len(children) == 2
    cluster.signal_process(name, "supervisor", signal.SIGKILL)
    assert wait_for_exit(children, TIMEOUT_SECONDS) == []
    cluster.start_replica(name)
    cluster.assert_recovered()


def test_space_alarm_is_cleared_by_a_leader_whose_predecessor_compacted(cluster):
    leader = cluster.find_etcd_leader()
    successor = next(name for name in cluster.names if name != leader)
    member_id = cluster.get_member_id(successor)
    cluster.wait_for_trim()

    async def compact_and_raise_alarm(log):
        await log.etcd.compact_history((await log.etcd.get_status()).header.revision)
        await log.etcd.transfer_leadership(member_id)
        alarm = {"action": "ACTIVATE", "memberID": str(member_id), "alarm": "NOSPACE"}
        await log.etcd.call("maintenance/alarm", alarm, dict)

    cluster.call_log(leader, compact_and_raise_alarm)
    cluster.commit_entries(1)


def stall_interpreter(seconds):
    """Sleep without releasing the GIL. To other threads this is a process that gets no CPU time."""
    ctypes.PyDLL(None).usleep(int(seconds * 1e6))


def test_election_ends_when_its_stop_coincides_with_a_request_timeout(cluster):
    name = cluster.names[0]
    election = LearnerElection(cluster.configs[name]).__enter__()
    wait_until(lambda: election.is_leader)  # It now holds an open connection to the archiver.
    cluster.signal_process(name, "archiver", signal.SIGSTOP)
    try:
        time.sleep(0.7)  # The next poll starts within 0.5 s, and times out 1 s later.
        election._stop_requested.set()
        stall_interpreter(1.5)
        election._thread.join(TIMEOUT_SECONDS / 3)
        assert not election._thread.is_alive()
    finally:
        cluster.signal_process(name, "archiver", signal.SIGCONT)


def test_leadership_moves_away_from_a_learner_that_cannot_read_new_entries(cluster):
    first, second, _ = cluster.configs.values()
    head_index = len(cluster.committed)
    with LearnerElection(first, has_entry=lambda index: index <= head_index) as leader:
        wait_until(lambda: leader.is_leader)
        cluster.commit_entries(1)
        with LearnerElection(second) as candidate:
            wait_until(lambda: candidate.is_leader and not leader.is_leader)
