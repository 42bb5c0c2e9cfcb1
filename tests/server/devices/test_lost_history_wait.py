"""A wait's result after losses of reports, against a model that knows which devices hold a lease."""

import random
import time

import pytest

from fleetgrad.config.coordinator import MAX_LEASE_HOURS
from fleetgrad.coordinator.entries import MAX_ISOLATION_SECONDS, RestoreKind
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.messages import LEASE_SECONDS
from tests.server.devices.test_stop_wait import Fleet

DEVICE_INDEXES = range(24)
ONLINE_SECONDS = 600
FAULTS = ["takeover", "fork", "empty disks", "old disks", "one empty disk", "crash"]


class Model:
    """Devices reach the cluster only in `poll_devices`. A fork may lack a device with the longest lease."""

    def __init__(self, directory, monkeypatch, seed):
        self.rng, self.fleet = random.Random(seed), Fleet(directory, monkeypatch)
        self.lease_times = dict.fromkeys(DEVICE_INDEXES, time.time())
        self.report_times = dict(self.lease_times)
        """Of each device's last request, if a table still has it."""
        self.fork_time = self.loss_time = 0.0

    @property
    def replicas(self):
        return self.fleet.serving, self.fleet.counting

    def pass_time(self, seconds):
        self.fleet.coordinator.now += seconds
        self.fleet.pass_time(seconds - 60)

    def poll_devices(self, indexes):
        for index in indexes:
            self.fleet.coordinator.now -= 29
            reply = self.fleet.fetch_policy(index)
            if reply.stop_token:
                self.fleet.clients[index].request(stop_token=reply.stop_token)
            self.report_times[index] = time.time()
            if reply.may_act:
                self.lease_times[index] = time.time()
            else:
                self.lease_times.pop(index, None)
        self.fleet.summarize_rollout()

    def run_fleet(self, indexes, poll_count):
        for _ in range(poll_count):
            self.pass_time(120)
            self.poll_devices(indexes)

    def sample_devices(self):
        return self.rng.sample(DEVICE_INDEXES, self.rng.choice([1, 2, 4, 13, 23, 24]))

    def inject_fault(self, fault):
        if fault == "old disks":
            for replica in self.replicas:
                replica.shut_down()
                replica.restart_processes()
            disks, report_times = [r.copy_disk() for r in self.replicas], dict(self.report_times)
            self.run_fleet(self.sample_devices(), 12)
            for replica, files in zip(self.replicas, disks, strict=True):
                replica.replace_disk(files, is_rejoin=True)
            self.report_times = {i: t for i, t in report_times.items() if t == self.report_times[i]}
        elif fault == "crash":
            for replica in self.replicas:
                replica.table.save_checkpoint()
                replica.restart_processes()
        elif fault == "one empty disk":
            self.fleet.serving.replace_disk({}, is_rejoin=True)
            self.fleet.serving.synchronize_table(self.replicas)
        elif fault == "empty disks":
            self.report_times = {}
            for replica in self.replicas:
                replica.replace_disk({}, is_rejoin=True)
        else:
            self.report_times = {}
            self.fleet.restore_cluster(RestoreKind.COPY if fault == "fork" else RestoreKind.TAKEOVER)
        if fault == "fork":
            self.fork_time = time.time()
        if fault not in ("crash", "one empty disk"):
            self.loss_time = time.time()

    def is_wait_successful(self, entry_index):
        try:
            self.fleet.wait_for_stop(entry_index, {} if entry_index else None)
        except FleetgradError:
            return False
        return True

    def check_success(self, entry_index, command_time):
        """Only a retained report from over 10 minutes before the command excuses a device with a lease."""
        if self.is_wait_successful(entry_index):
            assert not self.fork_time or time.time() > self.fork_time + MAX_LEASE_HOURS * 3600
            awaited_indexes = [
                index
                for index, lease_time in self.lease_times.items()
                if lease_time + LEASE_SECONDS > time.time()
                and self.report_times.get(index, command_time) > command_time - ONLINE_SECONDS
            ]
            assert len(awaited_indexes) <= 0.05 * len(DEVICE_INDEXES)

    def stop_fleet(self, online_indexes):
        """Return the index and time of a stop, once all of `online_indexes` have acknowledged it."""
        entry_index, command_time = self.fleet.set_share(0.0), time.time()
        for indexes in ([], online_indexes[:1], online_indexes[1:]):
            self.poll_devices(indexes)
            self.check_success(entry_index, command_time)
        return entry_index, command_time

    def run_incident(self, fault):
        self.fleet.set_share(1.0)
        self.run_fleet(self.sample_devices(), self.rng.choice([1, 6]))
        self.inject_fault(fault)
        online_indexes, fault_time = self.sample_devices(), time.time()
        if fault in ("takeover", "fork"):
            self.run_fleet(online_indexes, self.rng.choice([0, 1, 6]))
            self.check_success(0, fault_time)
        if poll_count := self.rng.choice([0, 1, 6]):
            self.fleet.set_share(1.0)
            self.pass_time(self.rng.choice([60, 60, 86400, LEASE_SECONDS - 7200]))
            self.run_fleet(online_indexes, poll_count)
        entry_index, command_time = self.stop_fleet(online_indexes)
        self.run_fleet(online_indexes, 6)
        self.check_success(entry_index, command_time)

    def check_plain_stop(self):
        """An offline majority is omitted once it has reported, or once its lost leases have expired."""
        if self.fork_time:
            self.pass_time(1.01 * (MAX_LEASE_HOURS * 3600 + MAX_ISOLATION_SECONDS))
        self.fleet.set_share(1.0)
        if self.rng.random() < 0.5:
            self.run_fleet(DEVICE_INDEXES, 1)
        elif self.loss_time:
            self.pass_time(1.01 * (LEASE_SECONDS + MAX_ISOLATION_SECONDS))
        self.run_fleet(online_indexes := self.rng.sample(DEVICE_INDEXES, 3), 12)
        assert self.is_wait_successful(self.stop_fleet(online_indexes)[0])


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("fault", FAULTS)
def test_wait_succeeds_only_on_evidence(tmp_path, monkeypatch, fault, seed):
    model = Model(tmp_path, monkeypatch, f"{fault} {seed}")
    for incident_fault in (fault, *model.rng.sample(FAULTS, seed % 3)):
        model.run_incident(incident_fault)
    model.check_plain_stop()
