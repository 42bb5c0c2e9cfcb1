"""The operator's real commands and client, on a cluster that is one archive in this process."""

import contextlib
import os
import shutil
import sqlite3
import time
from types import SimpleNamespace

import msgspec

from fleetgrad import __version__
from fleetgrad.config.replica import ClusterLayout
from fleetgrad.coordinator.entries import Round, Step
from fleetgrad.coordinator.manifest import encode_manifest
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment import restore
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.client.transport import AdminTransport
from fleetgrad.server.admin.queries.device_queries import query_devices
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.tls import SERVER_KEY_FILE
from fleetgrad.storage.archive import Archive
from tests.server.harness import JOB, run_command


class ArchiveCluster:
    """`intercept(request, answer)` stands for the network: it may delay, repeat or lose `answer(request)`."""

    def __init__(self, root, monkeypatch, **policy_settings):
        self.root, self._monkeypatch, self._restore_count = root, monkeypatch, 0
        self.intercept = lambda request, answer: answer(request)
        policy = msgspec.structs.replace(JOB.policy, initial_schedule="none", **policy_settings)
        create_cluster(root / "original", msgspec.structs.replace(JOB, policy=policy), plan_addresses())
        self.operators = [shutil.copytree(root / "original" / "administrator", root / name) for name in "ab"]
        self._open_cluster(root / "original")
        monkeypatch.setattr(AdminTransport, "send_request", self._send_request)

    def _send_request(self, request, schema, timeout_seconds=None):
        response = self.intercept(request, self.answer_request)
        if isinstance(request, api.GetStatus):
            return response
        return msgspec.msgpack.decode(msgspec.msgpack.encode(response), type=schema)

    def _open_cluster(self, directory):
        replica_directory = ClusterLayout(directory).get_replica_config_path("replica-0").parent
        self._credentials = next(replica_directory.rglob(SERVER_KEY_FILE)).parent
        self.archive = Archive(next(replica_directory.rglob("*.sqlite")))
        self.public_key = derive_public_key((self._credentials / SERVER_KEY_FILE).read_bytes())

    def answer_request(self, request):
        request = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=api.Request)
        if isinstance(request, api.WriteRequest):
            plan = plan_write(self.archive, request)
            self.archive.append_entries([plan.entry] if plan.entry else [])
            return plan.result
        if isinstance(request, api.GetServerKey):
            return documents.ServerKey(self.public_key, b"", "")
        if isinstance(request, api.GetStatus):
            replicas = [SimpleNamespace(name="replica-0", release=__version__)]
            return SimpleNamespace(replicas=replicas, job_index=self.archive.state.job_index)
        return (answer_log_query if isinstance(request, api.LogQuery) else query_devices)(
            self.archive, request
        )

    def run_command(self, *arguments, operator=0):
        """Operator 1 has another account, so a restore does not find the copies of its receipts."""
        with self._monkeypatch.context() as patch:
            if operator == 1:
                patch.setenv("XDG_STATE_HOME", str(self.root / "other-account"))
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

    def create_backup(self, name="backup"):
        directory = shutil.copytree(self._credentials, self.root / name)
        with contextlib.closing(sqlite3.connect(directory / "archive.sqlite")) as connection:
            self.archive.connection.backup(connection)
        return directory

    def restore_backup(self, backup_directory, *options, operators=(0, 1), directory=None):
        """Continue as the restored cluster. Restores are a minute apart, as starting a cluster takes time."""
        self._restore_count += 1
        clock = SimpleNamespace(time=lambda: time.time() + 60 * self._restore_count)
        self._monkeypatch.setattr(restore, "time", clock)
        directory = directory or self.root / f"restored-{self._restore_count}"
        receipts = [text for index in operators for text in ("--receipts", self.operators[index])]
        report = run_command(directory, "backup", "restore", backup_directory, *receipts, *options)
        self._open_cluster(directory)
        return report

    def read_state(self):
        """Return every device by name, and the exclusions."""
        devices = self.answer_request(api.ListDevices({}, False, 0, api.MAX_PAGE_SIZE))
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
