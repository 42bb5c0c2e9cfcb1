"""An unread column that may state a row's direction is refused, whatever its words."""

import pytest

from fleetgrad.errors import InputError
from tests.reports.test_meter_statements import read_meter_text


def create_meter_text(header, get_value, is_sorted_by_meter=True):
    keys = [(meter, hour) for meter in "abc" for hour in range(24)]
    keys.sort(key=lambda key: key if is_sorted_by_meter else key[::-1])
    rows = [f"{meter},2026-07-14 {hour:02}:00,1,{get_value(meter, hour)}\n" for meter, hour in keys]
    return f"meter,start,kwh,{header}\n{''.join(rows)}"


@pytest.mark.parametrize("is_sorted_by_meter", [True, False])
@pytest.mark.parametrize(
    ("header", "import_text", "export_text"),
    [
        ("Description", "Delivered", "Received"),
        ("Description", "", "To grid"),
        ("Register Name", "Consumption", "Feed-in"),
        ("Register ID", "E1", "B1"),
        ("Source", "Grid", "Solar"),
        ("Notes", "", "PV_GENERATION"),
        ("Notes", "", "ACTIVE_EXPORT_ENERGY"),
        ("Notes", "ACTIVE_IMPORT", "ACTIVE_EXPORT"),
    ],
)
def test_column_that_varies_within_a_meter_is_refused(
    tmp_path, header, import_text, export_text, is_sorted_by_meter
):
    def get_value(meter, hour):
        return export_text if meter == "b" and 10 < hour < 15 else import_text

    with pytest.raises(InputError, match="unread columns"):
        read_meter_text(tmp_path, create_meter_text(header, get_value, is_sorted_by_meter))


@pytest.mark.parametrize(
    ("header", "get_value"),
    [
        ("Customer name", lambda meter, hour: f"Customer {meter}"),
        ("File name", lambda meter, hour: "ami_export.csv"),
        ("Reading ID", lambda meter, hour: f"{meter}{hour}"),
        ("Notes", lambda meter, hour: "estimated" if hour == 3 else ""),
        ("TOU period", lambda meter, hour: "peak" if hour > 16 else "off-peak"),
    ],
)
def test_labels_row_numbers_and_notes_are_accepted(tmp_path, header, get_value):
    readings = read_meter_text(tmp_path, create_meter_text(header, get_value, is_sorted_by_meter=False))
    assert len(readings.starts) == 24
