"""Every command's wait, against a model that keeps the devices of each command."""

import random
import time
from dataclasses import dataclass, field

import pytest

from fleetgrad.cli.stop_wait import is_share_stopped
from fleetgrad.config.labels import find_spelling, fold_labels
from fleetgrad.coordinator.entries import COMMAND_ID_SIZE, FormatUpgrade, Revocation
from fleetgrad.coordinator.rollout import (
    compute_threshold,
    compute_threshold_limit,
    find_share,
    may_device_act,
)
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.devices.commands import StopSelection
from tests.server.devices.harness import Cluster

DEVICE_LABELS = [{"type": t, "site": s} for t in ("clinic", "Clinic", "shop") for s in "ab"] * 2
COMMAND_LABELS = [
    {},
    {},
    {"type": "clinic"},
    {"type": "SHOP"},
    {"site": "a"},
    {"type": "clinic", "site": "b"},
]


@dataclass
class Command:
    selection: StopSelection
    denied: set
    """The devices that it selects and puts outside the rollout, at once or by its ramp."""
    own: set
    """Those of them that were in the rollout."""
    outstanding: set
    """Those of them that have held a lease since, and have not acknowledged a stop."""
    acknowledged: set = field(default_factory=set)


class Model:
    def __init__(self, directory, monkeypatch, seed):
        self.rng, self.cluster = random.Random(seed), Cluster(directory, len(DEVICE_LABELS))
        self.coordinator, self.indexes = self.cluster.coordinator, range(len(DEVICE_LABELS))
        monkeypatch.setattr(time, "time", lambda: self.coordinator.now)
        monkeypatch.setattr("os.urandom", self.rng.randbytes)
        self.coordinator.commit(FormatUpgrade(2))
        for index, labels in enumerate(DEVICE_LABELS):
            self.cluster.set_labels([index], **labels)
        self.agent_ids = [compute_agent_id(client.device.name) for client in self.cluster.clients]
        self.leases, self.revoked, self.commands = set(), set(), []
        self.cluster.set_share(1.0)
        self.poll_devices(self.indexes)

    def list_permitted_devices(self):
        rollout = self.coordinator.state.rollout
        permitted = {i for i in self.indexes if may_device_act(rollout, self.agent_ids[i], DEVICE_LABELS[i])}
        return permitted - self.revoked

    def is_above_share(self, index, fraction):
        threshold = compute_threshold(self.coordinator.state.rollout.key, self.agent_ids[index])
        return threshold >= compute_threshold_limit(fraction)

    def add_command(self, selection, denied, permitted):
        self.commands.append(Command(selection, denied, denied & permitted, denied & self.leases))

    def set_share(self):
        labels, permitted = self.rng.choice(COMMAND_LABELS), self.list_permitted_devices()
        fraction, seconds = self.rng.choice([0, 0, 0.5, 1, 1]), self.rng.choice([0, 0, 2, 3])
        spellings = {i: find_spelling(DEVICE_LABELS[i], fold_labels(labels)) for i in self.indexes}
        spellings = {i: spelling for i, spelling in spellings.items() if spelling is not None}
        distinct = {tuple(s.items()): s for s in (labels, *spellings.values())}.values()
        command_id = self.coordinator.state.head_index.to_bytes(COMMAND_ID_SIZE)
        indexes = [self.cluster.set_share(fraction, seconds, s, command_id=command_id) for s in distinct]
        rollout = self.coordinator.state.rollout  # a positive share does not select an excluded device
        selected = [i for i in spellings if find_share(rollout, DEVICE_LABELS[i]).fraction == fraction]
        denied = {i for i in selected if self.is_above_share(i, fraction)}
        self.add_command(StopSelection(indexes[0], labels, indexes[-1]), denied, permitted)

    def revoke_device(self):
        index, permitted = (
            self.rng.choice(sorted(set(self.indexes) - self.revoked)),
            self.list_permitted_devices(),
        )
        self.coordinator.commit(Revocation([index + 1]))
        self.revoked.add(index)
        self.add_command(StopSelection(self.coordinator.state.head_index), {index}, permitted)

    def poll_devices(self, indexes):
        for index in indexes:
            self.coordinator.now -= 29
            reply = self.cluster.fetch_policy(index)
            if getattr(reply, "may_act", False):
                self.leases.add(index)
                continue
            self.cluster.clients[index].request(stop_token=reply.stop_token)
            for command in self.commands:
                if index in self.leases & command.denied:
                    command.acknowledged.add(index)
                command.outstanding.discard(index)
            self.leases.discard(index)
        for command in self.commands:  # a ramp grants leases until its step
            command.outstanding |= (command.own & self.leases) - command.acknowledged
        self.cluster.summarize_rollout()

    def run_action(self):
        choice, ramps = self.rng.random(), self.cluster.list_running_ramps()
        if choice < 0.4:
            self.set_share()
        elif choice < 0.45:
            self.revoke_device()
        elif choice < 0.55:
            self.coordinator.now += 700
        elif choice < 0.75 and ramps:
            self.cluster.advance_ramp(self.rng.choice(ramps))
        else:
            self.poll_devices(self.rng.sample(self.indexes, self.rng.randint(1, len(self.indexes))))

    def check_counts(self):
        for command in self.commands[-5:]:
            self.check_progress(command, self.cluster.summarize_rollout(command.selection).stop)
        if self.commands and (command := self.commands[-1]).own:
            stop = self.cluster.summarize_rollout().stop  # of `rollout show --wait`
            self.check_progress(command, stop)

    def check_progress(self, command, stop):
        open_count = stop.online_unstopped_count + stop.offline_unstopped_count + stop.scheduled_count
        stopped_count = stop.stopped_count + stop.offline_stopped_count
        assert stopped_count <= len(command.acknowledged)
        assert open_count + stop.resumed_count >= len(command.outstanding)
        if command.outstanding and not command.acknowledged:
            assert not is_share_stopped(stop, 0.5)
        if command is self.commands[-1]:
            assert stopped_count == len(command.acknowledged & command.own)

    def check_completion(self):
        """A wait succeeds once every device has polled, unless a later command lets a device act."""
        while ramps := self.cluster.list_running_ramps():
            self.cluster.advance_ramp(ramps[0])
        self.poll_devices(self.indexes)
        rollout = self.coordinator.state.rollout
        assert (
            self.leases
            == {
                i
                for i in self.indexes
                if not self.is_above_share(i, find_share(rollout, DEVICE_LABELS[i]).fraction)
            }
            - self.revoked
        )
        if self.commands:
            assert is_share_stopped(self.cluster.summarize_rollout(self.commands[-1].selection).stop, 1)
        self.cluster.set_share(0.0)
        self.poll_devices(self.indexes)
        for command in self.commands:
            assert is_share_stopped(self.cluster.summarize_rollout(command.selection).stop, 1)


@pytest.mark.parametrize("seed", range(20))
def test_wait_counts_the_devices_of_its_command(tmp_path, monkeypatch, seed):
    model = Model(tmp_path, monkeypatch, seed)
    for _ in range(30):
        model.run_action()
        model.check_counts()
    model.check_completion()
