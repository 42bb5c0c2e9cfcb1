"""A pause of any length between two membership requests neither changes the quorum nor blocks a rejoin."""

import asyncio
import contextlib
import random
import signal
import types

import psutil
import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.etcd_client import EtcdError
from tests.cluster.harness import wait_until
from tests.cluster.test_membership import A, B, C, CrashError, D, E, EtcdMembership, reconcile_members

PAUSE_HOOK = """
import os, signal
from fleetgrad.storage.etcd_client import EtcdClient
original_method = EtcdClient.{method_name}
async def pause_before_request(*arguments):
    EtcdClient.{method_name} = original_method
    os.kill(os.getpid(), signal.SIGSTOP)
    return await original_method(*arguments)
if "FLEETGRAD_PROCESS" not in os.environ:
    EtcdClient.{method_name} = pause_before_request
"""


class SuspendingClient:
    """Suspends its caller at each request, and yields the request to the scheduler."""

    url = "memory"

    def __getattr__(self, method_name):
        @types.coroutine
        def send_request(*arguments):
            return (yield method_name, arguments)

        return send_request


def apply_request(etcd, method_name, arguments):
    """Return the response, or an EtcdError if etcd would refuse the request."""
    members = etcd.members.values()
    is_url_used = any(m.peer_urls[0] in arguments and m.id not in arguments for m in members)
    if is_url_used or (method_name == "add_learner" and any(member.is_learner for member in members)):
        return EtcdError(method_name)
    try:
        getattr(etcd, method_name)(*arguments).send(None)
    except KeyError:
        return EtcdError("member not found")
    except StopIteration as result:
        return result.value


class SupervisorModel:
    """Rejoins one replica, one request for each call of `run_step`."""

    def __init__(self, etcd, name):
        self.name, self.confirmed_id, self._etcd = name, None, etcd
        self._coroutine = self._rejoin_replica(SuspendingClient(), etcd.configs[name])
        self.request = self._coroutine.send(None)

    async def _rejoin_replica(self, client, config):
        while True:
            with contextlib.suppress(FleetgradError):
                member_id, _ = await reconcile_members(client, config)
                self._etcd.members[member_id].name = config.name
                await reconcile_members(client, config, member_id)
                return member_id

    def run_step(self):
        if self.confirmed_id is None:
            response = apply_request(self._etcd, *self.request)
            resume = self._coroutine.throw if isinstance(response, EtcdError) else self._coroutine.send
            try:
                self.request = resume(response)
            except StopIteration as result:
                self.confirmed_id = result.value


@pytest.mark.parametrize("replica_count", [3, 5])
def test_interleaved_rejoins_keep_the_quorum_size_and_every_confirmed_voter(replica_count):
    for seed in range(150):
        generator, etcd = random.Random(seed), EtcdMembership(replica_count)
        supervisors = {name: SupervisorModel(etcd, name) for name in (A, B, C)}
        delayed_requests = []
        for _ in range(80):
            supervisor = supervisors[generator.choice([A, B, C])]
            if generator.random() < 0.15:  # It is killed and loses its disk, but its request still arrives.
                delayed_requests.append(supervisor.request)
                supervisors[supervisor.name] = SupervisorModel(etcd, supervisor.name)
            elif delayed_requests and generator.random() < 0.15:
                apply_request(etcd, *delayed_requests.pop(generator.randrange(len(delayed_requests))))
            else:
                for _ in range(generator.choice([1, 2, 3, 5, 8, 13, 21])):
                    supervisor.run_step()
            assert {s.confirmed_id for s in supervisors.values()} <= {None, *etcd.members}, f"{seed=}"
        for supervisor in supervisors.values():
            for _ in range(100):
                supervisor.run_step()
        assert {s.confirmed_id for s in supervisors.values()} <= set(etcd.members), f"{seed=}"
        assert etcd.voter_counts <= {replica_count - 1, replica_count}, f"{seed=}"


def test_eviction_by_a_paused_supervisor_removes_no_voter():
    etcd = EtcdMembership(5)
    asyncio.run(etcd.rejoin_replica(D, 3))

    async def remove_after_pause(member_id):
        del etcd.remove_member
        await etcd.promote_learner(member_id)
        await etcd.rejoin_replica(C, 3)
        etcd.remaining_change_count = 1
        if member_id not in etcd.members:
            raise CrashError  # etcd refuses the request, and the supervisor ends as it does after a removal
        await etcd.remove_member(member_id)

    etcd.remove_member = remove_after_pause
    asyncio.run(etcd.rejoin_replica(E))
    assert min(etcd.voter_counts) == 4


def start_until_request(cluster, name, method_name):
    """Start a replica, and return its supervisor once it is paused before its first `method_name`."""
    hook_directory = cluster.layout.directory.parent / f"hook-{name}"
    hook_directory.mkdir()
    (hook_directory / "sitecustomize.py").write_text(PAUSE_HOOK.format(method_name=method_name))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(hook_directory), prepend=":")
        cluster.start_replica(name)
    supervisor = cluster.list_processes(name)["supervisor"]
    wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
    return supervisor


def count_voters(cluster):
    return sum(not member.is_learner for member in cluster.list_members(A))


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("method_name", ["put_value", "run_transaction", "remove_member"])
def test_replica_that_rejoins_during_a_paused_eviction_keeps_its_member(five_replicas, method_name):
    cluster = five_replicas
    cluster.kill_replicas(D, E)
    for name in (D, E):
        cluster.wipe_disk(name)
    cluster.commit_entries(3, [A])
    rejoining_supervisor = start_until_request(cluster, D, "promote_learner")
    evicting_supervisor = start_until_request(cluster, E, method_name)
    assert count_voters(cluster) in (4, 5)  # with three, two of the five replicas could commit
    rejoining_supervisor.resume()
    cluster.wait_until_ready([D])
    assert count_voters(cluster) in (4, 5)
    member_id = cluster.get_member_id(D)
    evicting_supervisor.resume()
    cluster.assert_recovered()
    assert cluster.get_member_id(D) == member_id


@pytest.mark.cluster
@pytest.mark.fault
def test_rejoin_completes_after_etcd_exceeded_its_quota(cluster):
    cluster.kill_replicas(C)
    cluster.wipe_disk(C)
    cluster.signal_process(B, "archiver", signal.SIGSTOP)
    cluster.commit_entries(20, [A])
    alarm = {"action": "ACTIVATE", "memberID": str(cluster.get_member_id(A)), "alarm": "NOSPACE"}
    cluster.call_log(A, lambda log: log.etcd.call("maintenance/alarm", alarm, dict))
    cluster.start_replica(C)
    cluster.wait_until_ready([C])
    cluster.signal_process(B, "archiver", signal.SIGCONT)
    cluster.assert_recovered()
