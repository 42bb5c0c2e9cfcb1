"""The operator's real commands and client, on a cluster that is one archive in this process."""

import asyncio
import contextlib
import os
import shutil
import sqlite3
import tempfile
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from fleetgrad import __version__
from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.coordinator.entries import Rollback, Round, Step
from fleetgrad.coordinator.manifest import encode_manifest
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster, upload_log
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.client.transport import AdminTransport
from fleetgrad.server.admin.queries.device_requests import answer_device_request
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.devices.summary import summarize_rollout
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.server.repository_setup import describe_deployment
from fleetgrad.server.tls import SERVER_KEY_FILE, load_server_private_key
from fleetgrad.storage.archive import Archive
from tests.server.harness import JOB, run_command


class _UnavailableTable:
    async def search_labels(self, search, reads_revocations=False):
        raise api.UnavailableError("the device table is catching up with the log")

    async def run_query(self, query, waits_for_peers=True):
        return await self.search_labels(query)


class ArchiveCluster:
    """`intercept(request, answer)` stands for the network: it may delay, repeat or lose `answer(request)`."""

    def __init__(self, root, monkeypatch, **policy_settings):
        self.root, self._restore_count, self.uploads_log = root, 0, True
        self._archive_lock = threading.RLock()
        self.intercept = lambda request, answer: answer(request)
        policy = msgspec.structs.replace(JOB.policy, initial_schedule="none", **policy_settings)
        create_cluster(root / "original", msgspec.structs.replace(JOB, policy=policy), plan_addresses())
        self.operators = [shutil.copytree(root / "original" / "administrator", root / name) for name in "ab"]
        self.open_cluster(root / "original")
        self.repository_url = self.archive.state.repository.url
        shutil.copy(ClusterLayout(self.directory).recovery_key_path, root)
        monkeypatch.setattr(AdminTransport, "send_request", self._send_request)

    def _send_request(self, request, schema, timeout_seconds=None):
        response = self.intercept(request, self.answer_request)
        if isinstance(request, api.GetStatus):
            return response
        return msgspec.msgpack.decode(msgspec.msgpack.encode(response), type=schema)

    def open_cluster(self, directory):
        self.directory = directory
        replica_directory = ClusterLayout(directory).get_replica_config_path("replica-0").parent
        self._credentials = next(replica_directory.rglob(SERVER_KEY_FILE)).parent
        self.archive = Archive(next(replica_directory.rglob("*.sqlite")))
        self.public_key = derive_public_key((self._credentials / SERVER_KEY_FILE).read_bytes())

    def upload_log(self):
        config = load_replica_config(self._credentials.with_name("replica.toml"))
        if self.uploads_log:
            upload_log(self.archive, load_server_private_key(config), describe_deployment(config))

    def answer_request(self, request):
        with self._archive_lock:  # an enrolment sends requests from several threads
            return self._answer_request(request)

    def _answer_request(self, request):
        request = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=api.Request)
        if isinstance(request, api.WriteRequest):
            plan = plan_write(self.archive, request)
            self.archive.append_entries([plan.entry] if plan.entry else [])
            return self._answer_request(request) if plan.is_preliminary else plan.result
        if isinstance(request, api.ConfirmLog):
            self.upload_log()
            return documents.Confirmation(None)
        if isinstance(request, api.GetServerKey):
            keys = self.archive.state.keys
            return documents.ServerKey(
                self.public_key, b"", "", keys and keys.root, keys.current.generation if keys else 0
            )
        if isinstance(request, api.GetMembership):
            return load_replica_config(self._credentials.with_name("replica.toml")).resolve_membership(None)
        if isinstance(request, api.GetStatus):
            replicas = [SimpleNamespace(name="replica-0", release=__version__)]
            state = self.archive.state
            repository = state.repository and documents.RepositoryStatus(
                state.repository.url,
                "fenced" if state.fence_reason else "available",
                0,
                0.0,
                state.fence_reason,
            )
            fields = {name: getattr(state, name) for name in ("job_index", "head_index", "version")}
            return SimpleNamespace(replicas=replicas, repository=repository, **fields)
        if isinstance(request, api.SummarizeRollout):
            return self._query_table(lambda view: summarize_rollout(self.archive, view))
        if isinstance(request, api.LogQuery):
            return answer_log_query(self.archive, request)
        return asyncio.run(answer_device_request(self, _UnavailableTable(), request))

    async def run_query(self, query, *arguments):
        return query(self.archive, *arguments)

    def _query_table(self, query):
        """The cluster has no gateway, so its device table follows from the log alone."""
        with tempfile.TemporaryDirectory() as directory:
            table = DeviceTable(Path(directory), "", "replica-0", {"replica-0": 0})
            table.follow_log(self.archive)
            with table.open_view(1.0) as view:
                return query(view)

    def run_command(self, *arguments, operator=0):
        return run_command(self.operators[operator], *arguments)

    def write_devices(self, site_by_name):
        rows = [f"{name},{os.urandom(32).hex()},{site}" for name, site in site_by_name.items()]
        path = self.root / f"{os.urandom(4).hex()}.csv"
        path.write_text("\n".join(["name,public_key,site", *rows]))
        return path

    def append_body(self, body):
        self.archive.append_entries([create_entry(self.archive.state, body, time.time())])

    def commit_version(self):
        state = self.archive.state
        step = Step(state.version + 1, b"", state.policy_digest)
        window_rounds = int(state.round_index == state.window.last_round)
        manifest = encode_manifest([])
        self.append_body(Round(state.round_index, step, manifest, "", True, 0, 0, 0, window_rounds, 1.0, {}))

    def change_weights(self, deltas=None):
        state = self.archive.state
        deltas = deltas or {0: np.ones(state.spec.block_size, np.int32)}
        digest = self.archive.get_coefficients(state.version).add_deltas(deltas).digest
        self.append_body(Rollback(0, Step(state.version + 1, encode_update(deltas), digest)))
        return state.version + 1

    def create_backup(self, name="backup"):
        directory = shutil.copytree(self._credentials, self.root / name)
        with contextlib.closing(sqlite3.connect(directory / "archive.sqlite")) as connection:
            self.archive.connection.backup(connection)
        return directory

    def restore_backup(self, source, *options, directory=None):
        """Continue as the restored cluster."""
        self._restore_count += 1
        directory = directory or self.root / f"restored-{self._restore_count}"
        report = run_command(directory, "backup", "restore", source, *options)
        self.open_cluster(directory)
        return report

    def restore_repository(self, *options, directory=None):
        options = "--recovery-key", self.root / "recovery.key", *options
        return self.restore_backup(self.repository_url, *options, directory=directory)

    def take_over(self, *options, directory=None):
        return self.restore_repository("--take-over", *options, directory=directory)

    def read_state(self):
        """Return every device by name, and the exclusions."""
        devices = self.answer_request(api.SelectDevices({}, False, 0, api.MAX_PAGE_SIZE)).devices
        exclusions = [share.labels for share in self.archive.state.rollout.label_shares if not share.fraction]
        return {d.name: msgspec.structs.replace(d, agent_index=0) for d in devices}, sorted(
            map(str, exclusions)
        )

    @contextlib.contextmanager
    def intercept_once(self, request_type, handle):
        """Let `handle(request, answer)` serve the first request of `request_type`."""
        default = self.intercept

        def intercept(request, answer):
            if not isinstance(request, request_type):
                return answer(request)
            self.intercept = default
            return handle(request, answer)

        self.intercept = intercept
        try:
            yield
        finally:
            self.intercept = default

    def interrupt_command(self, *arguments, is_committed, operator=0):
        """Fail a command at its first write, and return that request."""
        requests = []

        def lose_request(request, answer):
            requests.append(request)
            if is_committed:
                answer(request)
            raise api.UnavailableError("no replica served")

        with self.intercept_once(api.WriteRequest, lose_request), contextlib.suppress(api.UnavailableError):
            self.run_command(*arguments, operator=operator)
        return requests[0] if requests else None
