"""`--wait` succeeds only by the acknowledgements of its own command's devices."""

import time

import pytest

from fleetgrad.cli import stop_wait
from fleetgrad.coordinator.entries import FormatUpgrade, Revocation
from fleetgrad.errors import FleetgradError
from fleetgrad.server.devices import commands
from fleetgrad.server.devices.commands import StopSelection
from tests.server.devices.harness import Cluster

NORTH, HOSPITALS, SOUTH = range(20), [20], [21, 22, 23]
COMMAND_ID = b"command0"


class Fleet(Cluster):
    """All devices have a lease. It answers as an `AdminClient` does."""

    def __init__(self, directory, monkeypatch):
        super().__init__(directory, 24)
        monkeypatch.setattr(time, "time", lambda: self.coordinator.now)
        self.coordinator.commit(FormatUpgrade(2))
        for group, indexes in (("north", NORTH), ("hospital", HOSPITALS), ("south", SOUTH)):
            self.set_labels(indexes, group=group)
        self.set_share(1.0)
        self.poll_devices(range(24))

    def poll_devices(self, indexes):
        self.coordinator.now += 30
        for index in indexes:
            self.coordinator.now -= 30
            if token := self.fetch_policy(index).stop_token:
                self.clients[index].request(stop_token=token)
        self.summarize_rollout()

    def send_request(self, request, result_type, timeout_seconds):
        selection = StopSelection(request.stop_index, request.stop_labels, request.last_stop_index)
        return self.summarize_rollout(selection if request.stop_index else None)

    def wait_for_stop(self, entry_index=0, labels=None, timeout_seconds=0):
        return stop_wait.wait_for_stop(self, 0.95, timeout_seconds, entry_index, labels).stop


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    return Fleet(tmp_path, monkeypatch)


@pytest.mark.parametrize("south_fractions", [(0.1, 1.0), (1.0, 0.0)])
@pytest.mark.parametrize("is_north_stopped", [False, True])
def test_other_commands_neither_end_nor_prolong_a_wait(fleet, south_fractions, is_north_stopped):
    for fraction, seconds in zip(south_fractions, (0, 600_000), strict=True):
        fleet.set_share(fraction, seconds, {"group": "south"})
    fleet.set_share(0.0, labels={"group": "north"})
    fleet.poll_devices(NORTH if is_north_stopped else ())
    index = fleet.set_share(0.0, labels=(labels := {"group": "hospital"}))
    with pytest.raises(FleetgradError, match="0 of 1 online devices"):
        fleet.wait_for_stop(index, labels)
    with pytest.raises(FleetgradError, match=" 0 of "):
        fleet.wait_for_stop()
    fleet.poll_devices(HOSPITALS)
    assert fleet.wait_for_stop(index, labels).stopped_count == 1


def test_revocation_during_a_wait_does_not_reset_it(fleet):
    index = fleet.set_share(0.0, labels=(labels := {"group": "north"}))
    fleet.poll_devices(NORTH[:19])
    fleet.coordinator.commit(Revocation([24]))
    assert fleet.wait_for_stop(index, labels).stopped_count == 19


def test_rollback_during_a_ramp_is_a_stop_of_its_own(fleet):
    fleet.set_share(0.0, 600)
    fleet.poll_devices(())
    fleet.commit_commands("rollback")
    stop = fleet.summarize_rollout().stop
    assert (stop.entry_index, stop.unix_time) == (fleet.coordinator.state.head_index, fleet.coordinator.now)


def test_offline_devices_do_not_count_as_stopped_online_devices(fleet):
    index = fleet.set_share(0.0)
    fleet.poll_devices(range(23))
    fleet.coordinator.now += 700
    fleet.fetch_policy(23)
    with pytest.raises(FleetgradError, match="0 of 1 online devices"):
        fleet.wait_for_stop(index, {})


@pytest.mark.parametrize("timeout_seconds", [0, None])
@pytest.mark.parametrize("ramp_seconds", [0, 600])
@pytest.mark.parametrize("stopped_count", [0, 5])
def test_silence_after_the_command_is_no_success(fleet, timeout_seconds, ramp_seconds, stopped_count):
    index = fleet.set_share(0.0, ramp_seconds)
    fleet.poll_devices(range(stopped_count))
    fleet.coordinator.now += 700
    with pytest.raises(FleetgradError, match="went offline without an acknowledgement"):
        fleet.wait_for_stop(index, {}, timeout_seconds)


def pass_rounds(fleet, online_indexes):
    """Rounds continue for 700 s."""
    for _ in range(7):
        fleet.coordinator.now += 70
        fleet.poll_devices(online_indexes)
        fleet.pass_time(40)


def test_devices_that_were_offline_before_are_not_awaited(fleet):
    pass_rounds(fleet, [0])
    index = fleet.set_share(0.0)
    fleet.poll_devices([0])
    assert fleet.wait_for_stop(index, {}).offline_unstopped_count == 23
    fleet.coordinator.now += 700
    assert fleet.wait_for_stop(index, {}).offline_stopped_count == 1


@pytest.mark.parametrize("command", ["fleet", "label", "revocation"])
def test_first_device_after_a_blocked_port_is_no_success(fleet, command):
    """review-4 (0.8.0). With a label or a revocation, other devices stay online."""
    pass_rounds(fleet, SOUTH if command != "fleet" else ())
    if command == "revocation":
        fleet.coordinator.commit(Revocation(list(range(1, 21))))
    else:
        fleet.set_share(0.0, labels={"group": "north"} if command == "label" else {})
    with pytest.raises(FleetgradError, match=r"2[04] offline devices may still act"):
        fleet.wait_for_stop(timeout_seconds=None)
    fleet.poll_devices([0])
    with pytest.raises(FleetgradError, match=r"1 of 1 online .* (19|23) devices went offline"):
        fleet.wait_for_stop()
    fleet.poll_devices(range(24))
    assert fleet.wait_for_stop().stopped_count in (20, 24)


@pytest.mark.parametrize("ramp_seconds", [0, 600])
def test_cancelled_stop_is_no_success(fleet, ramp_seconds):
    index = fleet.set_share(0.0, ramp_seconds)
    fleet.set_share(1.0)
    with pytest.raises(FleetgradError, match="a later command lets 24 act"):
        fleet.wait_for_stop(index, {}, None)


def test_stop_that_takes_over_a_ramp_completes_both_waits(fleet):
    indexes = [fleet.set_share(0.0, 600), fleet.set_share(0.0)]
    fleet.poll_devices(range(24))
    assert [fleet.wait_for_stop(index, {}).stopped_count for index in indexes] == [24, 24]


def test_acknowledgement_of_an_earlier_stop_does_not_count_again(fleet):
    fleet.set_share(0.0)
    fleet.poll_devices(NORTH)
    fleet.set_share(1.0)
    index = fleet.set_share(0.0)
    fleet.poll_devices(NORTH)
    with pytest.raises(FleetgradError, match="0 of 4 online devices"):
        fleet.wait_for_stop(index, {})


def test_batches_of_a_mass_revocation_are_one_stop(fleet):
    for agent_indexes in (range(1, 11), range(11, 21), [21]):
        fleet.coordinator.commit(Revocation(list(agent_indexes)), COMMAND_ID)
    fleet.poll_devices(NORTH)
    assert fleet.wait_for_stop().stopped_count == 20
    fleet.coordinator.commit(Revocation([22]))
    assert fleet.summarize_rollout().stop.stopped_count == 0


def test_revocation_awaits_the_devices_of_its_small_earlier_batches(fleet):
    """second-2 (0.8.0)."""
    for agent_indexes in (range(1, 21), [21]):
        fleet.coordinator.commit(Revocation(list(agent_indexes)))
    fleet.poll_devices(HOSPITALS)
    with pytest.raises(FleetgradError, match="1 of 21 online devices"):
        fleet.wait_for_stop()
    fleet.poll_devices(NORTH)
    assert fleet.wait_for_stop().online_unstopped_count == 0


def test_first_device_after_an_outage_is_no_success(fleet):
    fleet.coordinator.now += 3600
    index = fleet.set_share(0.0)
    fleet.poll_devices([0])
    with pytest.raises(FleetgradError, match="23 devices went offline"):
        fleet.wait_for_stop(index, {})
    fleet.poll_devices(range(23))
    assert fleet.wait_for_stop(index, {}).stopped_count == 23


def test_ramp_that_is_shortened_twice_keeps_the_devices_of_each_wait(fleet):
    indexes = [fleet.set_share(0.0, seconds) for seconds in (7200, 3600, 1800, 900)]
    for index in indexes:
        with pytest.raises(FleetgradError, match="0 of 24 online devices"):
            fleet.wait_for_stop(index, {})


def test_acknowledgement_counts_although_the_device_missed_an_earlier_stop(fleet):
    index = [fleet.set_share(fraction) for fraction in (0.0, 1.0, 0.0)][-1]
    fleet.poll_devices(range(23))
    fleet.set_share(0.0, labels={"group": "south"})
    assert fleet.wait_for_stop(index, {}).stopped_count == 23


@pytest.mark.parametrize("ramp_seconds", [0, 600])
def test_spellings_of_a_label_are_one_stop(fleet, ramp_seconds):
    fleet.set_labels([19], group="North")
    fleet.set_share(0.0, labels={"group": "south"})
    for spelling in ("north", "North"):
        fleet.set_share(0.0, ramp_seconds, {"group": spelling}, command_id=COMMAND_ID)
    with pytest.raises(FleetgradError, match="0 of 20 online devices"):
        fleet.wait_for_stop()
    for spelling in ("north", "North") if ramp_seconds else ():
        fleet.set_share(0.0, labels={"group": spelling}, command_id=b"command1")
    fleet.poll_devices(range(19))
    assert fleet.wait_for_stop().stopped_count == 19


@pytest.mark.parametrize("has_leases", [False, True])
def test_ramp_that_has_reached_no_device_is_no_success(fleet, has_leases):
    fleet.set_share(float(has_leases))
    fleet.poll_devices(range(24))
    for _ in range(7 * has_leases):
        fleet.coordinator.now += 100
        fleet.pass_time(40)
    fleet.set_share(1.0)
    index = fleet.set_share(0.0, 3600)
    with pytest.raises(FleetgradError, match="24 offline devices" if has_leases else "yet to reach 24"):
        fleet.wait_for_stop(index, {})


def test_last_stop_does_not_await_the_devices_of_an_earlier_one(fleet):
    fleet.set_share(0.0, labels={"group": "north"})
    fleet.coordinator.commit(Revocation([24]))
    fleet.poll_devices([23])
    assert fleet.wait_for_stop().expected_count == 1


def test_repeated_stop_that_is_cancelled_is_no_success(fleet):
    index = [fleet.set_share(fraction) for fraction in (0.0, 0.0, 1.0)][1]
    with pytest.raises(FleetgradError, match="a later command lets 24 act"):
        fleet.wait_for_stop(index, {}, None)


def test_wait_counts_the_acknowledgements_of_every_page(fleet):
    """second-3 (0.8.0)."""
    for agent_indexes in (range(1, 24), [24]):
        fleet.coordinator.commit(Revocation(list(agent_indexes)), COMMAND_ID)
    fleet.poll_devices(range(1, 24))
    assert fleet.wait_for_stop().stopped_count == 23


@pytest.mark.parametrize("max_command_count", [1, 256])
def test_other_command_between_two_spellings_does_not_split_their_ramp(fleet, monkeypatch, max_command_count):
    """stop-5 (0.8.0). A table that has evicted the command still awaits the range that its client names."""
    fleet.set_labels([19], group="North")
    if max_command_count == 1:
        fleet.counting.table.permissions.log.commands.clear()
        monkeypatch.setattr(commands, "_MAX_COMMAND_COUNT", 1)
    first_index = fleet.set_share(0.0, 600, {"group": "North"}, command_id=COMMAND_ID)
    fleet.set_share(0.0, labels={"group": "south"})
    last_index = fleet.set_share(0.0, 600, {"group": "north"}, command_id=COMMAND_ID)
    fleet.poll_devices(SOUTH)
    with pytest.raises(FleetgradError, match="0 of 20 online devices"):
        stop_wait.wait_for_stop(fleet, 0.95, 0, first_index, {"group": "north"}, last_index)
    if max_command_count > 1:
        with pytest.raises(FleetgradError, match="0 of 20 online devices"):
            fleet.wait_for_stop()


def test_acknowledgements_of_a_command_between_two_spellings_do_not_count(fleet):
    fleet.set_labels([19], group="North")
    first_index = fleet.set_share(0.0, labels={"group": "North"}, command_id=COMMAND_ID)
    fleet.coordinator.commit(Revocation(list(range(1, 20))))
    last_index = fleet.set_share(0.0, labels={"group": "north"}, command_id=COMMAND_ID)
    fleet.poll_devices(range(19))
    with pytest.raises(FleetgradError, match="0 of 1 online devices"):
        stop_wait.wait_for_stop(fleet, 0.95, 0, first_index, {"group": "north"}, last_index)


def test_wait_for_a_rollback_outlasts_the_first_devices_after_a_blocked_port(fleet, monkeypatch):
    """review-4 (0.8.0)."""
    pass_rounds(fleet, ())
    fleet.commit_commands("rollback")
    returning_indexes = iter([[0], range(1, 12), range(12, 24)])
    monkeypatch.setattr(time, "sleep", lambda _: fleet.poll_devices(next(returning_indexes)))
    assert fleet.wait_for_stop(timeout_seconds=3600).stopped_count == 24


def commit_stop_with_later_leases(fleet, command):
    """Commit a stop after which a device that returns gets a new lease."""
    if command == "rollback":
        fleet.commit_commands("rollback")
    else:
        fleet.set_share(0.0, 600, {"group": "north"} if command == "label ramp" else {})


def complete_stop(fleet, online_indexes):
    pass_rounds(fleet, online_indexes)
    while ramps := fleet.list_running_ramps():
        fleet.advance_ramp(ramps[0])
    fleet.poll_devices(online_indexes)


@pytest.mark.parametrize("command", ["rollback", "ramp", "label ramp"])
def test_wait_that_starts_after_a_blocked_port_reopened_awaits_all_devices(fleet, command):
    """review-4 (0.8.0)."""
    pass_rounds(fleet, SOUTH if command == "label ramp" else ())
    commit_stop_with_later_leases(fleet, command)
    complete_stop(fleet, [0, 1])
    with pytest.raises(FleetgradError, match=r"2 of 2 online .* (18|22) devices went offline"):
        fleet.wait_for_stop()
    fleet.poll_devices(range(24))
    assert fleet.wait_for_stop().stopped_count in (20, 24)


@pytest.mark.parametrize("command", ["rollback", "ramp", "label ramp"])
def test_later_leases_do_not_make_a_wait_include_devices_that_were_offline(fleet, command):
    pass_rounds(fleet, [0, 1])
    commit_stop_with_later_leases(fleet, command)
    complete_stop(fleet, [0, 1])
    assert fleet.wait_for_stop().stopped_count == 2
    fleet.counting.table.save_checkpoint()
    fleet.counting.open_table()
    assert fleet.wait_for_stop().stopped_count == 2
