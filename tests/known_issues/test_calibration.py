"""Open bugs of the calibration."""

import pytest

from tests.learning.calibration.harness import calibrate_fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="calibration-2: a fifth can decide the alert")
@pytest.mark.parametrize(
    ("honest_masses", "hostile_mass", "signal", "is_off"),
    [((2, 2), 10, 2, False), ((4, 4), 0.1, 1, True)],
)
def test_a_fifth_cannot_decide_the_alert_if_rows_reveal_little(honest_masses, hostile_mass, signal, is_off):
    reports = calibrate_fleet(honest_masses, (hostile_mass, hostile_mass), signal, hostile_noise=0)
    assert {report.coverage == "ranges_off" for report in reports[30:]} == {is_off}
