"""The verification's expected table of devices."""

import sys

from msgspec.structs import replace

from fleetgrad.coordinator.entries import Device, Enrolment, Entry, Revocation
from fleetgrad.server.archiver.derived_tables import _ExpectedAgents, find_any_mismatch
from tests.coordinator.harness import Client, Coordinator


def test_it_keeps_no_python_object_for_each_device():
    """Freeing millions of objects holds the GIL for seconds."""
    agents, block_count = _ExpectedAgents(), sys.getallocatedblocks()
    for index in range(20):
        devices = [Device(f"device-{index}-{i}", bytes(32)) for i in range(1000)]
        agents.add_entry(Entry(index, b"", b"", 0.0, Enrolment(devices)))
    del devices
    assert sys.getallocatedblocks() - block_count < 5000


def test_it_follows_repeated_enrolments_and_ignores_a_revocation_before_the_enrolment():
    coordinator = Coordinator(agent_count=2)
    device = coordinator.clients[0].device
    for body in (
        Enrolment([replace(device, labels={"site": "a"})]),
        Revocation([2, 3]),
        Enrolment([Client(coordinator, "late").device, replace(device, labels={"site": "b"})]),
    ):
        coordinator.commit(body)
    assert find_any_mismatch(coordinator.archive) == ""
