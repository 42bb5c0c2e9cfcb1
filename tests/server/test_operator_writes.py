"""A stop is final, a refused file commits nothing, and no accepted commands lock the rollout."""

import asyncio
import itertools
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fleetgrad.cli import agents
from fleetgrad.coordinator.entries import LabelShare
from fleetgrad.coordinator.rollout import MAX_LABEL_SHARE_COUNT, change_rollout, find_share
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes import conflicts
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.archiver.derived_tables import find_any_mismatch
from fleetgrad.storage.archive import Archive
from tests.server.operator_harness import ArchiveCluster

OPPOSITE_COMMANDS = [
    ("rollout set 1", "rollout set 0"),
    ("rollout set 1 --label site=north", "rollout set 0 --label site=north"),
    ("training resume", "training pause"),
    ("agents release --label site=north", "agents quarantine a"),
    ("training rollback 1", "training rollback 0"),
    ("training configure max_version_lag=90", "training configure max_version_lag=5"),
]


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "south"}))
    cluster.run_command("agents", "quarantine", "a")
    cluster.commit_version()
    return cluster


@pytest.mark.parametrize(("command", "stop_command"), OPPOSITE_COMMANDS)
def test_abandoned_write_does_not_undo_a_later_command(cluster, command, stop_command):
    request = cluster.interrupt_command(*command.split(), is_committed=False)
    cluster.run_command(*stop_command.split(), operator=1)
    stop_index = cluster.archive.head_index
    with pytest.raises(InputError, match=f"would undo the concurrent .* at index={stop_index}"):
        cluster.answer_request(request)
    cluster.run_command(*command.split())
    assert cluster.archive.head_index == stop_index + 1


@pytest.mark.parametrize(("command", "stop_command"), OPPOSITE_COMMANDS[:4])
def test_delayed_stop_is_not_refused(cluster, command, stop_command):
    request = cluster.interrupt_command(*stop_command.split(), is_committed=False)
    cluster.run_command(*command.split(), operator=1)
    head_index = cluster.archive.head_index
    assert cluster.answer_request(request).head_index == cluster.archive.head_index == head_index + 1


def test_lower_share_is_not_refused_for_a_concurrent_command(cluster):
    """limits-8 (0.8.0)."""
    cluster.run_command("rollout", "set", 0.5)
    requests = [
        cluster.interrupt_command("rollout", "set", *arguments, is_committed=False)
        for arguments in ((0.1, "--label", "site=north"), (0.1, "--label", "site=south"), (0.3,), (0.6,))
    ]
    for request in requests[:2]:
        cluster.answer_request(request)
    assert [share.fraction for share in cluster.archive.state.rollout.label_shares] == [0.1, 0.1]
    with pytest.raises(InputError, match="would undo"):  # it would raise both sites
        cluster.answer_request(requests[2])
    cluster.run_command("rollout", "set", 1)
    with pytest.raises(InputError, match="would undo"):  # it was no stop for its author
        cluster.answer_request(requests[3])


def test_revocation_takes_only_the_exact_spelling_and_names_the_others(cluster):
    cluster.run_command("agents", "enrol", cluster.write_devices({"c": "North"}))
    arguments = ["revoke", "--label", "site=north", "--directory", str(cluster.operators[0])]
    result = CliRunner().invoke(agents.application, arguments)
    assert isinstance(result.exception, InputError) and "site=North" in str(result.exception)
    assert [name for name, device in cluster.read_state()[0].items() if device.is_revoked] == ["a"]
    assert cluster.run_command("agents", "revoke", "--label", "site=North")["revoked_count"] == 1


def test_command_whose_first_request_is_delayed_does_not_undo_a_stop(cluster):
    def delay_request(request, answer):
        time.sleep(1)
        cluster.run_command("rollout", "set", "0", operator=1)
        return answer(request)

    with cluster.intercept_once(api.Request, delay_request), pytest.raises(InputError, match="would undo"):
        cluster.run_command("rollout", "set", "1", "--label", "site=north")


def test_abandoned_enrolment_does_not_move_a_device_out_of_a_later_exclusion(cluster):
    path = cluster.write_devices({"a": "south"})
    request = cluster.interrupt_command("agents", "enrol", path, "--replace-keys", is_committed=False)
    cluster.run_command("rollout", "set", "0", "--label", "site=north")
    with pytest.raises(InputError, match="would undo the concurrent rollout"):
        cluster.answer_request(request)


@pytest.mark.parametrize("command_count", [1, 5])
def test_enrolment_reads_no_new_device_for_a_concurrent_rollout(cluster, monkeypatch, command_count):
    """scale-2 (0.8.0): each such command added a pass over every later batch."""
    path = cluster.write_devices({"b": "east", "c": "north", "d": "south"})
    request = cluster.interrupt_command("agents", "enrol", path, "--replace-keys", is_committed=False)
    for index in range(command_count):
        cluster.run_command("rollout", "set", 0.1 * (index + 1))
    read_ids, find_devices = [], conflicts.find_devices_by_id

    def record_lookup(archive, agent_ids):
        read_ids.extend(agent_ids := list(agent_ids))
        return find_devices(archive, agent_ids)

    monkeypatch.setattr(conflicts, "find_devices_by_id", record_lookup)
    assert cluster.answer_request(request).device_count == 3
    assert read_ids == [compute_agent_id("b")]


@pytest.mark.parametrize(
    ("last_row", "message"),
    [("z,{key},north", "revoked device 'a'"), ("simulated-0,{other_key},north", "real")],
)
def test_refused_file_commits_no_batch(cluster, monkeypatch, last_row, message):
    key = cluster.read_state()[0]["a"].public_key
    cluster.run_command("agents", "revoke", "a", "b")
    path = cluster.write_devices(dict.fromkeys("cdef", "north"))
    path.write_text(f"{path.read_text()}\n{last_row.format(key=key, other_key='17' * 32)}")
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 1)
    head_index = cluster.archive.head_index
    with pytest.raises(InputError, match=message):
        cluster.run_command("agents", "enrol", path)
    assert cluster.archive.head_index == head_index


def test_exclusions_do_not_count_toward_the_limit_of_label_shares():
    rollout = None
    for index in range(MAX_LABEL_SHARE_COUNT + 1):
        rollout = change_rollout(rollout, 0, {"customer": str(index)}, False, "")
    for labels in ({}, {"customer": "0"}, {"region": "north"}):
        raised = change_rollout(rollout, 0.5, labels, False, "")
        assert find_share(raised, labels).fraction == 0.5
        assert find_share(raised, labels | {"customer": "1"}).fraction == 0


def test_label_is_selected_as_the_file_spelled_it(cluster):
    cluster.run_command("agents", "enrol", cluster.write_devices({"c": "Zu\u0308rich"}))
    assert [d["name"] for d in cluster.run_command("agents", "list", "--label", "Site=Zu\u0308rich")] == ["c"]


def test_overdue_round_regains_priority_over_every_write_but_a_stop(monkeypatch):
    service, write_id = AdminService.__new__(AdminService), api.WriteId(bytes(16), 1)
    service._follower = SimpleNamespace(
        state=SimpleNamespace(round_index=0), clock=SimpleNamespace(close_time=0)
    )
    for reason, expected_time in (("", 10), ("stop", 7)):
        clock = itertools.count(6)
        monkeypatch.setattr("fleetgrad.server.admin.service.time", SimpleNamespace(monotonic=clock.__next__))
        asyncio.run(service._wait_for_due_round(api.SetPause(write_id, reason)))
        assert next(clock) == expected_time


def test_abandoned_enrolment_does_not_undo_a_correction_that_changed_nothing(cluster, tmp_path):
    (path := tmp_path / "labels.csv").write_text("name,site\na,wrong")
    request = cluster.interrupt_command("agents", "enrol", path, is_committed=False)
    path.write_text("name,site\na,north")
    assert cluster.run_command("agents", "enrol", path)["unchanged_count"] == 1
    with pytest.raises(InputError, match="'a' was changed concurrently"):
        cluster.answer_request(request)


def test_state_that_release_0_6_stored_without_exclusion_labels_is_no_damage(cluster):
    hospital, north, rollout = {"type": "hospital"}, {"region": "north"}, None
    for fraction, labels in [
        (0, hospital),
        (0.2, hospital | {"a": "1"}),
        (0, north),
        (0.3, north | {"b": "1"}),
    ]:
        rollout = change_rollout(rollout, fraction, labels, False, "")
    cluster.append_body(rollout)
    old_shares = tuple(LabelShare(share.labels, share.fraction) for share in rollout.label_shares)
    assert old_shares != rollout.label_shares
    for shares, expected_table in [(old_shares, ""), (old_shares[1:], "state")]:
        store = cluster.archive.entries
        store.state = replace(store.state, rollout=replace(rollout, label_shares=shares))
        assert find_any_mismatch(cluster.archive) == expected_table


@pytest.mark.parametrize("trigger", ["second_restore", "upgrade"])
def test_part_of_an_exclusion_ends_with_it(cluster, tmp_path, trigger):
    def set_share(fraction, *labels):
        cluster.run_command("rollout", "set", str(fraction), *(f"--label={label}" for label in labels))

    (path := tmp_path / "devices.csv").write_text(
        f"name,public_key,type,site,size\nhospital,{'ab' * 32},hospital,north,large"
    )
    cluster.run_command("agents", "enrol", path)
    set_share(0, "type=hospital")
    set_share(1, "type=hospital", "site=north")
    set_share(0, "site=north")
    set_share(1, "site=north", "size=large")
    if trigger == "upgrade":
        store, rollout = cluster.archive.entries, cluster.archive.state.rollout
        old_shares = tuple(LabelShare(share.labels, share.fraction) for share in rollout.label_shares)
        store.state = replace(store.state, rollout=replace(rollout, label_shares=old_shares))
        with cluster.archive.connection:
            store.save_state()
        cluster.archive = Archive(cluster.create_backup() / "archive.sqlite")
    else:
        cluster.take_over()
    set_share(1, "site=north")
    set_share(1, "type=hospital")
    if trigger == "second_restore":
        cluster.take_over()
    set_share(1)
    assert cluster.archive.state.rollout.label_shares == ()


@pytest.mark.parametrize("is_revocation", [False, True])
def test_overdue_round_regains_priority_over_quarantines_and_revocations(monkeypatch, is_revocation):
    service, write_id = AdminService.__new__(AdminService), api.WriteId(bytes(16), 1)
    service._follower = SimpleNamespace(
        state=SimpleNamespace(round_index=0), clock=SimpleNamespace(close_time=0)
    )
    clock, fields = itertools.count(6), {"write_id": write_id, "names": ["a"], "reason": ""}
    monkeypatch.setattr("fleetgrad.server.admin.service.time", SimpleNamespace(monotonic=clock.__next__))
    request = api.RevokeDevices(**fields) if is_revocation else api.SetQuarantine(**fields, is_release=False)
    asyncio.run(service._wait_for_due_round(request))
    assert next(clock) == 10
