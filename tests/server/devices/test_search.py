"""Searching the device table gives the pages of a scan of the archive."""

import itertools
import os
from functools import partial

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.labels import find_spelling, fold_labels
from fleetgrad.coordinator.entries import Device, Enrolment, Genesis, Revocation
from fleetgrad.coordinator.state import create_entry
from fleetgrad.server.admin import api
from fleetgrad.server.admin.monitoring.round_statistics import EMPTY_CENSUS, RoundStatistics
from fleetgrad.server.admin.queries.selection import list_spellings, search_table, select_devices
from fleetgrad.server.devices import columns
from fleetgrad.server.devices.summary import create_label_census, summarize_rollout
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.coordinator.harness import SPEC, Coordinator
from tests.server.devices.harness import Replica

LABEL_SETS = [{}, {"site": "a"}, {"site": "b", "model": "x"}, {"model": "x", "site": "a"}, {"site": "none"}]


def test_pages_by_label_and_revocation_equal_those_of_the_archive(tmp_path):
    coordinator = Coordinator(0)
    archive, replica = coordinator.archive, Replica(tmp_path, coordinator, 0)
    coordinator.commit(Enrolment([Device(f"device-{i}", bytes(32), LABEL_SETS[i % 4]) for i in range(40)]))
    coordinator.commit(Enrolment([Device("device-3", bytes(32), {"site": "b"})]))
    coordinator.commit(Revocation(list(range(2, 40, 3))))
    replica.update_table()
    match_count = 0
    for arguments in itertools.product(LABEL_SETS, (False, True), (0, 7, 40), (1, 4, 100)):
        query = api.SelectDevices(*arguments)
        page = select_devices(archive, query, search_table(query, replica.table.permissions))
        assert page == select_devices(archive, query)
        match_count += len(page.devices)
    assert match_count > 200


def test_census_of_the_table_gives_the_statistics_of_the_archive(tmp_path, monkeypatch):
    monkeypatch.setattr(columns, "CHUNK_ROW_COUNT", 16)
    config = CoordinatorConfig(target_round_size=20, min_active_agents=40)
    archive = Archive(IN_MEMORY)
    archive.append_entries([create_entry(None, Genesis(b"{}", SPEC, config), 0.0)])
    labels = [{"model": str(i % 3), "serial": str(i)} | ({"site": "a"} if i % 2 else {}) for i in range(100)]
    devices = [Device(f"d{i}", os.urandom(32), labels[i]) for i in range(100)]
    for body in (Enrolment(devices), Revocation(list(range(1, 100, 7)))):
        archive.append_entries([create_entry(archive.state, body, 0.0)])
    generator = RoundGenerator(archive, 0, 100)
    archive.append_entries([generator.create_round(is_paused=False) for _ in range(5)])
    table = DeviceTable(tmp_path, "", "a", {"a": 0})
    table.follow_log(archive)
    with table.open_view(1.0) as view:
        summary = summarize_rollout(archive, view)
        summary.labels = [label for label in summary.labels if label.key != "serial"]
        census = create_label_census(view, summary)
    statistics, expected = RoundStatistics(), RoundStatistics().update_snapshot(archive)
    assert statistics.update_snapshot(archive, EMPTY_CENSUS).labels == []
    assert statistics.update_snapshot(archive, census).labels == expected.labels
    assert len(expected.labels) == 4 and all(label.outcome_counts for label in expected.labels)


def test_search_needs_every_enrolment_and_revocation_but_no_other_entry(cluster):
    table, archive = cluster.counting.table, cluster.coordinator.archive

    def search_devices(revoked_only):
        search = partial(search_table, api.SelectDevices({"site": "a"}, revoked_only, 0, 100))
        return [result.agent_indexes for result in table.search_devices(search, archive)]

    cluster.set_labels([0, 2], site="a")
    cluster.set_rollout(1.0)
    assert search_devices(False) == []
    cluster.counting.update_table()
    cluster.commit_commands("stop")
    cluster.pass_time(1)
    with table.open_view(1.0):
        assert search_devices(False) == [[1, 3]]
    cluster.commit_commands("revoke", "raise")
    assert search_devices(True) == []
    cluster.counting.update_table()
    assert search_devices(True) == [[1]]


def test_search_by_label_waits_for_no_revocation_and_no_rebuild(cluster):
    """scale-3 (0.8.0)."""
    table, archive = cluster.counting.table, cluster.coordinator.archive
    search = partial(search_table, api.SelectDevices({"site": "a"}, False, 0, 100))
    cluster.set_labels([0, 2], site="a")
    with table._devices_lock:  # as while an enrolment is applied
        assert table.search_devices(search, archive, reads_revocations=False) == []
    cluster.counting.update_table()
    cluster.commit_commands("revoke")
    [result] = table.search_devices(search, archive, reads_revocations=False)
    assert result.agent_indexes == [1, 3]


def test_scan_of_the_archive_finds_each_spelling_that_a_device_has():
    texts = ["a", "A", "ab", 'a"', "\\", "\u00c4", "\u00e4"]
    label_sets = [{"k": x, "m": y} for x in texts for y in "aA"] + [{'x"k': "b"}, {"xk": "b"}, {"K": "b"}]
    coordinator = Coordinator(0)
    coordinator.commit(Enrolment([Device(f"d{i}", bytes(32), s) for i, s in enumerate(label_sets)]))
    for labels in [{"k": text} for text in (*texts, "b", "B", "AB")] + [{"m": "a", "k": "ab"}]:
        expected = filter(None, (find_spelling(other, fold_labels(labels)) for other in label_sets))
        spellings = list_spellings(coordinator.archive, api.ListLabelSpellings(labels, 0)).spellings
        assert {frozenset(s.items()) for s in spellings} == {frozenset(s.items()) for s in expected}
