"""A state machine of backups, outages and restores, each on a new machine, through the command line.

`test_takeover_model.py` interleaves the steps of takeovers. This one covers the choice between a takeover and
a fork.
"""

import contextlib
import itertools
import shutil

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, rule, run_state_machine_as_test

from fleetgrad.errors import InputError
from fleetgrad.repository.errors import FencedError
from fleetgrad.repository.forks import write_fork_record
from fleetgrad.repository.stores import open_store
from tests.deployment.restore.harness import suspend_repository
from tests.server.operator_harness import ArchiveCluster

indexes = st.integers(0, 3)


class ForkMachine(RuleBasedStateMachine):
    def __init__(self, root, monkeypatch):
        super().__init__()
        monkeypatch.setenv("XDG_STATE_HOME", str(root / "state"))
        self.cluster, self.numbers = ArchiveCluster(root, monkeypatch), itertools.count()
        self.directories, self.backups = [self.cluster.directory], [self.cluster.create_backup()]
        self.confirmed_urls, self.max_version = {}, 0
        """The repository that confirmed the enrolment of each device."""

    def select_cluster(self, index):
        self.cluster.open_cluster(self.directories[-1 - index % len(self.directories)])
        return self.cluster.archive.state.repository.url

    @rule(index=indexes)
    def enrol_device(self, index):
        url, name = self.select_cluster(index), f"device-{next(self.numbers)}"
        with contextlib.suppress(FencedError):
            self.cluster.run_command("agents", "enrol", self.cluster.write_devices({name: "north"}))
            self.confirmed_urls[name] = url

    @rule(index=indexes)
    def create_backup(self, index):
        if self.select_cluster(index) == self.cluster.repository_url:
            self.backups.append(self.cluster.create_backup(f"backup-{next(self.numbers)}"))

    @rule(index=indexes, has_outage=st.booleans())
    def restore_backup(self, index, has_outage):
        options = ["--fork"] if has_outage else ["--take-over", "--abandon-forks"]
        try:
            with suspend_repository(self.cluster) if has_outage else contextlib.nullcontext():
                report = self.cluster.restore_backup(self.backups[-1 - index % len(self.backups)], *options)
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

    @rule()
    def take_over(self):
        self.check_restore(self.cluster.take_over("--abandon-forks"), has_outage=False)

    def check_restore(self, report, has_outage):
        shutil.rmtree(self.cluster.root / "state", ignore_errors=True)
        self.directories.append(self.cluster.directory)
        assert ("is missing" in report["warning"]) == has_outage
        if not has_outage:
            names = self.cluster.read_state()[0]
            for name, url in self.confirmed_urls.items():
                is_named = url != self.cluster.repository_url and f"repository={url}" in report["warning"]
                assert name in names or is_named, "silently lost a confirmed write"
            assert report["version"] > self.max_version
        self.max_version = max(self.max_version, report["version"])

    def teardown(self):
        self.take_over()
        shutil.rmtree(self.cluster.root)


@pytest.mark.slow
def test_every_restore_has_or_names_every_confirmed_change(tmp_path_factory, monkeypatch):
    run_state_machine_as_test(
        lambda: ForkMachine(tmp_path_factory.mktemp("machine"), monkeypatch),
        settings=settings(max_examples=10, stateful_step_count=10),
    )
