"""An in-process cluster with the archiver's and the admin process's steps for moves and pruning."""

import contextlib
import json
from functools import partial
from pathlib import Path

from msgspec.structs import replace
from typer.testing import CliRunner

from fleetgrad.cli.repository import application
from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.coordinator.entries import Reconfiguration
from fleetgrad.repository.errors import FencedError, RepositoryError
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.snapshots import SnapshotWriter
from fleetgrad.repository.stores import open_store
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.changes.repository import create_repository_change
from fleetgrad.server.repository_setup import describe_deployment
from fleetgrad.server.server_keys import list_repository_keys
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage.history_copy import copy_skipped_history
from fleetgrad.storage.repository_history import attach_history
from fleetgrad.storage.repository_move import list_abandoned_repositories, upload_next_segment
from fleetgrad.storage.snapshot_parts import create_uploader
from tests.server.operator_harness import ArchiveCluster
from tests.storage.logs import shorten_partitions
from tests.storage.pruned_log import prune_archive


class MovingCluster(ArchiveCluster):
    def __init__(self, root, monkeypatch):
        monkeypatch.setenv("XDG_STATE_HOME", str(root / "state"))
        shorten_partitions(monkeypatch)
        super().__init__(root, monkeypatch)
        self.append_body(Reconfiguration(replace(self.archive.state.config, max_version_lag=5)))

    def open_cluster(self, directory):
        super().open_cluster(directory)
        self.archive.connection.execute("PRAGMA synchronous = OFF")
        self.config = load_replica_config(ClusterLayout(directory).get_replica_config_path("replica-0"))
        self.private_key = load_server_private_key(self.config)

    def list_keys(self):
        return list_repository_keys(self.config, self.archive.state)

    def open_repository(self, link):
        return open_linked_repository(open_store(link.url), link, *self.list_keys())

    def get_uploader(self, link, archive=None):
        repository, deployment = self.open_repository(link), describe_deployment(self.config)
        return create_uploader(archive or self.archive, repository, link.epoch, deployment)

    def upload_log(self, archive=None):
        archive = archive or self.archive
        get_uploader = partial(self.get_uploader, archive=archive)
        while (uploader := upload_next_segment(archive, get_uploader)).stored_index < archive.head_index:
            pass
        uploader.confirm_upload()

    def _answer_request(self, request):
        state = self.archive.state
        if isinstance(request, api.CreateRepository):
            change = create_repository_change(self.config, request, state)
            request = api.ChangeRepository(
                request.write_id, request.parent_repository_id, change, state.key_index
            )
        elif isinstance(request, api.ConfirmLog):
            try:
                self.upload_log()
            except RepositoryError as error:
                name = "fenced" if isinstance(error, FencedError) else "unreachable"
                return documents.Confirmation(documents.RepositoryStatus("", name, 1, None, str(error)))
            return documents.Confirmation(None)
        return super()._answer_request(request)

    def close_abandoned_repositories(self):
        for closure in list_abandoned_repositories(self.archive):
            with contextlib.suppress(RepositoryError):
                self.get_uploader(closure.link).close_repository(self.archive, closure.change_index)

    def attach_repository(self, archive):
        repository = self.open_repository(archive.state.repository)
        attach_history(archive, repository, *self.list_keys())
        return repository

    def commit_rounds(self, count=30):
        for _ in range(count):
            self.commit_version()
        self.upload_log()

    def prune_archive(self, archive=None):
        archive = archive or self.archive
        return prune_archive(archive, archive, self.attach_repository(archive))

    def copy_history(self, archive=None):
        archive = archive or self.archive
        writer = SnapshotWriter(self.attach_repository(archive))
        copy_skipped_history(archive, archive.entries.history.source, writer)

    def enrol_device(self, name):
        self.run_command("agents", "enrol", self.write_devices({name: "north"}))

    def move_repository(self, name, *options):
        self.run_command("repository", "init", self.root / name, *options)

    def verify_repository(self, url):
        arguments = ["verify", str(url), "--recovery-key", str(self.root / "recovery.key"), "--json"]
        return json.loads(CliRunner().invoke(application, arguments, catch_exceptions=False).stdout)

    def restore_source(self, source, *options):
        return self.restore_backup(source, "--recovery-key", self.root / "recovery.key", *options)


@contextlib.contextmanager
def hide_directories(*urls):
    paths = [Path(url) for url in urls if Path(url).exists()]
    for path in paths:
        path.rename(f"{path}.hidden")
    try:
        yield
    finally:
        for path in paths:
            Path(f"{path}.hidden").rename(path)


@contextlib.contextmanager
def mount_directory(path, url):
    """Show `path` at `url`, as a mount that hides the directory there."""
    with hide_directories(url):
        path.rename(url)
        try:
            yield
        finally:
            Path(url).rename(path)
