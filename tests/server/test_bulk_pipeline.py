"""Two admin processes pipeline enrolments into an etcd that delays, reorders, repeats and loses requests."""

import asyncio
import contextlib
import itertools
import os
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    OperatorPause,
    Revocation,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.state import create_entry
from fleetgrad.errors import InputError
from fleetgrad.server import admin_client
from fleetgrad.server.admin import api, service
from fleetgrad.server.admin.changes import bulk_pacing
from fleetgrad.server.admin.changes.bulk_pacing import BulkWritePacer
from fleetgrad.server.admin.changes.key_history import KeyHistory
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.client import enrolment
from fleetgrad.server.admin.client import pipeline as client_pipeline
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.commit_log import ChainLink, CommitLog, NoQuorumError
from tests.cluster.harness import wait_until
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_stop_isolation import AdminProcess


class MemoryEtcd:
    def __init__(self, seed=0, fault_probability=0.0):
        self.values, self.rng, self.fault_probability = {}, random.Random(seed), fault_probability

    def _apply_transaction(self, comparisons, on_success, on_failure):
        succeeded, results = all(self.values.get(c["key"]) == c.get("value") for c in comparisons), []
        for operation in on_success if succeeded else on_failure:
            if put := operation.get("request_put"):
                self.values[put["key"]] = put["value"]
            results.append(None if put else self.values.get(operation["request_range"]["key"]))
        return SimpleNamespace(succeeded=succeeded, get_value=results.__getitem__)

    async def run_transaction(self, comparison, on_success, on_failure, timeout_seconds, *comparisons):
        transaction, rng = ([comparison, *comparisons], on_success, on_failure), self.rng
        await asyncio.sleep(0.05 * (rng.random() < self.fault_probability))
        response = (
            self._apply_transaction(*transaction) if rng.random() >= self.fault_probability / 4 else None
        )
        if rng.random() < self.fault_probability:
            asyncio.get_running_loop().call_later(rng.uniform(0, 0.1), self._apply_transaction, *transaction)
        await asyncio.sleep(0.02)
        if response is None or rng.random() < self.fault_probability / 4:
            raise NoQuorumError("no response")
        return response

    async def read_local(self, operation, timeout_seconds=0):
        return self._apply_transaction([], [operation], [])

    read_confirmed = read_local

    def get_entry(self, index):
        value = self.values.get(b"/fleetgrad/v1/entries/%020d" % index)
        return value and value[4:]


class PipelineCluster:
    """The replicas share an archive, which follows the log with a delay."""

    def __init__(self, cluster, loop):
        self.cluster, self.loop, self.etcd = cluster, loop, MemoryEtcd()
        self.logs, self.first_index = [CommitLog(self.etcd) for _ in range(2)], cluster.archive.head_index + 1
        self.run_coroutine(self.logs[0].initialize(cluster.archive.head_index))
        self.replicas = [AdminProcess(cluster, loop, log) for log in self.logs]
        self.follower = asyncio.run_coroutine_threadsafe(self._follow_log(), loop)
        cluster.intercept = self._send_request

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(60)

    async def _follow_log(self):
        while True:
            entry = self.etcd.get_entry(self.cluster.archive.head_index + 1)
            await asyncio.sleep(0.005)
            self.cluster.archive.append_entries([entry] if entry else [])  # it verifies the hash chain

    def _send_request(self, request, answer):
        """A client's failover can leave a request running on the first replica."""
        replica_index = int(isinstance(request, api.SetPause))
        if isinstance(request, api.EnrolDevices) and self.etcd.fault_probability:
            replica_index = request.write_id.commit_id[0] % 2
            if self.etcd.rng.random() < self.etcd.fault_probability / 2:
                self.replicas[1 - replica_index].start_request(request)
        for attempt_index in range(50):
            if self.follower.done():
                self.follower.result()
            with contextlib.suppress(api.UnavailableError):
                return self.replicas[(replica_index + attempt_index) % 2]._intercept(request, answer)
        raise AssertionError(f"no replica served {request}")

    def list_entries(self):
        entries = map(self.etcd.get_entry, itertools.count(self.first_index))
        return list(map(decode_entry, itertools.takewhile(bool, entries)))

    def create_client(self):
        return AdminClient(self.cluster.operators[0], confirms_writes=False)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    return ArchiveCluster(tmp_path, monkeypatch)


@pytest.fixture
def pipeline(cluster, monkeypatch):
    monkeypatch.setattr(service, "ROUND_PRIORITY_SECONDS", 1e-9)
    monkeypatch.setattr(service, "BRIEF_PRIORITY_SECONDS", 0)
    monkeypatch.setattr(service, "WRITE_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(bulk_pacing, "YIELD_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(enrolment, "MIN_PIPELINED_DEVICE_COUNT", 0)
    monkeypatch.setattr(enrolment, "_MIN_OWN_ENTRY_COUNT", 1)
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 1)
    loop = asyncio.new_event_loop()
    (thread := threading.Thread(target=loop.run_forever)).start()
    yield PipelineCluster(cluster, loop)

    async def cancel_tasks():
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    asyncio.run_coroutine_threadsafe(cancel_tasks(), loop).result(60)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def create_devices(count, prefix="d"):
    return [Device(f"{prefix}{index}", os.urandom(32), {"site": "north"}) for index in range(count)]


def count_enrolments(entries, field):
    bodies = (entry.body for entry in entries if isinstance(entry.body, Enrolment))
    return Counter(getattr(device, field) for body in bodies for device in body.devices)


def test_appends_overlap_and_each_device_is_enrolled_once(pipeline):
    devices, log = create_devices(40), pipeline.logs[0]
    append = log.append

    async def wait_for_successor(index, entry, **options):
        result = await append(index, entry, **options)
        while pipeline.etcd.get_entry(index + 1) is None and index == pipeline.first_index + 20:
            await asyncio.sleep(0.005)
        return result

    log.append = wait_for_successor
    assert pipeline.create_client().enrol_devices(devices) == 40
    assert count_enrolments(pipeline.list_entries(), "name") == Counter(d.name for d in devices)


@pytest.mark.parametrize("refused_index", [0, 1, 7])
def test_refused_file_commits_nothing_wherever_its_bad_row_is(pipeline, refused_index):
    """writes-1 (0.8.0)."""
    client, devices, [holder] = pipeline.create_client(), create_devices(8), create_devices(1, "holder")
    client.enrol_devices([holder])
    devices[refused_index] = Device("clone", holder.public_key)
    with pytest.raises(InputError, match="also the key"):
        client.enrol_devices(devices)
    assert count_enrolments(pipeline.list_entries(), "name") == {holder.name: 1}


@pytest.mark.parametrize("seed", range(6))
def test_no_name_or_key_is_enrolled_twice_by_concurrent_commands_and_failovers(pipeline, seed):
    rng, devices = random.Random(seed), create_devices(30)
    pipeline.etcd.rng, pipeline.etcd.fault_probability = rng, 0.15
    rivals = [*create_devices(20, "e"), Device(devices[25].name, os.urandom(32))]
    rivals[15] = Device("clone", devices[15].public_key)
    commands = [devices, rng.sample(devices, 30), rivals if seed % 2 else rivals[:15]]

    def enrol_devices(devices):
        try:
            return client.enrol_devices(devices, read_index=pipeline.first_index - 1)
        except InputError as error:
            assert seed % 2 and ("also the key" in str(error) or "changed concurrently" in str(error))
            return None

    client = pipeline.create_client()
    with ThreadPoolExecutor() as executor:
        counts = list(executor.map(enrol_devices, commands))
    pipeline.etcd.fault_probability = 0
    client.pause_training("its plan waits for the archive")
    entries = pipeline.list_entries()
    assert len({entry.commit_id for entry in entries}) == len(entries)
    assert set(count_enrolments(entries, "name").values()) == {1}
    assert set(count_enrolments(entries, "public_key").values()) == {1}
    assert None in counts if seed % 2 else sum(counts) == 45
    for devices in (devices for devices, count in zip(commands, counts, strict=True) if count is not None):
        records = client.find_devices([device.name for device in devices], includes_reports=False)
        assert {n: r.public_key for n, r in records.items()} == {d.name: d.public_key.hex() for d in devices}


@pytest.mark.parametrize("command", ["enrol", "revoke"])
def test_bulk_write_yields_to_a_stop_that_is_too_slow_to_win(pipeline, monkeypatch, command):
    """Each append of the stop arrives only after the bulk write has taken its index, or has paused."""
    monkeypatch.setattr(bulk_pacing, "YIELD_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 1)
    monkeypatch.setattr(api, "MAX_REVOCATION_PAGE_SIZE", 1)
    devices, client, has_paused = create_devices(60), pipeline.create_client(), threading.Event()
    pacer, stop_log, append = pipeline.replicas[0].service._pacer, pipeline.logs[1], pipeline.logs[1].append
    yield_index, has_stop = pacer.yield_index, threading.Event()
    monkeypatch.setattr(pacer, "yield_index", lambda index: has_paused.set() or yield_index(index))
    if command == "revoke":
        data = create_entry(pipeline.cluster.archive.state, Enrolment(devices), 0)
        pipeline.run_coroutine(pipeline.logs[0].append(pipeline.first_index, data))

    async def append_late(index, entry):
        has_stop.set()
        while not (has_paused.is_set() or bulk_write.done() or pipeline.etcd.get_entry(index)):
            await asyncio.sleep(0.005)
        return await append(index, entry)

    def hold_later_requests(request, answer):
        if isinstance(request, api.WriteRequest) and not isinstance(request, api.SetPause):
            assert len(pipeline.list_entries()) < 5 or has_stop.wait(60)
        return pipeline._send_request(request, answer)

    stop_log.append, pipeline.cluster.intercept = append_late, hold_later_requests
    with ThreadPoolExecutor() as executor:
        if command == "enrol":
            bulk_write = executor.submit(client.enrol_devices, devices)
        else:
            bulk_write = executor.submit(client.revoke_labelled_devices, {"site": "north"})
        wait_until(lambda: len(pipeline.list_entries()) >= 5 or bulk_write.done(), 60)
        client.pause_training("stop")
        bulk_write.result()
    body_types = [type(entry.body) for entry in pipeline.list_entries()]
    assert body_types.count(Enrolment if command == "enrol" else Revocation) == 60
    assert body_types.index(OperatorPause) < 45


def test_linked_append_needs_exactly_its_parent():
    async def run_appends():
        log = CommitLog(etcd := MemoryEtcd())
        await log.initialize(1)
        assert not await log.append(3, b"child", link=ChainLink(hash_entry(b"child"), hash_entry(b"parent")))
        assert await log.append(2, b"other", link=ChainLink(hash_entry(b"other"), None))
        assert not await log.append(3, b"child", link=ChainLink(hash_entry(b"child"), hash_entry(b"parent")))
        assert await log.read_lost_index() == 0 and not await log.append(2, b"parent")
        assert await log.append(3, b"next", link=ChainLink(hash_entry(b"next"), hash_entry(b"other")))
        assert (await log.read_lost_index(), await log.read_head(), etcd.get_entry(3)) == (2, 3, b"next")

    asyncio.run(run_appends())


@pytest.mark.parametrize("seed", range(4))
def test_moved_plan_has_the_entry_of_a_new_plan(cluster, seed):
    rng, archive, history, outcomes = random.Random(seed), cluster.archive, KeyHistory(), Counter()
    keys, names = [rng.randbytes(32) for _ in range(60)], [f"d{i}" for i in range(12)]
    names += [f"simulated-{i}" for i in range(6)]

    def create_plan(request):
        try:
            return plan_write(archive, request, None, history)
        except InputError:
            return None

    for _ in range(60):
        requests = [
            api.EnrolDevices(
                api.WriteId(rng.randbytes(16), archive.head_index),
                [Device(rng.choice(names), rng.choice(keys), {"site": rng.choice("ab")})],
                reuses_keys=rng.random() < 0.7,
            )
            for _ in range(4)
        ]
        for request, plan in [(request, create_plan(request)) for request in requests]:
            if rng.random() < 0.1:
                rng.choice(
                    [cluster.commit_version, lambda: cluster.append_body(Revocation([rng.randrange(20)]))]
                )()
            entry = plan and history.chain.create_entry(archive, archive.state, plan.enrolment, 0.0)
            outcomes[plan and (bool(entry), plan.result.head_index <= archive.head_index)] += 1
            if entry:
                assert decode_entry(entry.data).body == create_plan(request).body
                archive.append_entries([entry.data])
    assert outcomes[True, True] and outcomes[False, True]


def test_writer_waits_for_a_slow_archive_but_not_for_a_stalled_or_rejoining_one(monkeypatch):
    heads = {"local": 100, "slow": 90, "rejoining": 5, "unreachable": None}

    async def fetch_status(name):
        return heads[name] and SimpleNamespace(head_index=heads[name])

    async def is_waiting(pacer, poll_count=20):
        polls = itertools.count()
        await pacer.wait_for_archives(100, is_obsolete=lambda: next(polls) >= poll_count)
        return next(polls) > poll_count

    async def run_waits():
        peers = [SimpleNamespace(url=n, fetch_status=lambda n=n: fetch_status(n)) for n in list(heads)[1:]]
        pacer = BulkWritePacer(None, lambda: heads["local"], lambda: peers)
        pacer.record_append(100)
        monkeypatch.setattr(bulk_pacing, "PEER_TIMEOUT_SECONDS", 600)
        await is_waiting(pacer)
        await asyncio.sleep(0)
        assert await is_waiting(pacer)
        monkeypatch.setattr(bulk_pacing, "PEER_TIMEOUT_SECONDS", 0)
        assert not await is_waiting(pacer)
        monkeypatch.setattr(bulk_pacing, "PEER_TIMEOUT_SECONDS", 600)
        assert not await is_waiting(pacer)
        heads["local"] = 91
        assert await is_waiting(pacer)

    asyncio.run(run_waits())


@pytest.mark.parametrize(("max_call_seconds", "expected_count"), [(600, 6), (0, 2)])
def test_slow_calls_lower_the_concurrency(monkeypatch, max_call_seconds, expected_count):
    monkeypatch.setattr(client_pipeline, "MAX_CALL_SECONDS", max_call_seconds)
    results, pending_counts = [], []
    items = (pending_counts.append(index + 1 - len(results)) or index for index in range(40))
    for result in client_pipeline.map_concurrently(str, items, 6):
        results.append(result)
    assert (results, max(pending_counts)) == (list(map(str, range(40))), expected_count)


def test_enrolment_that_has_a_contender_leaves_an_overdue_round_its_full_priority(pipeline, monkeypatch):
    """observed-3. The contender may be another enrolment, which takes the index that this one yields."""
    admin, clock = pipeline.replicas[0].service, [service.BRIEF_PRIORITY_SECONDS + 1]

    async def advance_clock(seconds):
        clock[0] += 1

    monkeypatch.setattr(service, "ROUND_PRIORITY_SECONDS", 3)
    monkeypatch.setattr(service, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(service, "asyncio", SimpleNamespace(sleep=advance_clock))
    admin._follower.clock.close_time = 0
    for has_contender, expected_time in ((False, 1), (True, 3)):
        admin._pacer.has_contender = lambda _, result=has_contender: asyncio.sleep(0, result)
        pipeline.run_coroutine(
            admin._wait_for_enrolment_turn(api.EnrolDevices(api.WriteId(bytes(16), 1), []))
        )
        assert clock == [expected_time]
