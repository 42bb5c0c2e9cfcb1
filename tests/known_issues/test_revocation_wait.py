import pytest

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.errors import FleetgradError
from tests.server.devices.test_stop_wait import Fleet


@pytest.mark.xfail(strict=True, raises=FleetgradError, reason="second-3 (0.8.0): each page is a command")
def test_wait_counts_the_acknowledgements_of_every_page(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path, monkeypatch)
    for agent_indexes in (range(1, 24), [24]):
        fleet.coordinator.commit(Revocation(list(agent_indexes)))
    fleet.poll_devices(range(1, 24))
    assert fleet.wait_for_stop().stopped_count == 23
