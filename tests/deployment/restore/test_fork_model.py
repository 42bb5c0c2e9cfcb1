"""A state machine of backups, moves, outages and restores, each on a new machine, through the command line.

`test_takeover_model.py` interleaves the steps of takeovers. This one covers the choice between a takeover and
a fork.
"""

import itertools
import shutil
import threading
from functools import partial
from pathlib import Path

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, rule, run_state_machine_as_test

from fleetgrad.deployment.restore import earlier_forks, staging
from fleetgrad.deployment.restore.takeover import start_epoch
from fleetgrad.errors import InputError
from fleetgrad.repository.forks import write_fork_record
from fleetgrad.repository.stores import DirectoryStore, open_store
from tests.deployment.restore.harness import suspend_repository
from tests.deployment.restore.moving_cluster import MovingCluster, hide_directories

indexes = st.integers(0, 3)


def shift_fork_clock(monkeypatch, seconds):
    """A fork's version follows the clock, and a takeover exceeds the version of a fork by 16 s of it."""
    monkeypatch.setattr(staging, "_CLOCK_ORIGIN_UNIX_TIME", staging._CLOCK_ORIGIN_UNIX_TIME - seconds)


class ForkMachine(RuleBasedStateMachine):
    def __init__(self, root, monkeypatch, outcomes):
        super().__init__()
        self.monkeypatch, self.outcomes = monkeypatch, outcomes
        """`outcomes` gets (abandons_forks, has_forks) of each takeover."""
        self.cluster, self.numbers = MovingCluster(root, monkeypatch), itertools.count()
        self.cluster.upload_log()
        self.urls, self.writer_directory = [self.cluster.repository_url], self.cluster.directory
        """The repositories of the log that takeovers continue, and the cluster that writes the last one."""
        self.directories, self.backups = [self.cluster.directory], [self.cluster.create_backup()]
        self.confirmed_urls, self.max_version = {}, 0
        """The repository that confirmed the enrolment of each device."""
        self.fork_urls = []
        """The repositories of the forks that no takeover has abandoned."""

    def select_cluster(self, index):
        self.cluster.open_cluster(self.directories[-1 - index % len(self.directories)])
        return self.cluster.archive.state.repository.url

    @rule(index=indexes)
    def enrol_device(self, index):
        url, name = self.select_cluster(index), f"device-{next(self.numbers)}"
        try:
            self.cluster.run_command("agents", "enrol", self.cluster.write_devices({name: "north"}))
        except InputError as error:
            assert "this cluster is fenced" in str(error)
        else:
            self.confirmed_urls[name] = url

    @rule(index=indexes)
    def create_backup(self, index):
        if self.select_cluster(index) == self.cluster.repository_url:
            self.backups.append(self.cluster.create_backup(f"backup-{next(self.numbers)}"))

    @rule()
    def move_repository(self):
        self.cluster.open_cluster(self.writer_directory)
        self.cluster.move_repository(f"repository-{next(self.numbers)}")
        self.cluster.repository_url = self.cluster.archive.state.repository.url
        self.urls.append(self.cluster.repository_url)

    def run_takeover(self, restore, abandons_forks):
        """Return the report of `restore`, or None if it is refused because of a fork, as it must be."""
        try:
            report = restore("--abandon-forks") if abandons_forks else restore()
        except InputError as error:
            if "pass --abandon-forks" not in str(error):
                raise
            assert not abandons_forks and any(f"repository={url};" in str(error) for url in self.fork_urls)
            self.outcomes.add((abandons_forks, True))
            return None
        assert abandons_forks or not self.fork_urls, "abandoned a fork without --abandon-forks"
        self.outcomes.add((abandons_forks, bool(self.fork_urls)))
        self.fork_urls, self.writer_directory = [], self.cluster.directory
        return report

    @rule(index=indexes, has_outage=st.booleans(), abandons_forks=st.booleans())
    def restore_backup(self, index, has_outage, abandons_forks):
        restore = partial(self.cluster.restore_backup, self.backups[-1 - index % len(self.backups)])
        try:
            if has_outage:
                with hide_directories(*self.urls):
                    report = restore("--fork")
                self.fork_urls.append(report["repository"])
            elif not (report := self.run_takeover(partial(restore, "--take-over"), abandons_forks)):
                return
        except InputError as error:
            assert (
                "restore from that repository" in str(error)
                and index % len(self.backups) < len(self.backups) - 1
            )
            return
        self.check_restore(report, has_outage)
        for fork in self.cluster.archive.state.forks:  # as its archivers do after the outage
            write_fork_record(open_store(fork.url), fork, report["repository"])
        self.enrol_device(0)

    @rule(abandons_forks=st.booleans())
    def take_over(self, abandons_forks):
        if report := self.run_takeover(self.cluster.take_over, abandons_forks):
            self.check_restore(report, has_outage=False)

    def check_restore(self, report, has_outage):
        shutil.rmtree(self.cluster.root / "state", ignore_errors=True)
        self.directories.append(self.cluster.directory)
        assert ("is missing" in report["warning"]) == has_outage
        if not has_outage:
            names = self.cluster.read_state()[0]
            for name, url in self.confirmed_urls.items():
                is_named = url not in self.urls and f"repository={url}" in report["warning"]
                assert name in names or is_named, "silently lost a confirmed write"
            assert report["version"] > self.max_version
        self.max_version = max(self.max_version, report["version"])

    def teardown(self):
        self.take_over(abandons_forks=False)
        self.take_over(abandons_forks=True)
        shutil.rmtree(self.cluster.root)


@pytest.mark.slow
def test_every_restore_has_or_names_every_confirmed_change(tmp_path_factory, monkeypatch):
    outcomes = set()
    run_state_machine_as_test(
        lambda: ForkMachine(tmp_path_factory.mktemp("machine"), monkeypatch, outcomes),
        settings=settings(max_examples=10, stateful_step_count=10),
    )
    assert outcomes == set(itertools.product([False, True], repeat=2))


def create_fork_with_a_late_clock(tmp_path, monkeypatch, *options):
    """Abandon one fork, and create a second whose version is below the repository's."""
    machine = ForkMachine(tmp_path, monkeypatch, set())
    machine.restore_backup(0, has_outage=True, abandons_forks=False)
    machine.take_over(abandons_forks=True)
    cluster = machine.cluster
    shift_fork_clock(monkeypatch, -7200)
    with suspend_repository(cluster):
        report = cluster.restore_backup(machine.backups[0], "--fork", *options)
    assert report["version"] < machine.max_version
    return cluster, report


def publish_fork_record(cluster, report):
    [fork] = cluster.archive.state.forks
    write_fork_record(open_store(fork.url), fork, report["repository"])
    shutil.rmtree(cluster.root / "state")


@pytest.mark.parametrize("is_record_local", [False, True])
def test_takeover_is_refused_after_a_second_fork_whose_clock_is_behind(
    tmp_path, monkeypatch, is_record_local
):
    """ci-2 (0.8.0)."""
    cluster, report = create_fork_with_a_late_clock(tmp_path, monkeypatch)
    if not is_record_local:
        publish_fork_record(cluster, report)
    with pytest.raises(InputError, match=f"repository={report['repository']};.*pass --abandon-forks"):
        cluster.take_over()
    cluster.take_over("--abandon-forks")
    cluster.take_over()


def test_takeover_refuses_the_server_key_that_a_fork_with_a_late_clock_replaced(tmp_path, monkeypatch):
    cluster, report = create_fork_with_a_late_clock(tmp_path, monkeypatch, "--replace-server-key")
    publish_fork_record(cluster, report)
    with pytest.raises(InputError, match="replaced this server key"):
        cluster.take_over("--abandon-forks")


def test_takeover_of_release_0_8_0_has_abandoned_the_forks_below_its_version(tmp_path, monkeypatch):
    machine = ForkMachine(tmp_path, monkeypatch, set())
    machine.restore_backup(0, has_outage=True, abandons_forks=False)
    with monkeypatch.context() as patch:
        patch.setattr(staging, "start_epoch", lambda *arguments: start_epoch(*arguments[:-1]))
        machine.take_over(abandons_forks=True)
    machine.take_over(abandons_forks=False)


def create_fork_from_before_a_move(tmp_path, monkeypatch):
    machine = ForkMachine(tmp_path, monkeypatch, set())
    machine.move_repository()
    machine.restore_backup(0, has_outage=True, abandons_forks=False)
    return machine


def test_takeover_is_refused_after_a_fork_from_before_a_move(tmp_path, monkeypatch):
    """t-losses-1."""
    machine = create_fork_from_before_a_move(tmp_path, monkeypatch)
    for abandons_forks in (False, True, False):
        machine.take_over(abandons_forks)
    assert machine.outcomes == {(False, True), (True, True), (False, False)}


def test_takeover_of_a_fork_ignores_its_own_record(tmp_path, monkeypatch):
    machine = create_fork_from_before_a_move(tmp_path, monkeypatch)
    cluster = machine.cluster
    recovery_key_path = cluster.directory / "authority" / "recovery.key"
    report = cluster.restore_backup(machine.fork_urls[0], "--take-over", "--recovery-key", recovery_key_path)
    assert "lacks the changes" not in report["warning"]


@pytest.mark.parametrize("fault", ["lost", "blocked"])
def test_unreadable_earlier_repository_only_adds_a_warning(tmp_path, monkeypatch, fault):
    machine = create_fork_from_before_a_move(tmp_path, monkeypatch)
    first_url, is_released, list_names = machine.urls[0], threading.Event(), DirectoryStore.list_names

    def list_names_after_release(store, prefix):
        if store.url == first_url:
            is_released.wait()
        return list_names(store, prefix)

    if fault == "lost":
        shutil.rmtree(first_url)
    else:
        monkeypatch.setattr(earlier_forks, "_TIMEOUT_SECONDS", 0.1)
        monkeypatch.setattr(DirectoryStore, "list_names", list_names_after_release)
    try:
        warning = machine.cluster.take_over()["warning"]
    finally:
        is_released.set()
    assert "would be missed" in warning and f"repository={first_url}" in warning


@pytest.mark.parametrize("has_moved", [False, True])
def test_damaged_fork_record_still_refuses_a_takeover(tmp_path, monkeypatch, has_moved):
    machine = ForkMachine(tmp_path, monkeypatch, set())
    if has_moved:
        machine.move_repository()
    machine.restore_backup(0, has_outage=True, abandons_forks=False)
    (path := next(Path(machine.urls[0], "forks").iterdir())).write_bytes(b"{")
    with pytest.raises(InputError, match=f"forks/{path.name} is damaged.*pass --abandon-forks"):
        machine.cluster.take_over()
    assert machine.cluster.take_over("--abandon-forks")["version"] > int(path.name)


def test_damaged_fork_record_hides_no_intact_one(tmp_path, monkeypatch):
    machine = create_fork_from_before_a_move(tmp_path, monkeypatch)
    for name in ("1", "9" * 15):
        Path(machine.urls[0], "forks", name).write_bytes(b"{")
    assert f"repository={machine.fork_urls[0]}" in machine.cluster.take_over("--abandon-forks")["warning"]
