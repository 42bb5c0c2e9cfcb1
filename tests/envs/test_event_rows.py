"""A column that switches events off is applied or refused."""

from datetime import date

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
        ("program_id", ["EV-001", "EV-002", "EV-002"]),
        ("event_id", ["EV-001", "EV-002", "EV-003"]),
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


def read_revisions(directory, header, *rows, **settings):
    """Each row is (ID, first hour, last hour, further cells)."""
    lines = [",".join([n, f"2026-07-13 {a}:00", f"2026-07-13 {b}:00", *cells]) for n, a, b, *cells in rows]
    return InputFiles(directory).read_event_hours("\n".join([header, *lines]), **settings)


@pytest.mark.parametrize(
    ("header", "first_row", "second_row"),
    [
        ("event_id,start,end,status", ("1", 13, 17, "scheduled"), ("1", 17, 19, "completed")),
        ("event_id,start,end,status", ("1", 16, 17, "scheduled"), ("1", 17, 18, "completed")),
        ("event_id,start,end,status", ("1", 13, 17, "scheduled"), ("1", 13, 14, "cancelled")),
        ("eventID,start,end", ("1", 13, 17), ("1", 17, 19)),
        ("Event Number,start,end", ("1", 13, 17), ("1", 14, 16)),
        ("Dispatch ID,start,end", ("ev-1", 13, 17), ("EV-1", 17, 19)),
        ("event_id,start,end,region", ("1", 13, 17, "north"), ("1", 17, 19, "north;south")),
        ("id,start,end", ("a", 9, 10), ("a", 17, 18)),
        ("event_id,start,end,cancelled_at", ("1", 13, 17, ""), ("1", 13, 17, "2026-07-13 14:00")),
        ("event_id,start,end,region", ("1", 13, 17, "all"), ("1", 17, 19, "north")),
        ("event_id,start,end,region,revision_id", ("1", 13, 17, "north", "7"), ("1", 13, 17, "south", "8")),
    ],
)
def test_revisions_of_one_event_are_refused(tmp_path, header, first_row, second_row):
    """user-5 (0.8.0)."""
    with pytest.raises(InputError, match="has the same event; keep only its latest revision"):
        read_revisions(tmp_path, header, first_row, second_row)


def test_one_event_may_have_several_rows(tmp_path):
    header = "event_id,start,end"
    assert read_revisions(tmp_path, header, ("1", 16, 17), ("1", 17, 18), ("1", 17, 18)) == [16, 17]
    rows = ("1", 13, 15, "north"), ("1", 14, 16, "south")
    assert read_revisions(tmp_path, f"{header},region", *rows) == [13, 14, 15]
    rows = ("1", 7, 8), ("1", 17, 18)
    assert read_revisions(tmp_path, header, *rows, ignored_columns=("event_id",)) == [7, 17]
    assert read_revisions(tmp_path, "program_id,start,end", *rows) == [7, 17]


@pytest.mark.parametrize(
    ("text", "expected_hours"),
    [
        ("date,hour_ending\n2026-07-13,19\n2026-07-14,19\n", [18, 42]),
        ("Delivery Date;Hour Ending\n2026-07-13;24:00\n2026-07-14;01:00\n", [23, 24]),
        ("date,hour_ending,is_event\n2026-07-13,1,0\n2026-07-13,2,1\n2026-07-13,3,0\n", [1]),
    ],
)
def test_events_may_be_listed_by_hour_ending(tmp_path, text, expected_hours):
    """user-15 (0.8.0)."""
    assert InputFiles(tmp_path).read_event_hours(text) == expected_hours


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("date,hour_ending\n2026-07-13,0\n", "from 1 to 24"),
        ("date,hour_ending\n2026-07-13,18:30\n", "from 1 to 24"),
        ("date,hour_ending\n2026-07-13,7:00 PM\n", "from 1 to 24"),
        ("date,hour_ending,duration\n2026-07-13,19,3\n", "unread columns"),
        (
            "date,hour_ending,id\n" + "".join(f"2026-07-13,{h},{h // 19}7\n" for h in range(1, 25)),
            "unread columns",
        ),
        ("date,end_date,hour_ending\n2026-07-13,2026-07-15,19\n", "each row is one hour"),
        ("date,end\n2026-07-13,19:00\n", "no header with the columns start, end"),
    ],
)
def test_end_without_a_start_must_be_a_whole_hour_ending(tmp_path, text, expected_message):
    with pytest.raises(InputError, match=expected_message):
        InputFiles(tmp_path).read_event_hours(text)


@pytest.mark.parametrize("header", ["hour_ending", "start,end"])
def test_row_without_an_event_must_not_contradict_the_clocks(tmp_path, header):
    """t-stops-2."""
    files = InputFiles(tmp_path, "America/Denver", date(2026, 3, 8))

    def read_event_hours(hours):
        times = {h: h if header == "hour_ending" else f"{h - 1}:00,{h}:00" for h in hours}
        rows = (f"2026-03-08,{text},{int(hour == 19)}\n" for hour, text in times.items())
        return files.read_event_hours(f"date,{header},is_event\n" + "".join(rows))

    for row_count in (23, 24):
        with pytest.raises(InputError, match="daylight saving skips"):
            read_event_hours(range(1, row_count + 1))
    assert read_event_hours([1, 2, *range(4, 25)]) == [17]


def test_unparsable_row_without_an_event_does_not_disable_the_clock_check(tmp_path):
    """restore2-3."""
    files = InputFiles(tmp_path, "America/Denver", date(2026, 3, 8))
    text = "date,start,end,is_event\n2026-03-08,18:00,19:00,1\n2026-03-08,TBD,TBD,0\n"
    assert files.read_event_hours(f"{text}2026-03-08,1:00,2:00,0\n") == [17]
    with pytest.raises(InputError, match="daylight saving skips"):
        files.read_event_hours(f"{text}2026-03-08,2:00,3:00,0\n")


def test_hour_ending_that_the_clocks_repeat_is_refused(tmp_path):
    files = InputFiles(tmp_path, first_day=date(2026, 11, 1))
    with pytest.raises(InputError, match="occurs twice"):
        files.read_event_hours("date,hour_ending\n2026-11-01,2\n")
