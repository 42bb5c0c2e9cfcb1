"""A writer and disk faults for clusters of real etcd members and archivers."""

import asyncio
import contextlib
import os
import re
import shutil
import threading
import time

from fleetgrad.config.replica import load_replica_config
from fleetgrad.coordinator.entries import OperatorPause, RepositoryChange, decode_entry, hash_entry
from fleetgrad.coordinator.state import apply_entry, create_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.server.connections import create_etcd_client, create_session, open_commit_log
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.supervisor.markers import MarkerStore
from fleetgrad.server.tls import SERVER_KEY_FILE
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.commit_log import NoQuorumError

TIMEOUT_SECONDS = 90
RETAINED_ENTRY_COUNT = 8


def wait_until(get_result, timeout_seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out after {timeout_seconds} s"
        time.sleep(0.05)
    return result


def read_archive(config):
    with contextlib.closing(Archive(config.archive_path, read_only=True)) as archive:
        return archive.read_entries(1, archive.head_index)


def load_config(directory, name="replica-0"):
    return load_replica_config(directory / name / "replica.toml")


def convert_to_earlier_release(directory):
    """Give a cluster that has not run the files that release 0.6.0 writes."""
    for path in directory.glob("*/replica.toml"):
        prepare_data_directory(config := load_replica_config(path))
        with contextlib.closing(Archive(config.archive_path)) as archive:
            archive.connection.execute("DROP TABLE cluster_record")
        path.write_text(re.sub(r"(cluster_id|server_key_digest) = .*\n", "", path.read_text()))


def copy_survivor(config, directory):
    """Make a backup of a stopped replica's archive and key."""
    shutil.copytree(config.archive_path.parent, directory)
    shutil.copy(config.credentials_path / SERVER_KEY_FILE, directory)
    return directory


class StorageCluster(LocalCluster):
    """A cluster without gateways or learners, whose only writer is the test."""

    def __init__(self, directory, source=None, **options):
        super().__init__(directory, source, storage_only=True, **options)
        for path in self.config_paths.values():
            setting = "retained_entry_count = "
            path.write_text(path.read_text().replace(f"{setting}128", f"{setting}{RETAINED_ENTRY_COUNT}"))
        self.committed = []
        self._state = None
        self._pending_entry = None
        for entry in read_archive(self.configs[self.names[0]]):
            self.record_commit(entry)

    def record_commit(self, entry):
        self._state = apply_entry(self._state, decode_entry(entry), hash_entry(entry))
        self.committed.append(entry)
        self._pending_entry = None

    def create_next_entry(self, size=100):
        return create_entry(self._state, OperatorPause(os.urandom(size // 2).hex()), 0.0)

    def call_log(self, name, function):
        async def call():
            async with open_commit_log(self.configs[name]) as log:
                return await function(log)

        return asyncio.run(call())

    def commit_entries(self, count, names=None, size=100, timeout_seconds=TIMEOUT_SECONDS):
        """Append through `names` in turn. A lost commit shows as a refused compare-and-swap."""
        final_count = len(self.committed) + count
        deadline = time.monotonic() + timeout_seconds

        async def append_entries(log):
            while len(self.committed) < final_count:
                entry = self._pending_entry = self._pending_entry or self.create_next_entry(size)
                assert await log.append(len(self.committed) + 1, entry, 1.0), "the log lost a committed entry"
                self.record_commit(entry)

        while len(self.committed) < final_count:
            if time.monotonic() > deadline:
                raise NoQuorumError(f"no commit within {timeout_seconds} s")
            for name in names or self.running_names:
                # This client borrows the replica's key and certificate, which a move replaces one by one.
                was_running = name in self.running_names
                try:
                    with contextlib.suppress(NoQuorumError):
                        self.call_log(name, append_entries)
                except InputError as error:
                    if was_running or "cannot load credentials_directory" not in str(error):
                        raise

    @contextlib.contextmanager
    def commit_continuously(self):
        stop_requested, errors = threading.Event(), []

        def commit_until_stopped():
            try:
                while not stop_requested.wait(0.02):
                    self.commit_entries(5, self.names, size=7000)
            except BaseException as error:
                errors.append(error)

        thread = threading.Thread(target=commit_until_stopped)
        thread.start()
        try:
            yield
        finally:
            stop_requested.set()
            thread.join()
        if errors:
            raise errors[0]

    def list_members(self, name):
        async def fetch():
            async with create_session(self.configs[name]) as session:
                return await create_etcd_client(self.configs[name].address, session).list_members()

        return asyncio.run(fetch())

    def get_member_id(self, name):
        return self.call_log(name, lambda log: log.etcd.get_status()).header.member_id

    def wait_for_report(self, name, predicate):
        return wait_until(lambda: (r := self.fetch_reports().get(name)) and predicate(r) and r)

    def wait_for_trim(self):
        trim_index = len(self.committed) - RETAINED_ENTRY_COUNT
        for name in self.running_names:
            self.wait_for_report(
                name, lambda report: report.archive and report.archive.trim_index >= trim_index
            )

    def assert_recovered(self):
        """Every running replica votes under one identity, accepts a commit, and holds all earlier ones."""
        self.wait_until_ready()
        for name in self.running_names:
            self.commit_entries(1, [name])
        for name in self.running_names:
            self.wait_for_report(name, lambda r: r.archive and r.archive.head_index >= len(self.committed))
            assert read_archive(self.configs[name]) == self.committed
            members = self.list_members(name)
            assert sorted(member.name for member in members if not member.is_learner) == self.names

    def assert_continues(self, entries):
        """The log is exactly `entries`, and then those of this cluster's repository and server key."""
        assert self.committed[:-2] == entries
        body, key_change = (decode_entry(entry).body for entry in self.committed[-2:])
        assert key_change.keys.current.digest == self.configs[self.names[0]].server_key_digest
        assert isinstance(body, RepositoryChange)
        assert (body.repository.url, body.previous_repository) == (
            f"{self.layout.directory}-repository",
            None,
        )

    def copy_disk(self, name):
        """Copy a stopped replica's data directory aside."""
        data_path = self.configs[name].data_path
        shutil.copytree(data_path, data_path.with_name("copy"), dirs_exist_ok=False)

    def restore_disk(self, name):
        data_path = self.configs[name].data_path
        shutil.rmtree(data_path)
        data_path.with_name("copy").rename(data_path)

    def conceal_restore(self, name):
        """Make the disk agree with its own marker, as after the rollback of a block device."""
        store = MarkerStore(self.configs[name])
        marker = store.load_marker()
        store.save_marker(type(marker)(progress=marker.progress))

    def wipe_disk(self, name):
        shutil.rmtree(self.configs[name].data_path)

    def start_replicas(self, *names):
        for name in names:
            self.start_replica(name)


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def change_group_and_mode(directory):
    """Do what the kubelet does for `fsGroup` at each mount of a volume."""
    for path in [directory, *directory.rglob("*")]:
        os.lchown(path, -1, path.lstat().st_gid)
        path.chmod(path.stat().st_mode | (0o2770 if path.is_dir() else 0o660))
