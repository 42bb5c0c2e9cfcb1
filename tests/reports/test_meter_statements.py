"""A time zone or direction that a meter file states is never ignored."""

import pytest

from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.meter_file import read_meter_file
from fleetgrad.reports.rollout.meter_format import MeterFormat

METER_TABLE = "meter,start,kwh\na,2026-07-14 16:00,1\na,2026-07-14 17:00,2\n"


def read_meter_text(directory, text):
    (directory / "meters.csv").write_text(text)
    return read_meter_file(directory / "meters.csv", "America/Denver", MeterFormat())


@pytest.mark.parametrize("zone", ["UTC", "MST", "EDT"])
@pytest.mark.parametrize("separator", ["\n", ". "])
def test_export_time_does_not_hide_another_zone(tmp_path, zone, separator):
    with pytest.raises(InputError, match="names the zone"):
        read_meter_text(
            tmp_path, f"Exported 2026-07-15 09:00 MDT{separator}All times are {zone}\n{METER_TABLE}"
        )


@pytest.mark.parametrize(
    "zones",
    [
        "MST/MDT",
        "MDT or MST",
        "Mountain Time (MST/MDT)",
        "MST in winter and MDT in summer",
        "MST, MDT",
        "America/Denver (MST)",
        "Mountain Standard Time or Mountain Daylight Time",
    ],
)
def test_pair_of_seasonal_abbreviations_is_accepted(tmp_path, zones):
    expected_start = read_meter_text(tmp_path, METER_TABLE).starts[0]
    assert read_meter_text(tmp_path, f"All times are {zones}\n{METER_TABLE}").starts[0] == expected_start


def test_unread_direction_column_is_refused(tmp_path):
    text = "meter,start,kwh,Description\na,2026-07-14 16:00,1,Import\na,2026-07-14 17:00,2,Export\n"
    with pytest.raises(InputError, match="unread columns"):
        read_meter_text(tmp_path, text)


@pytest.mark.parametrize(
    "title",
    [
        "Time zone: +00:00",
        "Time zone,+0100",
        "TZ=Z",
        "Time zone: -5",
        "Timezone: Berlin",
        "Times are local (-05:00/-04:00)",
        "Times are in +01:00",
    ],
)
def test_foreign_or_unknown_zone_in_a_title_is_refused(tmp_path, title):
    with pytest.raises(InputError, match="names the zone"):
        read_meter_text(tmp_path, f"{title}\n{METER_TABLE}")


@pytest.mark.parametrize(
    "title",
    [
        "Time zone: -06:00",
        "Time zone: UTC -06:00",
        "Time zone: (UTC-07:00) Mountain Time (US & Canada)",
        "Time zone: Mountain (-07:00/-06:00)",
        "Time zone: local time",
        "Time zone:,,",
        "Times: 00:00-23:59, from 2026-07-14 to 2026-07-15",
        "Times: 00:00 -23:59",
    ],
)
def test_title_with_the_calendars_zone_or_none_is_accepted(tmp_path, title):
    expected_start = read_meter_text(tmp_path, METER_TABLE).starts[0]
    assert read_meter_text(tmp_path, f"{title}\n{METER_TABLE}").starts[0] == expected_start


@pytest.mark.parametrize(
    "title",
    [
        "All times are MST (not MDT)",
        "Time zone: America/Denver (standard time only)",
        "Times are Mountain Standard Time. Add one hour for Mountain Daylight Time",
        "Exported 2026-07-20 MDT. All times are MST",
    ],
)
def test_standard_time_in_summer_is_refused(tmp_path, title):
    with pytest.raises(InputError, match="names the zone"):
        read_meter_text(tmp_path, f"{title}\n{METER_TABLE}")
