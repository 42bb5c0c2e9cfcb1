"""Seeded fault schedules for the supervisors' decisions.

Every step checks that a new leader has each committed entry, and that a minority cannot commit.
"""

import dataclasses
import os

import pytest

from fleetgrad.config.replica import ReplicaPhase
from fleetgrad.coordinator.membership import remove_replicas
from fleetgrad.server.supervisor import reconciler, recovery
from tests.faults.supervisors.cluster import ModelCluster

SEED_COUNT = int(os.environ.get("FLEETGRAD_MODEL_SEED_COUNT", 20))


def start_cluster(seed):
    cluster = ModelCluster(seed, 3 + 2 * (seed % 2))
    assert cluster.run_until(cluster.is_converged)
    return cluster


def run_steps(cluster, max_count):
    for _ in range(cluster.generator.randrange(max_count)):
        cluster.run_step()
        assert cluster.raft.can_form_quorum(), "one failure cost the quorum"


def change_membership(cluster):
    names = [address.name for address in cluster.membership.list_addresses()]
    if cluster.generator.random() < 0.6:
        cluster.add_replica()
    else:
        cluster.remove_replicas(cluster.generator.sample(names, cluster.generator.choice([1, 1, 2])))


def run_single_faults(seed):
    """One replica at a time fails, and fails again during its recovery, while the membership changes."""
    cluster = start_cluster(seed)
    generator = cluster.generator
    for _ in range(4):
        change_membership(cluster)
        run_steps(cluster, generator.choice([30, 300]))
        name = generator.choice(cluster.membership.list_addresses()).name
        copy = dataclasses.replace(cluster.disks[name])
        for _ in range(generator.choice([1, 2, 3])):
            fault = generator.choice(["pause", "kill", "wipe", "restore"])
            if fault == "pause":
                cluster.paused_names.add(name)
            else:
                cluster.kill_replica(name)
            if fault == "wipe":
                cluster.wipe_disk(name)
            elif fault == "restore":
                cluster.restore_disk(name, copy)
            run_steps(cluster, 150)
            cluster.start_replica(name)
            run_steps(cluster, 150)
        assert cluster.run_until(cluster.is_converged), "the cluster did not recover"
    return cluster


def run_lost_site(seed):
    """A minority is lost for good. The operator removes it, and adds as many replicas."""
    cluster = start_cluster(seed)
    replica_count = len(cluster.configs)
    lost_names = cluster.generator.sample(sorted(cluster.configs), replica_count // 2)
    for name in lost_names:  # They may be in the middle of a rejoin.
        cluster.kill_replica(name)
        cluster.wipe_disk(name)
        cluster.start_replica(name)
    run_steps(cluster, 300)
    for name in lost_names:
        cluster.kill_replica(name)
    assert cluster.run_until(lambda: cluster.are_ready(cluster.supervisors))
    for names in [lost_names] if seed % 4 < 2 else [[name] for name in lost_names]:
        cluster.remove_replicas(names)
        run_steps(cluster, 300)
    assert cluster.run_until(cluster.is_converged), "the lost replicas were not removed"
    for _ in lost_names:
        cluster.add_replica()
        run_steps(cluster, 300)
        assert cluster.run_until(cluster.is_converged), "the new replica did not join"
    assert len(cluster.membership.list_names(ReplicaPhase.ACTIVE)) == replica_count
    assert not set(lost_names) & set(cluster.list_member_names())


def run_overlapping_changes(seed):
    """Replicas are lost, removed and return during other changes. Every accepted change completes."""
    cluster = start_cluster(seed)
    generator = cluster.generator
    for _ in range(4):
        active_names = cluster.membership.list_names(ReplicaPhase.ACTIVE)
        lost_name, other_name = generator.sample(active_names, 2)
        change_membership(cluster)
        run_steps(cluster, generator.choice([1, 30, 300]))
        remaining_names = set(cluster.membership.list_names(ReplicaPhase.ACTIVE)) - {lost_name}
        if len(remaining_names) >= 2:
            cluster.kill_replica(lost_name)
            assert cluster.run_until(lambda names=remaining_names: cluster.are_ready(names))
            if generator.random() < 0.5:
                cluster.remove_replicas([lost_name, other_name])
            for _ in range(100):  # A commit can fail.
                cluster.remove_replicas([lost_name])
                cluster.run_step()
            assert cluster.membership.get_phase(lost_name) is not ReplicaPhase.ACTIVE, "it was refused"
            if generator.random() < 0.5:
                cluster.start_replica(lost_name)
        assert cluster.run_until(cluster.is_converged), "an accepted change did not complete"


def run_abandoned_rejoins(seed):
    """An intact member rejoins after crashes, and the others lose their quorum before it has caught up."""
    cluster = start_cluster(seed)
    for _ in range(3):
        name, *other_names = cluster.generator.sample(sorted(cluster.configs), len(cluster.configs))
        lost_names, supervisor = other_names[: len(other_names) // 2], cluster.supervisors[name]
        supervisor.crash_member()
        for _ in range(2000):
            if not supervisor.is_provisional:
                cluster.run_step()
        for lost_name in lost_names:
            cluster.kill_replica(lost_name)
        assert cluster.run_until(lambda: cluster.are_ready(cluster.supervisors)), "the vote did not return"
        for lost_name in lost_names:
            cluster.start_replica(lost_name)
        assert cluster.run_until(cluster.is_converged)


def run_power_losses(seed):
    """All replicas stop. One keeps the highest log, and any may return as a copy or unable to start."""
    cluster = start_cluster(seed)
    generator = cluster.generator
    for _ in range(3):
        names = [address.name for address in cluster.membership.list_addresses()]
        copies = {name: dataclasses.replace(cluster.disks[name]) for name in names}
        run_steps(cluster, 60)
        if generator.random() < 0.3:
            cluster.raft.append_locally()
        for name in generator.sample(names, len(names)):
            cluster.kill_replica(name)
        highest_name = max(names, key=lambda name: cluster.disks[name].last_entry)
        for name in names:
            if generator.random() < 0.7:
                is_old = name != highest_name and generator.random() < 0.6
                cluster.restore_disk(name, copies[name] if is_old else cluster.disks[name])
            if generator.random() < 0.3:
                generator.choice([cluster.damaged_names, cluster.full_names]).add(name)
        for name in generator.sample(names, len(names)):
            cluster.start_replica(name)
            cluster.run_until(lambda: False, generator.choice([0, 50]))
        cluster.run_until(cluster.is_converged, 500)
        cluster.damaged_names.clear()
        cluster.full_names.clear()
        assert cluster.run_until(cluster.is_converged), "the cluster did not recover after the repairs"
        change_membership(cluster)
        assert cluster.run_until(cluster.is_converged)


def run_seeds(run_schedule, seed_count=SEED_COUNT):
    for seed in range(seed_count):
        try:
            run_schedule(seed)
        except AssertionError as error:
            error.add_note(f"{run_schedule.__name__}({seed=})")
            raise


@pytest.mark.slow
@pytest.mark.parametrize(
    "run_schedule",
    [run_single_faults, run_lost_site, run_overlapping_changes, run_abandoned_rejoins, run_power_losses],
)
def test_schedules_lose_no_entry_and_end_with_one_voter_for_each_replica(run_schedule):
    run_seeds(run_schedule)


def test_late_request_of_a_removed_replica_leaves_no_member():
    cluster = start_cluster(0)
    cluster.kill_replica("replica-0")
    cluster.run_until(lambda: cluster.are_ready(cluster.supervisors))
    cluster.remove_replicas(["replica-0"])
    assert cluster.run_until(cluster.is_converged)
    cluster.apply_request(("add_learner", ["https://host-0:7406"]))
    assert cluster.run_until(lambda: len(cluster.raft.members) == 2)


def test_replica_that_returns_during_its_removal_still_leaves():
    cluster = start_cluster(0)
    cluster.membership = remove_replicas(cluster.membership, ["replica-0"], ["replica-1", "replica-2"])
    for disk in cluster.disks.values():
        disk.membership = cluster.membership
    assert cluster.run_until(cluster.is_converged)


def test_one_schedule_grows_and_shrinks_the_cluster():
    phases = {record.phase for record in run_single_faults(1).membership.records[5:]}
    assert phases and phases <= {ReplicaPhase.ACTIVE, ReplicaPhase.REMOVED}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("module", "name", "replacement", "run_schedule", "message"),
    [
        (recovery, "_list_blocked_names", lambda *_: [], run_power_losses, "lacks a committed entry"),
        (reconciler, "_remove_surplus_voter", lambda _: None, run_single_faults, "quorum|did not recover"),
    ],
)
def test_schedules_detect_a_missing_rule(monkeypatch, module, name, replacement, run_schedule, message):
    monkeypatch.setattr(module, name, replacement)
    with pytest.raises(AssertionError, match=message):
        run_seeds(run_schedule, 200)
