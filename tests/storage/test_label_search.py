"""A label search matches whole keys and values in any letter case, whatever characters they have."""

import pytest

from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.server.admin import api
from fleetgrad.server.admin.queries import selection
from tests.coordinator.harness import Coordinator
from tests.server.devices.harness import Replica

SPELLINGS = [
    [{"site": "north"}, {"site": "North"}, {"Site": "NORTH"}],
    [{'a"site': "north"}],
    [{"site": "north-east"}],
    [{"Städte\\": '北 "1"/%'}, {"STÄDTE": '北 "1"/%'}],
    [{"site": "Zürich"}, {"site": "ZÜRICH"}, {"site": "zu\u0308rich"}],
    [{"site": "Straße"}, {"site": "STRASSE"}],
    [{"site": "Больница"}, {"site": "больница"}],
    [{"site": "οδός"}, {"site": "ΟΔΌΣ"}],
    [{"site": "[a]*?^"}, {"site": "[A]*?^"}],
    [{"site": "a"}],
    [{"model": "x", "type": "y"}, {"model": "X", "type": "y"}, {"model": "x", "type": "Y"}],
]


@pytest.mark.parametrize("uses_table", [False, True])
def test_label_selects_only_the_devices_with_one_of_its_spellings(tmp_path, uses_table):
    coordinator, all_labels = Coordinator(0), [labels for group in SPELLINGS for labels in group]
    archive, replica = coordinator.archive, Replica(tmp_path, coordinator, 0)
    coordinator.commit(Enrolment([Device(f"d{i}", bytes(32), x) for i, x in enumerate(all_labels * 2)]))
    replica.update_table()
    permissions = replica.table.permissions
    for spellings in SPELLINGS:
        for labels in spellings:
            request = api.SelectDevices(labels, False, 0, 100)
            candidates = selection.search_table(request, permissions) if uses_table else None
            page = selection.select_devices(archive, request, candidates)
            assert [device.labels for device in page.devices] == spellings * 2
            request = api.ListLabelSpellings(labels, 0)
            examples = selection.find_spelling_examples(request, permissions) if uses_table else None
            assert selection.list_spellings(archive, request, examples).spellings == spellings
