"""A coordinator whose archive uploads to a repository and prunes, with the steps of a replica's archiver."""

import contextlib
import shutil
from pathlib import Path

from fleetgrad.coordinator.entries import RepositoryChange
from fleetgrad.repository.log import create_repository
from fleetgrad.repository.objects import Deployment, Secrets
from fleetgrad.repository.snapshots import SnapshotWriter
from fleetgrad.repository.stores import open_store
from fleetgrad.storage.archive import Archive, open_replica_archive
from fleetgrad.storage.pruning import (
    commit_snapshot,
    delete_pruned_rows,
    find_expired_partitions,
    prepare_snapshot,
)
from fleetgrad.storage.repository_download import download_log
from fleetgrad.storage.repository_history import attach_history
from fleetgrad.storage.snapshot_parts import create_uploader
from tests.coordinator.harness import SERVER_PRIVATE_KEY
from tests.storage.logs import commit_round, create_coordinator

DEPLOYMENT = Deployment(())


def prune_archive(archive, reader, repository, retention_days=0, deletes_rows=True):
    """`reader`, which may be `archive`, needs a history source. Return whether any partition had expired."""
    reader.refresh_state()
    if indexes := find_expired_partitions(reader, retention_days):
        history = reader.entries.history.source
        commit_snapshot(archive, prepare_snapshot(reader, history, SnapshotWriter(repository), indexes))
    while deletes_rows and delete_pruned_rows(archive):
        pass
    return bool(indexes)


class PrunedLog:
    def __init__(self, directory, **settings):
        self.directory, self.path = directory, directory / "archive.sqlite"
        self.coordinator = create_coordinator(self.path, **settings)
        self.archive = self.coordinator.archive
        self.archive.connection.execute("PRAGMA synchronous = OFF")
        self._repository_count = 0
        self.change_repository()

    def change_repository(self):
        self._repository_count += 1
        store = open_store(str(self.directory / f"repository-{self._repository_count}"))
        self.repository = create_repository(store, bytes(range(32)), Secrets(SERVER_PRIVATE_KEY), DEPLOYMENT)
        self.coordinator.commit(RepositoryChange(self.repository.create_link(0, SERVER_PRIVATE_KEY, 0.0)))
        self.upload_log()

    def upload_log(self):
        create_uploader(self.archive, self.repository, 0, DEPLOYMENT).upload_log(self.archive)

    def commit_rounds(self, count):
        """Agent 1 has a decision in each, numbered by the round."""
        for _ in range(count):
            commit_round(self.coordinator, [(1, self.archive.state.round_index + 1)])
        self.upload_log()

    def open_reader(self, has_history=True):
        reader = open_replica_archive(self.path)
        if has_history:
            attach_history(reader, self.repository, SERVER_PRIVATE_KEY)
        return contextlib.closing(reader)

    def prune_archive(self, **options):
        with self.open_reader() as reader:
            return prune_archive(self.archive, reader, self.repository, **options)

    def restore_archive(self, name="restored.sqlite"):
        archive = Archive(self.directory / name)
        attach_history(archive, self.repository, SERVER_PRIVATE_KEY)
        download_log(self.repository, archive)
        return archive

    def list_objects(self, prefix):
        return sorted(path for path in Path(self.repository.url, prefix).rglob("*") if path.is_file())

    @contextlib.contextmanager
    def hide_repository(self):
        shutil.move(self.repository.url, self.directory / "hidden")
        yield
        shutil.move(self.directory / "hidden", self.repository.url)
