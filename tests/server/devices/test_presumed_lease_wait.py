"""stop-9: `--wait` for devices whose leases are presumed, because their records were lost."""

import random
import time
from functools import partial

import pytest
from msgspec.structs import replace

from fleetgrad.cli import stop_wait
from fleetgrad.coordinator.entries import MAX_ISOLATION_SECONDS, RestoreKind, Revocation
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.errors import FleetgradError
from fleetgrad.server.devices.permissions import EXPIRY_SECONDS
from tests.server.devices.test_stop_wait import HOSPITALS, NORTH, SOUTH, Fleet, pass_rounds

FAULTS = ["restore", "rejoin", "rejoin and rollback"]
LOST_REPORTS_ERROR = " of them may be online, because their reports are lost.* can reach this cluster"


def create_stopped_fleet(directory, monkeypatch, fault, online_indexes):
    """All 24 devices have a lease. The last round counts those of `online_indexes` as active."""
    fleet = Fleet(directory, monkeypatch)
    pass_rounds(fleet, online_indexes)
    body = compute_round(fleet.coordinator.archive, fleet.coordinator.learner, []).body
    fleet.coordinator.commit(replace(body, active_count=len(online_indexes)))
    if "rejoin" in fault:  # no table retains the grants
        for replica in (fleet.serving, fleet.counting):
            replica.replace_disk({}, is_rejoin=True)
    if fault == "restore":
        fleet.restore_cluster()
    elif "rollback" in fault:
        fleet.commit_commands("rollback")
    else:
        fleet.set_share(0.0)
    return fleet


@pytest.mark.parametrize("fault", ["none", "restore", "rejoin"])
def test_wait_succeeds_once_every_online_device_has_acknowledged(tmp_path, monkeypatch, fault):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(23))
    fleet.poll_devices(range(23))
    assert fleet.summarize_rollout().unstopped_count == 1
    assert fleet.wait_for_stop().stopped_count == 23


@pytest.mark.parametrize("fault", FAULTS)
def test_first_acknowledgement_after_lost_reports_is_no_success(tmp_path, monkeypatch, fault):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(4))
    fleet.poll_devices([0])
    with pytest.raises(FleetgradError, match=r"1 of 1 online .* 23 of them may be online"):
        fleet.wait_for_stop()


LOST_REPORTS_FAILURE = pytest.mark.xfail(
    strict=True, raises=FleetgradError, reason="stop-9: a wait includes every device whose report is lost"
)


@pytest.mark.parametrize("fault", ["none", *(pytest.param(f, marks=LOST_REPORTS_FAILURE) for f in FAULTS)])
def test_wait_without_a_timeout_succeeds_with_an_offline_majority(tmp_path, monkeypatch, fault):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(4))
    monkeypatch.setattr(time, "sleep", lambda _: pass_rounds(fleet, range(4)))
    stop = fleet.wait_for_stop(timeout_seconds=None)
    assert (stop.stopped_count, stop.offline_unstopped_count) == (4, 20)
    fleet.counting.table.save_checkpoint()
    fleet.counting.open_table()
    assert fleet.wait_for_stop().stopped_count == 4


@pytest.mark.parametrize(("fault", "early_indexes"), [("restore", [0]), *((f, []) for f in FAULTS)])
def test_fleet_that_cannot_reach_the_cluster_is_no_success(tmp_path, monkeypatch, fault, early_indexes):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(8))
    pass_rounds(fleet, early_indexes)
    with pytest.raises(FleetgradError, match=f"2[34]{LOST_REPORTS_ERROR}"):
        fleet.wait_for_stop(timeout_seconds=None)
    fleet.poll_devices(range(5))
    fleet.poll_devices(range(5))
    with pytest.raises(FleetgradError, match="19 of them may be online"):
        fleet.wait_for_stop()
    pass_rounds(fleet, range(23))
    assert fleet.wait_for_stop().stopped_count == 23


@pytest.mark.parametrize("fault", FAULTS)
def test_outage_does_not_count_as_time_for_polls(tmp_path, monkeypatch, fault):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(4))
    fleet.pass_time(40)
    fleet.poll_devices(range(3))
    fleet.poll_devices(range(3))
    fleet.coordinator.now += 3600
    fleet.pass_time(40)
    fleet.poll_devices(range(3))
    with pytest.raises(FleetgradError, match="21 of them may be online"):
        fleet.wait_for_stop()


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("fault", FAULTS)
def test_wait_succeeds_only_after_the_online_devices_have_stopped(tmp_path, monkeypatch, fault, seed):
    """Each online device polls every 200 s, once the cluster is reachable."""
    rng = random.Random(seed)
    online_indexes = rng.sample(range(24), rng.randint(2, 12))
    fleet, first_step = create_stopped_fleet(tmp_path, monkeypatch, fault, online_indexes), rng.randrange(20)
    phases, stopped_indexes = {index: rng.randrange(4) for index in online_indexes}, set()
    for step in range(first_step + 17):
        indexes = [i for i in online_indexes if step >= first_step and phases[i] == step % 4]
        fleet.coordinator.now += 20
        fleet.poll_devices(indexes)
        fleet.pass_time(50)
        stopped_indexes.update(indexes)
        if stopped_indexes != set(online_indexes):
            with pytest.raises(FleetgradError):
                fleet.wait_for_stop()
    pass_rounds(fleet, range(23))
    assert fleet.wait_for_stop().stopped_count == 23


@pytest.mark.parametrize("fault", ["none", "restore", "rejoin"])
def test_repeated_stop_with_an_offline_device_advises_the_wait_for_the_first_one(
    tmp_path, monkeypatch, fault
):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(23))
    index = fleet.set_share(0.0)
    fleet.poll_devices(range(22))
    fleet.fetch_policy(22)
    with pytest.raises(FleetgradError, match="0 of 1 online devices"):
        fleet.wait_for_stop(index, {})
    pass_rounds(fleet, range(23))
    with pytest.raises(FleetgradError, match="use `rollout show --wait`"):
        fleet.wait_for_stop(index, {})
    assert fleet.wait_for_stop().offline_unstopped_count == 1


def test_repeated_stop_does_not_succeed_by_silence_or_by_other_devices(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.set_share(0.0, labels=(labels := {"group": "south"}))
    pass_rounds(fleet, range(21))
    with pytest.raises(FleetgradError, match="3 offline devices may still act"):
        fleet.wait_for_stop(fleet.set_share(0.0, labels=labels), labels)
    fleet.set_share(0.0, labels={"group": "north"})
    fleet.poll_devices(range(21))
    with pytest.raises(FleetgradError, match="3 offline devices may still act"):
        fleet.wait_for_stop(fleet.set_share(0.0, labels=labels), labels)


def test_control_group_does_not_complete_the_stop_of_a_restore(tmp_path, monkeypatch):
    """stop-10: only the device with the label `hospital` was in the rollout."""
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.set_share(0.0)
    fleet.set_share(1.0, labels={"group": "hospital"})
    fleet.poll_devices(range(24))
    fleet.restore_cluster()
    control_indexes = [index for index in range(24) if index not in HOSPITALS]
    for poll_devices in (fleet.poll_devices, partial(pass_rounds, fleet)):
        poll_devices(control_indexes)
        with pytest.raises(FleetgradError, match=r"0 of 0 online .* 1 offline devices may still act"):
            fleet.wait_for_stop()
    fleet.poll_devices(HOSPITALS)
    assert fleet.wait_for_stop().stopped_count == 1


@pytest.mark.parametrize("restore_count", [1, 2])
@pytest.mark.parametrize("active_count", [0, 24])
@pytest.mark.parametrize("reachable_count", [1, 13, 22])
def test_restore_awaits_devices_that_never_reach_the_cluster(
    tmp_path, monkeypatch, restore_count, active_count, reachable_count
):
    """stop-12."""
    fleet = create_stopped_fleet(tmp_path, monkeypatch, "restore", range(active_count))
    for _ in range(restore_count - 1):
        fleet.pass_time(40)
        fleet.restore_cluster()
    pass_rounds(fleet, range(reachable_count))
    pass_rounds(fleet, range(reachable_count))
    with pytest.raises(FleetgradError, match=f" {24 - reachable_count}{LOST_REPORTS_ERROR}"):
        fleet.wait_for_stop(timeout_seconds=None)
    with pytest.raises(FleetgradError):
        fleet.wait_for_stop(fleet.set_share(0.0), {})


def stop_online_devices(fleet, online_indexes):
    """Let every device act, stop them all 20 minutes later, and return the progress of a wait."""
    fleet.set_share(1.0)
    pass_rounds(fleet, online_indexes)
    pass_rounds(fleet, online_indexes)
    index = fleet.set_share(0.0)
    fleet.poll_devices(online_indexes)
    return fleet.wait_for_stop(index, {})


@pytest.mark.parametrize("fault", ["restore", "rejoin"])
def test_later_stop_awaits_a_device_without_a_report_until_its_lease_expires(tmp_path, monkeypatch, fault):
    """stop-17."""
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(4))
    with pytest.raises(FleetgradError, match=f"20{LOST_REPORTS_ERROR}"):
        stop_online_devices(fleet, range(4))
    fleet.pass_time(EXPIRY_SECONDS + MAX_ISOLATION_SECONDS)
    assert stop_online_devices(fleet, range(4)).stopped_count == 4


@pytest.mark.parametrize("fault", ["restore", "rejoin"])
def test_later_stop_does_not_await_offline_devices_that_have_reported(tmp_path, monkeypatch, fault):
    fleet = create_stopped_fleet(tmp_path, monkeypatch, fault, range(4))
    fleet.set_share(1.0)
    fleet.poll_devices(range(24))
    stop = stop_online_devices(fleet, range(4))
    assert (stop.stopped_count, stop.offline_unstopped_count) == (4, 20)


def test_wait_includes_offline_devices_until_it_has_the_records_of_a_majority(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.serving.is_reachable = False
    pass_rounds(fleet, range(1, 24))
    for is_stopped in (False, True):
        if is_stopped:
            fleet.set_share(0.0)
        fleet.clients[0].request(1, stop_token=fleet.fetch_policy(0, gateway_index=1).stop_token)
    with pytest.raises(FleetgradError, match=r"1 of 1 online .* records of replica-0 are missing"):
        fleet.wait_for_stop()


def test_wait_in_a_fork_needs_the_expiry_or_the_exclusion_of_unknown_devices(tmp_path, monkeypatch):
    """stop-17."""
    fleet = Fleet(tmp_path, monkeypatch)
    fleet.restore_cluster(RestoreKind.COPY)
    fleet.poll_devices(range(24))
    with pytest.raises(FleetgradError, match=r"24 of 24 .* lost enrolments.*--known-devices-only"):
        fleet.wait_for_stop()
    assert stop_wait.wait_for_stop(fleet, 1, 0, ignores_unknown_devices=True).stop.stopped_count == 24
    fleet.set_share(1.0)
    fleet.poll_devices(range(24))
    fleet.coordinator.commit(Revocation([24]))
    fleet.poll_devices([23])
    assert fleet.wait_for_stop().stopped_count == 1
    fleet.pass_time(30 * 86400)
    with pytest.raises(FleetgradError, match="lost enrolments"):
        stop_online_devices(fleet, range(4))
    fleet.pass_time(2 * 86400)
    assert stop_online_devices(fleet, range(4)).stopped_count == 4


def test_stop_does_not_succeed_by_an_earlier_one_with_the_same_labels(tmp_path, monkeypatch):
    """stop-13: the earlier stop has no device of the north, which a ramp stops later."""
    fleet, online_indexes = Fleet(tmp_path, monkeypatch), [*HOSPITALS, *SOUTH]
    fleet.set_share(0.0, 600, {"group": "north"})
    fleet.set_share(0.0, keeps_label_shares=True)
    fleet.poll_devices(online_indexes)
    while ramps := fleet.list_running_ramps():
        fleet.advance_ramp(ramps[0])
    pass_rounds(fleet, online_indexes)
    pass_rounds(fleet, online_indexes)
    with pytest.raises(FleetgradError, match=f"{len(NORTH)} offline devices may still act"):
        fleet.wait_for_stop(fleet.set_share(0.0), {})


def test_rejoin_awaits_devices_that_never_reach_the_cluster(tmp_path, monkeypatch):
    """stop-15."""
    fleet = create_stopped_fleet(tmp_path, monkeypatch, "rejoin", range(24))
    pass_rounds(fleet, [0])
    pass_rounds(fleet, [0])
    with pytest.raises(FleetgradError):
        fleet.wait_for_stop()
