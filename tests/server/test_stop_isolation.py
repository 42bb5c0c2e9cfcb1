"""A stop needs only the committed head and a quorum, and a read ends with its client or at its deadline."""

import asyncio
import concurrent.futures
import contextlib
import os
import threading
import time
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.coordinator.entries import Device, Enrolment, Quarantine, Revocation
from fleetgrad.coordinator.operators import BUILT_IN_NAME
from fleetgrad.coordinator.rollout import find_share
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api, service
from fleetgrad.server.admin.access import CALLER, Caller
from fleetgrad.server.admin.changes import writes
from fleetgrad.server.admin.changes.release_record import ReleaseRecord
from fleetgrad.server.admin.queries.reader import ArchiveReader, create_admin_readers
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_history import RepositoryHistory
from fleetgrad.storage.snapshot import Partition, PrunedHistoryError
from tests.cluster.harness import wait_until
from tests.server.operator_harness import ArchiveCluster

TIMEOUT_SECONDS = 60
ENDLESS_STATEMENT = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"


class AdminProcess:
    """The real service, readers and device table, on an event loop in a thread. The log is the archive."""

    def __init__(self, cluster, loop, log=None):
        config = load_replica_config(ClusterLayout(cluster.directory).get_replica_config_path("replica-0"))
        self.cluster, self.loop, self.before_append = cluster, loop, lambda: None
        config.archive_path.parent.mkdir(parents=True, exist_ok=True)
        if not config.archive_path.exists():
            config.archive_path.symlink_to(next(config.credentials_path.parent.rglob("*.sqlite")))
        self.readers = create_admin_readers(config.archive_path, None)
        self.devices = DeviceService(config, None, self.readers.device_table, self, None)
        monitor = SimpleNamespace(collector=SimpleNamespace(fetch_reports=None))
        follower, releases = ArchiveFollower(config.archive_path), ReleaseRecord(config.releases_path, None)
        repository = SimpleNamespace(list_peer_archivers=list)
        self.service = service.AdminService(
            config, follower, self.readers, log or self, monitor, None, self.devices, releases, repository
        )
        cluster.intercept = self._intercept

    async def confirm_head(self, timeout_seconds):
        return self.cluster.archive.head_index

    async def append(self, index, entry, link=None):
        self.before_append()
        if is_next := index == self.cluster.archive.head_index + 1:
            self.cluster.archive.append_entries([entry])
        return is_next

    def start_request(self, request):
        async def read_body():
            return msgspec.msgpack.encode(request)

        async def serve_request():
            CALLER.set(Caller(BUILT_IN_NAME, b"", self.service.authenticator.authority_digest))
            return await self.service.serve_request(http_request)

        http_request = SimpleNamespace(read=read_body, transport=True)
        return asyncio.run_coroutine_threadsafe(serve_request(), self.loop), http_request

    def _intercept(self, request, answer):
        if isinstance(request, api.ConfirmLog):
            return answer(request)
        try:
            return msgspec.msgpack.decode(self.start_request(request)[0].result(TIMEOUT_SECONDS).body)
        except web.HTTPException as error:
            raise (InputError if error.status == 400 else api.UnavailableError)(error.text) from error

    @contextlib.contextmanager
    def block_everything_else(self):
        """Occupy every thread and lock except those of the stops and the lookups."""
        is_released, queries = threading.Event(), []
        for name, reader in self.readers._asdict().items():
            for _ in range(0 if name in ("stops", "lookups") else 8):
                query = reader.run_query(lambda _: is_released.wait())
                queries.append(asyncio.run_coroutine_threadsafe(query, self.loop))
        self.devices._executor.submit(is_released.wait)
        for lock in (self.service._write_lock, self.devices._query_lock):
            asyncio.run_coroutine_threadsafe(lock.acquire(), self.loop).result()
        try:
            with self.service._key_history._lock:
                yield
        finally:
            is_released.set()
            concurrent.futures.wait(queries)


@pytest.fixture
def process(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "ROUND_PRIORITY_SECONDS", 1e-9)
    monkeypatch.setattr(service, "BRIEF_PRIORITY_SECONDS", 0)
    monkeypatch.setattr(service, "READ_TIMEOUT_SECONDS", 2 * TIMEOUT_SECONDS)
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "North", "c": "south"}))
    cluster.run_command("rollout", "set", 1)
    loop = asyncio.new_event_loop()
    (thread := threading.Thread(target=loop.run_forever)).start()
    yield AdminProcess(cluster, loop)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()


def list_fractions(archive):
    return [
        find_share(archive.state.rollout, {"site": site}).fraction for site in ("north", "North", "south")
    ]


@pytest.mark.parametrize(
    ("command", "read_effect", "expected"),
    [
        ("rollout set 0", list_fractions, [0, 0, 0]),
        ("rollout set 0.5", list_fractions, [0.5, 0.5, 0.5]),
        ("rollout set 0 --label site=north", list_fractions, [0, 0, 1]),
        ("rollout set 0.5 --label Site=NORTH", list_fractions, [0.5, 0.5, 1]),
        ("agents revoke c", lambda archive: archive.find_revoked([1, 2, 3]), {3}),
        ("agents revoke --label site=south", lambda archive: archive.find_revoked([1, 2, 3]), {3}),
        ("agents quarantine c", Archive.list_quarantined, {3}),
        ("agents quarantine --label site=north", Archive.list_quarantined, {1, 2}),
        ("training pause --reason test", lambda archive: archive.state.operator_pause_reason, "test"),
    ],
)
def test_stop_commits_while_every_other_dependency_is_blocked(process, command, read_effect, expected):
    with process.block_everything_else():
        process.cluster.run_command(*command.split())
    assert read_effect(process.cluster.archive) == expected


@pytest.mark.parametrize("command", ["revoke", "quarantine"])
def test_stop_looks_its_devices_up_once_however_often_it_loses_its_index(process, monkeypatch, command):
    cluster, lookups, get_devices = process.cluster, [], writes.get_devices
    monkeypatch.setattr(
        writes, "get_devices", lambda *arguments: lookups.append(1) or get_devices(*arguments)
    )
    bodies = [Enrolment([Device("new", os.urandom(32))]), Revocation([1]), Quarantine([3], False, 0)]
    process.before_append = lambda: bodies and cluster.append_body(bodies.pop())
    cluster.run_command("agents", command, "a", "b")
    assert (len(lookups), bodies) == (1, [])
    if command == "revoke":
        assert cluster.archive.entries.read_entry(cluster.archive.head_index).body == Revocation([2])
    else:
        assert cluster.archive.list_quarantined() == {1, 2, 3}


def run_endless_statement(archive):
    archive.connection.execute(ENDLESS_STATEMENT).fetchall()


def run_endless_loop(archive):
    while True:
        archive.count_enrolled_agents()


@pytest.mark.parametrize("run_query", [run_endless_statement, run_endless_loop])
@pytest.mark.parametrize("trigger", ["disconnection", "deadline"])
def test_read_frees_its_thread(process, monkeypatch, run_query, trigger):
    started, ended = [], []

    def answer_query(archive, request):
        started.append(request)
        try:
            run_query(archive)
        finally:
            ended.append(request)

    with monkeypatch.context() as patch:
        patch.setattr(service, "answer_log_query", answer_query)
        patch.setattr(service, "READ_TIMEOUT_SECONDS", 1 if trigger == "deadline" else 1000)
        requests = [process.start_request(api.ListVersions(None, 1)) for _ in range(6)]
        wait_until(lambda: len(started) >= 2)
        for _, http_request in requests:
            http_request.transport = trigger == "deadline"
        for future, _ in requests:
            assert future.exception(TIMEOUT_SECONDS).status == 503
        wait_until(lambda: len(ended) == len(started))
    assert len(AdminClient(process.cluster.operators[0]).list_versions(1)) == 1


def test_hung_repository_delays_only_the_queries_that_need_it(tmp_path, monkeypatch):
    cluster, is_released, attempts = ArchiveCluster(tmp_path, monkeypatch), threading.Event(), []

    def iterate_repositories():
        attempts.append(time.monotonic())
        is_released.wait()
        return [SimpleNamespace(read_entries=lambda *_: [b"entry"])]

    def read_pruned_entries(archive):
        partition = Partition(9, b"", 0, 0)
        return archive.entries.history.get_source(partition).read_entries(partition, partition)

    async def run_queries():
        path = next(cluster.directory.rglob("*.sqlite"))
        reader = ArchiveReader(path, RepositoryHistory(iterate_repositories), thread_count=1)
        tasks = [asyncio.create_task(reader.run_query(read_pruned_entries)) for _ in range(8)]
        await asyncio.to_thread(wait_until, lambda: attempts)
        assert await reader.run_query(Archive.count_enrolled_agents) == 0
        for task in tasks:
            task.cancel()
        assert await reader._history_pool.run_query(Archive.count_enrolled_agents) == 0
        is_released.set()
        assert await reader.run_query(read_pruned_entries) == [b"entry"]

    try:
        asyncio.run(asyncio.wait_for(run_queries(), TIMEOUT_SECONDS))
    finally:
        is_released.set()
    assert len(attempts) == 1


def test_failed_download_is_repeated():
    repositories, partition = [], Partition(9, b"", 0, 0)
    history = RepositoryHistory(lambda: repositories)
    with pytest.raises(PrunedHistoryError, match="no repository has them"):
        history.read_entries(partition, partition)
    repositories.append(SimpleNamespace(read_entries=lambda *_: [b"entry"]))
    assert history.read_entries(partition, partition) == [b"entry"]


def test_table_that_a_shutdown_left_behind_the_log_answers_no_query(process, monkeypatch):
    follow_log = DeviceTable.follow_log

    def follow_log_during_shutdown(table, archive, is_cancelled):
        is_cancelled.set()
        follow_log(table, archive, is_cancelled)

    monkeypatch.setattr(DeviceTable, "follow_log", follow_log_during_shutdown)
    query = process.devices.run_query(lambda _, view: view.permissions.log.device_count, False)
    with pytest.raises(api.UnavailableError, match="is stopping"):
        asyncio.run_coroutine_threadsafe(query, process.loop).result(TIMEOUT_SECONDS)


def test_only_a_stream_of_revocations_yields_to_an_overdue_round(process, monkeypatch):
    """limits-4 (0.8.0)."""
    cluster, waits = process.cluster, []
    cluster.run_command("agents", "enrol", cluster.write_devices({f"d{i}": "east" for i in range(5)}))

    async def record_wait(request, is_isolated):
        waits.append("brief" if is_isolated else "recurring")

    monkeypatch.setattr(process.service, "_wait_for_due_round", record_wait)
    monkeypatch.setattr(service, "ROUND_PRIORITY_SECONDS", 1000)
    process.service._follower.clock.close_time = 0.0
    for index in range(5):
        cluster.run_command("agents", "revoke", f"d{index}")
    assert waits == ["brief"] * 3 + ["recurring"] * 2
