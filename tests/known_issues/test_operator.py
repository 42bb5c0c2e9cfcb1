import pytest

from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch
from tests.config.test_title_units import read_price_factor
from tests.server.test_missing_reports import Replica, count_mixed_firmware_after_a_lease
from tests.server.test_monitoring_counts import commit_rollback


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="admin-11: only a report has the release")
@pytest.mark.parametrize(("fault", "is_revoked"), [("restore", True), ("crash", False)])
def test_firmware_without_a_lease_is_unstopped_long_after_its_report_is_lost(
    tmp_path, monkeypatch, fault, is_revoked
):
    assert count_mixed_firmware_after_a_lease(Replica(tmp_path, monkeypatch), fault, is_revoked) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="count-7: a sent reply counts as delivered")
def test_device_that_lost_the_reply_with_a_rollback_lacks_it(tmp_path, monkeypatch):
    replica = Replica(tmp_path, monkeypatch)
    coordinator, report = replica.coordinator, DeviceReport(DeviceActivity.LATEST_VERSION, (0, 6, 0))
    replica.set_rollout(1.0)
    coordinator.commit_versions(1)
    fields = {"fetch": Fetch(0), "report": report, "highest_version_seen": coordinator.state.version}
    coordinator.clients[0].request(**fields)
    commit_rollback(coordinator)
    for _ in range(2):  # the unchanged `highest_version_seen` shows that no reply arrived
        coordinator.clients[0].request(**fields)
    assert replica.count_devices() == (0, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="tally-4: a clock step resembles an outage")
def test_clock_ahead_hides_no_device_without_the_time_of_a_peer(tmp_path, monkeypatch):
    replica = Replica(tmp_path, monkeypatch)
    replica.set_rollout(1.0)
    replica.fetch_policy(0)
    replica.reports.save_rows()
    replica.worker.save_reports()
    replica.offset_seconds = replica.worker_offset_seconds = 3600 * 100
    replica.start_worker()
    replica.start_collector()
    replica.set_rollout(0.0)
    assert replica.count_devices() == (1, 0)


@pytest.mark.xfail(strict=True, reason="skew-4: an unknown word counts as a currency")
def test_unknown_subunit_in_a_title_is_refused(tmp_path):
    with pytest.raises(InputError):
        read_price_factor(tmp_path, "Rates (fils/kWh)")


@pytest.mark.xfail(strict=True, reason="latency-3: a title's only unit applies to the rows")
def test_note_in_a_title_does_not_scale_the_prices(tmp_path):
    with pytest.raises(InputError):
        read_price_factor(tmp_path, "Green premium (p/kWh) on request")


@pytest.mark.xfail(strict=True, raises=InputError, reason="period-3: Ct may mean cents")
def test_street_in_a_title_is_not_a_subunit(tmp_path):
    assert read_price_factor(tmp_path, "Tariff for Oak Ct. ($/kWh)") == 1


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="preamble-4, preamble-5: the unit counts as doubtful"
)
@pytest.mark.parametrize(
    ("title", "expected_factor"),
    [("Tariff C incl. VAT in EUR/kWh", 1), ("Including taxes and levies (ct/kWh)", 0.01)],
)
def test_included_tax_in_a_title_is_not_another_amount(tmp_path, title, expected_factor):
    assert read_price_factor(tmp_path, title) == expected_factor
