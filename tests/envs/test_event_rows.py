"""A column that switches events off is applied or refused."""

import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles


def read_hours(directory, header, values, step=2, **settings):
    rows = (f"\n2026-07-13 {i * step}:00,2026-07-13 {i * step + 1}:00,{v}" for i, v in enumerate(values))
    return InputFiles(directory).read_event_hours(f"start,end,{header}{''.join(rows)}", **settings)


@pytest.mark.parametrize(
    ("header", "values"),
    [
        ("event_status", ["completed", "cancelled", "far"]),
        ("eventStatus", ["NEAR", "CANCELED", "ACTIVE"]),
        ("is_event", [1, 0, 1]),
        ("Enabled", ["TRUE", "FALSE", "TRUE"]),
        ("cancelled", ["", "x", "no"]),
        ("cancelled_at", ["", "2026-07-13 01:30", "2026-07-13 04:30"]),
    ],
)
def test_status_or_flag_is_applied(tmp_path, header, values):
    assert read_hours(tmp_path, header, values) == [0, 4]


@pytest.mark.parametrize(
    ("header", "on", "off"),
    [
        ("dr_event", "1", "0"),
        ("peak_event", "Y", "N"),
        ("event", "x", ""),
        ("event", "CPP", "none"),
        ("event", "2", "0"),
        ("label", "live", "test"),
        ("notes", "called", "not called"),
        ("source", "live", "draft"),
        ("source", "actual", "forecast"),
        ("period", "event", "baseline"),
        ("label", "event", "non-event"),
    ],
)
def test_other_flag_is_refused_until_it_is_selected(tmp_path, header, on, off):
    with pytest.raises(InputError, match=f"meaning of a row: {header}"):
        read_hours(tmp_path, header, [on, off, on])
    assert read_hours(tmp_path, header, [on, off, on], select={header: on}) == [0, 4]


@pytest.mark.parametrize(
    ("header", "value"),
    [("dr_event", 0), ("opted_out", "yes"), ("testEvent", "true"), ("approved", "no")],
)
def test_constant_flag_that_switches_every_row_off_is_refused(tmp_path, header, value):
    with pytest.raises(InputError, match=f"meaning of a row: {header.lower()}"):
        read_hours(tmp_path, header, [value] * 2)


def test_series_with_a_mark_in_any_words_is_refused(tmp_path):
    with pytest.raises(InputError, match="meaning of a row: period"):
        read_hours(tmp_path, "period", ["bleu"] * 9 + ["rouge"] * 3, step=1)


def test_select_takes_several_values(tmp_path):
    assert read_hours(tmp_path, "kind", ["a", "b", "c"], select={"kind": ("A", "c")}) == [0, 4]


def test_identifiers_from_zero_are_not_a_flag(tmp_path):
    assert read_hours(tmp_path, "event_id", [0, 1]) == [0, 2]


def test_event_with_an_active_and_a_cancelled_row_is_refused(tmp_path):
    with pytest.raises(InputError, match="line 3 cancels the same event"):
        read_hours(tmp_path, "status", ["far", "cancelled"], step=0)
    assert read_hours(tmp_path, "status,region", ["far,north", "cancelled,south"], step=0) == [0]
