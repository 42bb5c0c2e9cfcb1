"""A state machine of writes, lost replies, outages, clones, tests, and concurrent and killed takeovers.

It runs the product's archives, write planning, uploader and takeover. Each command is a thread that stops
before and after every write to the store, so Hypothesis chooses the interleaving, and where a process dies.
"""

import contextlib
import itertools
import queue
import sqlite3
import threading
from functools import partial
from pathlib import Path

import pytest
from hypothesis import Phase, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, precondition, rule, run_state_machine_as_test

from fleetgrad.coordinator.entries import Device, RepositoryChange, RestoreKind
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.restore.takeover import fence_repository, start_epoch
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.errors import FencedError, UnreachableRepositoryError
from fleetgrad.repository.log import create_repository, open_repository
from fleetgrad.repository.objects import Deployment, Secrets
from fleetgrad.repository.uploader import Uploader
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_download import download_log
from tests.repository.stores import MemoryStore
from tests.server.harness import JOB

RECOVERY_KEY, SECRETS, DEPLOYMENT = bytes([1]) * 32, Secrets(bytes([2]) * 32), Deployment(())
DEVICES = [Device(name, derive_public_key(name.encode() * 32)) for name in "ab"]
WRITES = {
    "revoke a": lambda write_id: api.RevokeDevices(write_id, ["a"], ""),
    "revoke b": lambda write_id: api.RevokeDevices(write_id, ["b"], ""),
    "pause": lambda write_id: api.SetPause(write_id, "model"),
    "start": lambda write_id: api.SetRollout(write_id, 1.0, {}, False, ""),
    "exclude": lambda write_id: api.SetRollout(write_id, 0.0, {"site": "north"}, False, ""),
    "configure": lambda write_id: api.ConfigureTraining(write_id, {"max_version_lag": 7}),
    "roll back": lambda write_id: api.RollBackPolicy(write_id, 0, ""),
}
indexes, step_counts = st.integers(0, 3), st.sampled_from([1, 1, 2, 3, 4, 100])


class ProcessKilled(BaseException):
    pass


class Process:
    """Runs `function(self)` only during `run_steps`."""

    def __init__(self, function):
        self.is_running = True
        self._signals, self._results = queue.SimpleQueue(), queue.SimpleQueue()
        threading.Thread(target=self._run_function, args=(function,), daemon=True).start()

    def _run_function(self, function):
        failure = None
        try:
            with contextlib.suppress(ProcessKilled, UnreachableRepositoryError, FencedError):
                self._wait_for_signal()
                function(self)
        except Exception as error:
            failure = error
        self.is_running = False
        self._results.put(failure)

    def _wait_for_signal(self):
        if error := self._signals.get():
            raise error

    def yield_control(self):
        self._results.put(None)
        self._wait_for_signal()

    def run_steps(self, step_count, error=None):
        for _ in range(step_count):
            if self.is_running:
                self._signals.put(error)
                if failure := self._results.get():
                    raise failure


class SteppedStore(MemoryStore):
    process = None

    def create_object(self, key, data):
        self.process.yield_control()
        is_created = super().create_object(key, data)
        self.process.yield_control()
        return is_created


class Cluster:
    def __init__(self, archive, objects):
        self.archive, self.objects = archive, objects
        self.is_isolated = False
        self.idle_uploaders = []
        """Like an archiver's, an uploader keeps its cached head between writes, also after an error."""


class TakeoverMachine(RuleBasedStateMachine):
    def __init__(self, genesis):
        super().__init__()
        self.objects, self.processes, self.commit_ids = {}, [], itertools.count()
        self.confirmed_entries = set()
        """The head of each confirmed write. By the hash chain, a log with it has all earlier ones."""
        self.takeovers = []
        archive = self.create_archive([genesis])
        self.commit_write(archive, lambda write_id: api.EnrolDevices(write_id, DEVICES))
        repository = create_repository(
            MemoryStore(self.objects), derive_public_key(RECOVERY_KEY), SECRETS, DEPLOYMENT
        )
        link = repository.create_link(0, SECRETS.server_private_key, 0.0)
        archive.append_entries([create_entry(archive.state, RepositoryChange(link), 0.0)])
        Uploader(repository, 0, DEPLOYMENT).upload_log(archive)
        self.clusters = [Cluster(archive, self.objects)]

    def create_archive(self, entries=()):
        archive = Archive(Path("unused"))
        archive.append_entries(entries)
        return archive

    def commit_write(self, archive, create_request):
        """Return whether the write appended an entry."""
        write_id = api.WriteId(next(self.commit_ids).to_bytes(16), archive.head_index)
        entry = plan_write(archive, create_request(write_id)).entry
        archive.append_entries([entry] if entry else [])
        return entry is not None

    def get_cluster(self, index):
        return self.clusters[-1 - index % len(self.clusters)]

    def start_process(self, function, step_count):
        self.processes.append(Process(function))
        self.resume_process(-1, step_count)

    def confirm_write(self, process, cluster, has_entry):
        store, uploader = cluster.idle_uploaders.pop() if cluster.idle_uploaders else (None, None)
        if store is None:
            store, epoch = SteppedStore(cluster.objects), cluster.archive.state.repository.epoch
            uploader = Uploader(open_repository(store, RECOVERY_KEY), epoch, DEPLOYMENT)
        store.process, store.is_reachable = process, not cluster.is_isolated
        try:
            uploader.upload_log(cluster.archive)
        finally:
            cluster.idle_uploaders.append((store, uploader))

    def fence_old_cluster(self, repository, archive):
        return fence_repository(repository, archive, SECRETS, DEPLOYMENT)

    @rule(index=indexes, name=st.sampled_from(list(WRITES)), step_count=step_counts)
    def run_write(self, index, name, step_count):
        archive = (cluster := self.get_cluster(index)).archive

        def write(process):
            has_entry = self.commit_write(archive, WRITES[name])
            head = (
                archive.state.repository.epoch,
                archive.head_index,
                *archive.read_entries(archive.head_index, 1),
            )
            self.confirm_write(process, cluster, has_entry)
            self.confirmed_entries.add(head)

        self.start_process(write, step_count)

    @rule(index=indexes, step_count=step_counts)
    def restore_backup(self, index, step_count):
        """The backup may have unconfirmed entries, or be that of a replaced cluster."""
        archive = self.get_cluster(index).archive
        self.take_over(step_count, archive.read_entries(1, archive.head_index))

    @rule(step_count=step_counts)
    def take_over(self, step_count, backup_entries=()):
        def restore(process):
            store, archive = SteppedStore(self.objects), self.create_archive(backup_entries)
            store.process = process
            try:
                download_log(repository := open_repository(store, RECOVERY_KEY), archive)
                fence = self.fence_old_cluster(repository, archive)
            except InputError as error:
                assert backup_entries and "restore from that repository" in str(error)
                return
            old_state = archive.state
            start_epoch(repository, archive, fence, SECRETS.server_private_key)
            assert archive.state.rollout.fraction == 0 and archive.state.config == old_state.config
            assert archive.state.operator_pause_reason == old_state.operator_pause_reason
            self.takeovers.append((fence.epoch, archive.state.version, archive))
            self.clusters.append(Cluster(archive, store.objects))

        self.start_process(restore, step_count)

    @precondition(lambda self: self.processes)
    @rule(index=indexes, step_count=step_counts)
    def resume_process(self, index, step_count):
        self.processes[index % len(self.processes)].run_steps(step_count)
        self.processes = [process for process in self.processes if process.is_running]

    @precondition(lambda self: self.processes)
    @rule(index=indexes, error_type=st.sampled_from([ProcessKilled, UnreachableRepositoryError]))
    def interrupt_process(self, index, error_type):
        """An unreachable store loses the request before a write, and the reply after it."""
        self.processes[index % len(self.processes)].run_steps(1, error_type())
        self.resume_process(index, 0)

    @rule(index=indexes)
    def toggle_outage(self, index):
        self.get_cluster(index).is_isolated ^= True

    @rule(index=indexes)
    def clone_cluster(self, index):
        cluster = self.get_cluster(index)
        entries = cluster.archive.read_entries(1, cluster.archive.head_index)
        self.clusters.append(Cluster(self.create_archive(entries), cluster.objects))

    @rule(name=st.sampled_from(list(WRITES)))
    def run_test_cluster(self, name):
        objects, archive = dict(self.objects), self.create_archive()
        download_log(open_repository(MemoryStore(self.objects), RECOVERY_KEY), archive)
        archive.append_entries(create_restore_entries(archive, RestoreKind.TEST, 0.0))
        self.commit_write(archive, WRITES[name])
        assert archive.state.repository is None and self.objects == objects

    def teardown(self):
        while self.processes:
            self.resume_process(-1, 100)
        takeover_count = len(self.takeovers)
        self.take_over(100)
        assert len(self.takeovers) == takeover_count + 1, "an undisturbed takeover failed"
        for epoch, version, archive in self.takeovers:
            for entry_epoch, index, data in self.confirmed_entries:
                assert entry_epoch >= epoch or archive.read_entries(index, 1) == [data], (
                    "lost a confirmed write"
                )
            self.check_first_version(epoch, version)

    def check_first_version(self, epoch, version):
        states = [cluster.archive.state for cluster in self.clusters]
        assert all(state.version < version for state in states if state.repository.epoch < epoch)


class UnarchivedRepeatMachine(TakeoverMachine):
    """Unsafe: a write that changes nothing is confirmed without an upload."""

    def confirm_write(self, process, cluster, has_entry):
        if has_entry:
            super().confirm_write(process, cluster, has_entry)


class SeparateFenceMachine(TakeoverMachine):
    """Unsafe: the fence is a separate object, which a writer reads before it appends to its own sequence."""

    def confirm_write(self, process, cluster, has_entry):
        if cluster.objects is not self.objects:
            raise FencedError
        super().confirm_write(process, cluster, has_entry)

    def check_first_version(self, epoch, version):
        """This variant also reuses versions, which would end the search before it finds a lost write."""

    def fence_old_cluster(self, repository, archive):
        repository.store.objects = self.objects = dict(self.objects)
        return super().fence_old_cluster(repository, archive)


@pytest.fixture
def run_machine(monkeypatch, tmp_path):
    connect = partial(sqlite3.connect, ":memory:", isolation_level=None, check_same_thread=False)
    monkeypatch.setattr(sqlite3, "connect", lambda *arguments, **options: connect())
    monkeypatch.chdir(tmp_path)
    genesis = create_genesis_entry(JOB)

    def run_examples(machine_type, example_count, **options):
        configuration = settings(max_examples=example_count, stateful_step_count=25, **options)
        run_state_machine_as_test(lambda: machine_type(genesis), settings=configuration)

    return run_examples


@pytest.mark.parametrize("example_count", [20, pytest.param(200, marks=pytest.mark.slow)])
def test_every_takeover_has_every_confirmed_write_and_a_higher_version(run_machine, example_count):
    run_machine(TakeoverMachine, example_count)


@pytest.mark.slow
@pytest.mark.parametrize("machine_type", [UnarchivedRepeatMachine, SeparateFenceMachine])
def test_unsafe_variant_loses_a_confirmed_write(run_machine, machine_type):
    with pytest.raises(AssertionError, match="lost a confirmed write"):
        run_machine(machine_type, 500, phases=[Phase.generate], report_multiple_bugs=False)
