"""Real agents, gateways and tables under random faults: no device that acts is missing from the counts."""

import numpy as np
import pytest
from hypothesis import HealthCheck, Phase, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fleetgrad.coordinator import sessions
from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    LabelShare,
    RestoreKind,
    Revocation,
    Rollout,
    Round,
)
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import may_device_act
from fleetgrad.coordinator.state import create_entry
from fleetgrad.protocol.codec import decode_request, encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key, read_agent_id
from fleetgrad.server.devices import permissions
from fleetgrad.server.devices.leases import classify_devices
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.agent.harness import REPLICA_COUNT, SMALL_SPEC, Controller, World
from tests.server.devices.harness import Replica

LEASE_SECONDS = 1500
DEVICE_COUNT = 4
DEVICES, REPLICAS = st.integers(0, DEVICE_COUNT - 1), st.integers(0, REPLICA_COUNT - 1)
COMMANDS = {
    "set_rollout": st.sampled_from([0.0, 0.0, 0.5, 1.0, 1.0]),
    "roll_back_policy": st.just(0),
    "revoke_device": DEVICES,
    "toggle_label": DEVICES,
}
FAULTS = {
    **dict.fromkeys(("toggle_link", "reboot_device", "restart_agent"), DEVICES),
    **dict.fromkeys(("crash_replica", "restart_replica", "revert_disk", "copy_page", "copy_pages"), REPLICAS),
    "install_peer_disk": REPLICAS,
    "restore_cluster": st.integers(0, 6),
}
SETTINGS = settings(deadline=None, phases=[Phase.generate], suppress_health_check=list(HealthCheck))


def generate_steps(*event_groups):
    events = (
        st.sampled_from(sorted(g)).flatmap(lambda n, g=g: st.tuples(st.just(n), g[n])) for g in event_groups
    )
    return st.lists(
        st.tuples(st.one_of(*events), st.sampled_from([0, 2, 40, 300, 800])), min_size=6, max_size=16
    )


@pytest.fixture(autouse=True)
def short_leases(monkeypatch):
    monkeypatch.setattr(permissions, "EXPIRY_SECONDS", LEASE_SECONDS)
    monkeypatch.setattr(permissions, "MAX_ISOLATION_SECONDS", 0)
    monkeypatch.setattr(sessions, "MAX_SESSIONS", 2)


class RestorableController(Controller):
    def record_policy(self, name, policy, now):
        """A reply that was in flight at a restore can install a version that the log no longer has."""


class Fleet(World):
    """Device 0 has firmware without sections. Entries have random wall-clock times."""

    def __init__(self, directory, delay_seconds, loss, fraction=1.0):
        self.rng, self.round_time = np.random.default_rng(0), 0.0
        self.directory, self.disks = directory, {}
        super().__init__(SMALL_SPEC, round_seconds=100, min_window_rounds=2, max_window_rounds=2)
        self.set_rollout(fraction)
        self.devices = [
            RestorableController(self, f"device-{i}", delay_seconds, 1.0, loss, lease_seconds=LEASE_SECONDS)
            for i in range(DEVICE_COUNT)
        ]
        self.min_restored_index = self.archive.head_index
        self.run_for(delay_seconds * 5)

    def commit_entry(self, body):
        if self.archive.head_index == 1:  # a worker that started after an enrolment would have a gap
            self.replicas = [Replica(self.directory, self, index) for index in range(REPLICA_COUNT)]
        if isinstance(body, Round):
            body, self.round_time = replace(body, elapsed_seconds=self.now - self.round_time), self.now
        self.archive.append_entries([create_entry(self.archive.state, body, self.rng.uniform(0, 4e9))])
        for gateway in self.gateways:
            gateway.follow_log(self.now)

    def deliver_request(self, replica_index, datagram, host, send):
        identity = self.devices[0].identity
        if (agent_id := read_agent_id(datagram)) == compute_agent_id(identity.name):
            keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
            nonce, plaintext = keys.open_request(datagram)
            request = decode_request(plaintext)
            request.has_sections = False
            datagram = keys.seal_request(
                agent_id, nonce, encode_request(request).ljust(len(plaintext), b"\0")
            )
        super().deliver_request(replica_index, datagram, host, send)

    def set_rollout(self, fraction):
        self.commit_entry(Rollout(bytes(16), fraction, (LabelShare({"type": "hospital"}, 0.0),)))

    def roll_back_policy(self, version):
        self.commit_entry(create_rollback(self.archive, version, ""))

    def revoke_device(self, index):
        self.commit_entry(Revocation([self.devices[index].agent_index]))

    def get_labels(self, device):
        record = self.archive.find_agent(compute_agent_id(device.identity.name))
        return {} if record.labels_json == "{}" else {"type": "hospital"}

    def toggle_label(self, index):
        identity, labels = (
            self.devices[index].identity,
            {} if self.get_labels(self.devices[index]) else {"type": "hospital"},
        )
        self.commit_entry(Enrolment([Device(identity.name, derive_public_key(identity.private_key), labels)]))

    def toggle_link(self, index):
        self.devices[index].loss = 0.3 if self.devices[index].loss == 1 else 1

    def reboot_device(self, index):
        self.devices[index].start_agent()

    def restart_agent(self, index):
        self.devices[index].restart_process()

    def crash_replica(self, index):
        self.replicas[index].restart_processes()

    def restart_replica(self, index):
        self.replicas[index].shut_down()
        self.replicas[index].restart_processes()
        self.disks[index] = self.replicas[index].copy_disk()

    def revert_disk(self, index):
        self.replicas[index].replace_disk(self.disks.get(index, {}), is_rejoin=True)

    def install_peer_disk(self, index):
        self.replicas[index].replace_disk(self.replicas[index].copy_peer_disk(self.replicas[index - 1]))

    def grant_leases(self):
        """No table is updated meanwhile. The devices then go offline."""
        self.set_rollout(1.0)
        self.run_for(700)
        for device in self.devices:
            device.loss = 1

    def lose_grants_with_disks(self, is_empty):
        disks = [{} if is_empty else replica.copy_disk() for replica in self.replicas]
        self.grant_leases()
        for replica, files in zip(self.replicas, disks, strict=True):
            replica.replace_disk(files)

    def lose_grants_with_whole_runs(self, _):
        for index in range(REPLICA_COUNT):
            self.replicas[index].shut_down()
            self.disks[index] = self.replicas[index].copy_disk()
            self.replicas[index].start_worker()
        self.grant_leases()
        for index in range(REPLICA_COUNT):
            self.revert_disk(index)

    def lose_grants_with_the_log(self, _):
        head_index = self.archive.head_index
        self.grant_leases()
        self.restore_cluster(self.archive.head_index - head_index)

    def copy_page(self, index):
        self.replicas[index].copy_page(self.replicas[index - 1])

    def copy_pages(self, index):
        self.replicas[index].synchronize_table(self.replicas)

    def restore_cluster(self, lost_count):
        entries = self.archive.read_entries(
            1, max(self.archive.head_index - lost_count, self.min_restored_index)
        )
        self.archive = Archive(IN_MEMORY)
        self.archive.append_entries(entries)
        self.archive.append_entries(create_restore_entries(self.archive, RestoreKind.COPY, 0.0))
        self.min_restored_index, self.disks = self.archive.head_index, {}
        self.replicas = [
            Replica(self.directory, self, i, str(self.min_restored_index)) for i in range(REPLICA_COUNT)
        ]

    def check_counts(self):
        rollback_version, rows = (
            self.archive.find_rollback_version(),
            np.array([d.agent_index for d in self.devices]),
        )
        for replica in self.replicas:
            replica.update_table()
            states = replica.run_query(classify_devices, rows)
            for index, device in enumerate(self.devices):
                policy, agent_id = (
                    device.agent.get_policy(device.get_clock_time()),
                    compute_agent_id(device.identity.name),
                )
                if policy and policy.may_act:
                    is_in_rollout = may_device_act(
                        self.archive.state.rollout, agent_id, self.get_labels(device)
                    )
                    is_in_rollout &= not self.archive.find_agent(agent_id).is_revoked
                    assert is_in_rollout or states.is_unstopped[index]
                    assert policy.version >= rollback_version or states.is_rolled_back[index]

    def run_steps(self, steps):
        for (name, argument), seconds in steps:
            getattr(self, name)(argument)
            for share in (0, 0.2, 0.8):
                self.run_for(share * seconds)
                self.copy_pages(0)
                self.check_counts()


@pytest.mark.slow
@settings(SETTINGS, max_examples=40)
@given(generate_steps(COMMANDS, FAULTS), st.sampled_from([1, 30, 300]), st.sampled_from([0, 0.4]))
def test_acting_devices_are_a_subset_of_the_counted_ones(tmp_path_factory, steps, delay_seconds, loss):
    Fleet(tmp_path_factory.mktemp("fleet"), delay_seconds, loss).run_steps(steps)


@pytest.mark.slow
@pytest.mark.parametrize(
    "last_fault", ["lose_grants_with_disks", "lose_grants_with_whole_runs", "lose_grants_with_the_log"]
)
@settings(SETTINGS, max_examples=12)
@given(generate_steps(COMMANDS, FAULTS), st.integers(0, 6), st.booleans())
def test_offline_devices_are_counted_until_their_lost_leases_expire(
    tmp_path_factory, last_fault, steps, step_count, is_empty
):
    """Random steps rarely leave a device offline for a whole lease that no table has recorded."""
    fleet = Fleet(tmp_path_factory.mktemp("fleet"), 1, 0, fraction=0.0)
    commands = [(("set_rollout", 0.0), 0), *[(("copy_pages", 1), LEASE_SECONDS / 5)] * 5]
    fleet.run_steps([*steps[:step_count], ((last_fault, is_empty), 0), *commands])


@settings(SETTINGS, max_examples=5)
@given(generate_steps(COMMANDS))
def test_counts_reach_zero_without_faults_before_any_lease_expires(tmp_path_factory, steps):
    fleet = Fleet(tmp_path_factory.mktemp("fleet"), 1, 0)
    fleet.run_steps(
        [*(step for step in steps if step[0] != ("revoke_device", 0)), (("set_rollout", 0.0), 1000)]
    )
    summary = fleet.replicas[0].summarize_rollout()
    assert (summary.unstopped_count, summary.rolled_back_count) == (0, 0)
