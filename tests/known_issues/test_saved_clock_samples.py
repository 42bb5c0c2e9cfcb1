import pytest

from fleetgrad.protocol.messages import LEASE_SECONDS
from fleetgrad.server.admin.monitoring.device_reports import DeviceReports
from tests.server.test_corrected_clocks import ReplicaWithPeer


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="ledger-2: downtime does not reduce remaining_seconds of a saved clock sample",
)
def test_returning_peer_does_not_make_expired_leases_count_again(tmp_path, monkeypatch):
    replica = ReplicaWithPeer(tmp_path, monkeypatch)
    replica.stop_rollout_after_crash(0)
    replica.offset_seconds = -150 * 3600
    replica.collect_at_peer()
    replica.offset_seconds = 0
    replica.peer.save_rows()
    replica.coordinator.now += LEASE_SECONDS + 4 * 3600
    assert replica.count_devices() == (0, 0)
    replica.peer = DeviceReports(tmp_path / "peer", [], None)
    if (counts := replica.count_devices()) != (0, 0):
        pytest.fail(f"expired leases count again: counts={counts}")
