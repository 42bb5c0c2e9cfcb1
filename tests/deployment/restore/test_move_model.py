"""Generated sequences of moves, outages, pruning, backups and takeovers, through the command line.

After every write to a store, which is every instant at which the cluster can be lost:

1. A restore from the repository that the operator last saw confirmed has every confirmed change.
2. A restore from any other repository or backup has them too, or is refused.

Steps are also killed after a write, and the operator deletes old repositories once `verify` allows it.
`UpgradeModel` adds a replica of release 0.8.0, and repositories that are replaced at their own URL.
"""

import contextlib
import itertools
import random
import shutil
from functools import partial
from pathlib import Path

import pytest

from fleetgrad.coordinator import genesis
from fleetgrad.coordinator.entries import FormatUpgrade, RestoreKind
from fleetgrad.deployment.restore import RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.deployment.restore.source_log import SourceLog
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.repository import uploader
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.log import open_repository
from fleetgrad.repository.stores import DirectoryStore
from fleetgrad.storage import repository_move
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_history import list_repository_links
from tests.deployment.restore.moving_cluster import MovingCluster, hide_directories, mount_directory


class ProcessKilledError(Exception):
    pass


class MoveModel:
    def __init__(self, root, monkeypatch, seed):
        self.cluster, self.rng, self.numbers = (
            MovingCluster(root, monkeypatch),
            random.Random(seed),
            itertools.count(),
        )
        self.recovery_key = read_recovery_key(root / "recovery.key")
        self.known_url = self.cluster.repository_url
        self.urls, self.backups, self.confirmed_names = [self.known_url], [], []
        self.has_open_repository = False
        """An abandoned repository is not closed yet, and the manual forbids its restore."""
        self.remaining_write_count, self.hidden_url = None, None
        create_object = DirectoryStore.create_object

        def create_and_check(store, key, data):
            if is_created := create_object(store, key, data):
                self.handle_write()
            return is_created

        monkeypatch.setattr(DirectoryStore, "create_object", create_and_check)
        monkeypatch.setattr(uploader, "MAX_SEGMENT_BYTES", 4000)

    def handle_write(self):
        hidden_path = Path(f"{self.hidden_url}.hidden")
        if is_hidden := hidden_path.exists():
            hidden_path.rename(self.hidden_url)
        self.check_restores()
        if is_hidden:
            Path(self.hidden_url).rename(hidden_path)
        if self.remaining_write_count is not None:
            self.remaining_write_count -= 1
            if self.remaining_write_count == 0:
                raise ProcessKilledError

    def list_missing_names(self, source):
        """Read what a takeover of `source` would continue."""
        path = self.cluster.root / "check.sqlite"
        if is_backup := source in self.backups:
            shutil.copy(source / "archive.sqlite", path)
        try:
            with contextlib.closing(Archive(path if is_backup else Path(":memory:"))) as archive:
                archive.connection.execute("PRAGMA synchronous = OFF")
                log = SourceLog(archive, RestoreKeys([self.cluster.private_key], self.recovery_key))
                repository = None if is_backup else open_repository(DirectoryStore(source), self.recovery_key)
                log.download_entries(RestoreRequest(path, RestoreKind.TAKEOVER), repository)
                return [
                    name for name in self.confirmed_names if not archive.find_agent(compute_agent_id(name))
                ]
        finally:
            path.unlink(missing_ok=True)

    def check_restores(self):
        assert self.list_missing_names(self.known_url) == [], "lost a confirmed change"
        if not self.has_open_repository:
            with contextlib.suppress(FleetgradError):
                source = self.rng.choice(self.urls + self.backups)
                assert self.list_missing_names(source) == [], "lost a confirmed change"

    def enrol_device(self):
        self.cluster.enrol_device(name := f"device-{next(self.numbers)}")
        self.confirmed_names.append(name)
        self.known_url = self.cluster.archive.state.repository.url

    def move_repository(self, *options):
        self.urls.append(str(self.cluster.root / f"repository-{next(self.numbers)}"))
        self.repeat_move(*options, url=self.urls[-1])

    def repeat_move(self, *options, url=None):
        self.cluster.move_repository(url := url or self.cluster.archive.state.repository.url, *options)
        self.known_url = url

    def abandon_repository(self, keeps_url=True):
        self.has_open_repository = True
        self.rng.choice([self.move_repository, *[self.repeat_move] * keeps_url])("--abandon-current")

    def close_repositories(self):
        self.cluster.upload_log()
        self.known_url = self.cluster.archive.state.repository.url
        self.cluster.close_abandoned_repositories()
        self.has_open_repository &= self.hidden_url is not None

    def prune_rounds(self):
        self.cluster.commit_rounds(24)
        self.cluster.prune_archive()

    def create_backup(self):
        self.backups.append(self.cluster.create_backup(f"backup-{next(self.numbers)}"))

    def delete_old_repositories(self):
        if self.rng.random() < 0.5:
            self.cluster.copy_history()
        url = self.cluster.archive.state.repository.url
        if self.cluster.verify_repository(url)["has_whole_history"]:
            for other_url in set(self.urls) - {url}:
                shutil.rmtree(other_url, ignore_errors=True)
            self.known_url = url

    def take_over(self):
        """A killed takeover may have fenced the cluster, so the operator repeats it."""
        cluster, old_directory = self.cluster, self.cluster.directory
        source = self.known_url if self.has_open_repository else self.rng.choice(self.urls + self.backups)
        try:
            cluster.restore_source(source, "--take-over")
        except (FleetgradError, ProcessKilledError):
            self.remaining_write_count = None
            cluster.restore_source(self.known_url, "--take-over")
        self.remaining_write_count, directory = None, cluster.directory
        assert set(self.confirmed_names) <= set(cluster.read_state()[0]), "lost a confirmed change"
        if not self.has_open_repository:
            cluster.open_cluster(old_directory)
            with pytest.raises(FleetgradError):
                cluster.enrol_device("unconfirmed")
            cluster.open_cluster(directory)
        self.known_url = cluster.archive.state.repository.url
        if self.has_open_repository:  # the lost cluster's repositories may be unknown to this log
            self.urls, self.backups = [link.url for link in list_repository_links(cluster.archive)], []

    def list_steps(self):
        steps = [self.enrol_device, self.move_repository, self.prune_rounds] * 2
        steps += [self.repeat_move, self.abandon_repository, self.close_repositories, self.create_backup]
        return [*steps, self.take_over, self.delete_old_repositories]

    def run_step(self):
        step = self.rng.choice(self.list_steps())
        self.remaining_write_count = self.rng.choice([None, self.rng.randint(1, 12)])
        if step == self.take_over:
            step()
        else:
            has_outage = step != self.delete_old_repositories and self.rng.random() < 0.25
            self.hidden_url = self.rng.choice(self.urls[-2:]) if has_outage else None
            current_url = self.cluster.archive.state.repository.url
            if step == self.abandon_repository and self.hidden_url == current_url:
                step = partial(self.abandon_repository, keeps_url=False)  # it would create that URL again
            with (
                hide_directories(*filter(None, [self.hidden_url])),
                contextlib.suppress(FleetgradError, ProcessKilledError),
            ):
                step()
        self.hidden_url = None
        self.check_restores()

    def run_steps(self, step_count):
        for _ in range(step_count):
            self.run_step()
        self.take_over()
        self.cluster.attach_repository(self.cluster.archive)
        for version in range(min(self.cluster.archive.state.round_index, 24)):
            if self.cluster.archive.has_version(version):
                assert (
                    self.cluster.archive.get_coefficients(version).digest
                    == self.cluster.archive.state.policy_digest
                )


class UpgradeModel(MoveModel):
    """The log starts with `log_format=2`. Until it rises, an archiver of release 0.8.0 may upload first."""

    def __init__(self, root, monkeypatch, seed):
        monkeypatch.setattr(genesis, "LOG_FORMAT", 2)
        super().__init__(root, monkeypatch, seed)
        self.checks_writes = True
        upload_log = self.cluster.upload_log

        def upload_with_any_release():
            archive = self.cluster.archive
            if archive.state.log_format < 3 and self.rng.random() < 0.75:
                self.cluster.get_uploader(archive.state.repository).upload_log(archive)
            upload_log()

        monkeypatch.setattr(self.cluster, "upload_log", upload_with_any_release)

    def handle_write(self):
        if self.checks_writes:
            super().handle_write()

    def finish_upgrade(self):
        if self.cluster.archive.state.log_format < 3:
            self.cluster.append_body(FormatUpgrade(3))

    def replace_repository_at_its_url(self):
        """The mount disappears, and later hides the new repository. Nothing is restorable in between."""
        cluster, url = self.cluster, self.cluster.archive.state.repository.url
        self.close_repositories()
        if self.hidden_url or cluster.archive.find_hash(1) is None:  # pruned rounds would be lost with it
            return
        self.checks_writes, old_path = False, Path(url).rename(f"{url}.unmounted")
        self.repeat_move("--abandon-current")
        self.enrol_device()
        with mount_directory(old_path, url):
            cluster.close_abandoned_repositories()
            with pytest.raises(FleetgradError, match="has repository_id="):
                assert self.list_missing_names(url) == [], "lost a confirmed change"
        shutil.rmtree(old_path)
        self.checks_writes = True

    def list_steps(self):
        return [*super().list_steps(), self.finish_upgrade, self.replace_repository_at_its_url]


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 8))])
def test_upgrade_and_reused_urls_lose_no_confirmed_change(tmp_path, monkeypatch, seed):
    UpgradeModel(tmp_path, monkeypatch, seed).run_steps(16)


@pytest.mark.parametrize(
    "seed", [0, 1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 20))]
)
def test_every_instant_has_a_restore_with_every_confirmed_change(tmp_path, monkeypatch, seed):
    MoveModel(tmp_path, monkeypatch, seed).run_steps(16)


def test_model_finds_the_loss_if_a_move_confirms_before_the_closure(tmp_path, monkeypatch):
    monkeypatch.setattr(repository_move, "find_required_closure", lambda *_: None)
    model = MoveModel(tmp_path, monkeypatch, 0)
    model.move_repository()
    with pytest.raises(AssertionError, match="lost a confirmed change"):
        for _ in range(10):
            model.enrol_device()
