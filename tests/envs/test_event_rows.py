"""A column that switches events off is applied or refused."""

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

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
        ("oadrEventStatus", ["far", "none", "completed"]),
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
        ("label", "Ereignis", "kein Ereignis"),
        ("event_name", "CPP", ""),
        ("event_id", "17", "-1"),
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


@pytest.mark.parametrize("note", ["annulé", "Event did not take place", "中止", "❌", "no heat wave"])
@pytest.mark.parametrize("other_notes", [[""], ["heat wave", "heat wave"]], ids=["empty", "repeated"])
def test_note_that_may_cancel_an_event_is_refused_until_it_is_ignored(tmp_path, note, other_notes):
    with pytest.raises(InputError, match="meaning of a row: notes"):
        read_hours(tmp_path, "notes", [note, *other_notes])
    assert read_hours(tmp_path, "notes", [note, *other_notes], ignored_columns=("notes",))[:2] == [0, 2]


@settings(derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
@given(
    st.sampled_from(["notes", "name", "event", "event_id", "source", "Bemerkung"]),
    st.text(st.characters(categories=["L"], min_codepoint=0x400), min_size=1, max_size=9),
    st.lists(st.sampled_from(["", "heat wave", "Event 1", "7"]), max_size=3),
)
def test_unknown_word_is_never_ignored_without_a_message(tmp_path, caplog, header, word, other_texts):
    caplog.clear()
    try:
        read_hours(tmp_path, header, [*other_texts, f"Event 2 {word}"])
        message = caplog.text
    except InputError as error:
        message = str(error)
    assert f'ignored_columns = ["{header.lower()}"]' in message


@pytest.mark.parametrize(
    ("header", "values"),
    [
        ("notes", ["", "Heat wave (104 °F)", "CAISO Flex Alert"]),
        ("reason", ["grid emergency", "high prices", "grid emergency"]),
        ("event_id", ["EV-001", "EV-002", "EV-002"]),
        ("id", ["c9bf9e57-dead-4c89-bafb-ff5af830be8a", "7", "evt8"]),
        ("name", ["Murrow event 1", "Murrow event 2", "Murrow July peak"]),
        ("utility", ["Murrow Grid"] * 3),
    ],
)
def test_ordinary_description_needs_no_option(tmp_path, caplog, header, values):
    assert read_hours(tmp_path, header, values) == [0, 2, 4]
    assert not caplog.text


def test_note_of_a_cancelled_row_is_not_examined(tmp_path, caplog):
    assert read_hours(tmp_path, "status,notes", ["active,", "cancelled,cancelled: rain"]) == [0]
    assert not caplog.text


@pytest.mark.parametrize("values", [["", "annulé", ""], [1, 0, 1]])
def test_mark_in_a_column_without_a_header_is_refused(tmp_path, values):
    with pytest.raises(InputError, match="has no header"):
        read_hours(tmp_path, ",id", [f"{value},{index + 1}" for index, value in enumerate(values)])
