"""A label search matches whole keys and values, whatever characters they have."""

import pytest

from fleetgrad.coordinator.entries import Device
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY

LABELS = [{"site": "north"}, {'a"site': "north"}, {"site": "north-east"}, {"Städte\\": '北 "1"/%'}]


@pytest.mark.parametrize("index", range(len(LABELS)))
def test_label_selects_only_its_own_device(index):
    agents = Archive(IN_MEMORY).agents
    agents.add_devices([Device(f"device-{i}", bytes(32), labels) for i, labels in enumerate(LABELS)])
    assert [agent.name for agent in agents.list_agents(LABELS[index], False, 0, 10)] == [f"device-{index}"]
