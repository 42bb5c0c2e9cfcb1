from datetime import UTC, datetime, timedelta

import pytest

from fleetgrad.config import cells, tables
from fleetgrad.config.environment import FileFormat
from fleetgrad.config.intervals import TimeColumns
from fleetgrad.errors import InputError


def parse_times(table):
    times = TimeColumns(table, {"start": "value"}, "America/Denver", FileFormat())
    intervals = times.parse_intervals()
    times.require_exact_starts(intervals, True)
    return [datetime.fromtimestamp(seconds, UTC) for seconds in intervals.starts]


@pytest.fixture
def read_text(tmp_path):
    def read(text, required_columns=("start", "price")):
        path = tmp_path / "input.csv"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return tables.read_table(path, required_columns)

    return read


@pytest.fixture
def read_column(read_text):
    return lambda values: read_text("value;other\n" + "".join(f"{value};x\n" for value in values), ["value"])


@pytest.mark.parametrize(
    "text",
    [
        "start,price\na,0.5\nb,2\n",
        "\ufeffSTART;Price\r\na;0,5\r\nb;2",
        "start\tprice\ra\t0.5\rb\t2\r",
        "sep=|\nprice|start\n0.5|a\n2|b\n",
        'Tariff, "summer\n\n,\n "Start" , "Price" ,\n,,\n a , "0,5",\n\nStart,Price\nb,2,,\n \n',
        ",start,price,note\n,a,$0.50\n,b,2 €,late\n",
    ],
)
def test_saved_variants_give_the_same_table(read_text, text):
    table = read_text(text)
    assert table.columns["start"] == ["a", "b"]
    assert table.parse_numbers("price") == [0.5, 2.0]


def test_line_numbers_count_titles_empty_rows_and_quoted_line_breaks(read_text):
    table = read_text('Title\nAgent ID,Note\n\n1,"a\nb"\nx,c\n', ["agent_id"])
    assert table.line_numbers == [4, 6]
    with pytest.raises(InputError, match=r"input\.csv, line 6, agent_id='x': expected a finite number"):
        table.parse_numbers("agent_id")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "no header with the columns start, price"),
        ("start,cost\n", "closest line has 'start, cost'"),
        ("start,price,Price\n", "line 1: column 'price' appears more than once"),
        ("start,price\na,0,5\n", "line 2: 3 fields, but the header has 2"),
        ('start,price\n"a,1\nb,2\n', "line 2: invalid quoting"),
        ("start,price\n".encode("utf-16"), "save the file as CSV UTF-8"),
    ],
)
def test_unreadable_table_names_the_cause(read_text, text, message):
    with pytest.raises(InputError, match=message):
        read_text(text)


def test_oversized_file_is_refused(read_text, monkeypatch):
    monkeypatch.setattr(tables, "MAX_FILE_BYTES", 10)
    with pytest.raises(InputError, match="size=12 bytes exceeds"):
        read_text("start,price\n")


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["1.234", "0.5"], [1.234, 0.5]),
        (["1.234", "0,5"], [1234, 0.5]),
        (["1,234.5", "1 000"], [1234.5, 1000]),
        (["0,125", "1,250"], [0.125, 1.25]),
        (["\u22121.5", "(2.5)", "3.5-", "1E-2", ".5"], [-1.5, -2.5, -3.5, 0.01, 0.5]),
    ],
)
def test_column_decides_the_decimal_mark(read_column, values, expected):
    assert read_column(values).parse_numbers("value") == expected


@pytest.mark.parametrize(
    ("values", "message"),
    [
        (["2", "1,234"], "line 3.*ambiguous: 1234.0 or 1.234"),
        (["0.5", "0,5"], "line 3.*decimal mark differs"),
        *(([value], "line 2.*expected a finite number") for value in ("", "nan", "1e999", "12¢", "5%")),
    ],
)
def test_ambiguous_or_invalid_number_is_refused(read_column, values, message):
    with pytest.raises(InputError, match=message):
        read_column(values).parse_numbers("value")


@pytest.mark.parametrize(
    "text",
    [
        "2026-07-14 18:00",
        "2026-07-15T00:00:00Z",
        "2026-07-15 02:00 UTC+2",
        "2026-07-15 00:00 UTC",
        "2026-07-14 18:00-06:00",
        "2026-07-14 19:00:00-05:00",
        "2026-07-14T15:00-09:00",
        "2026/07/14 18:00",
        "7/14/2026 6:00 PM",
        "14/07/26 18:00",
        "14.07.2026 18:00",
        "14-Jul-2026 6pm",
        "July 14, 2026 18:00",
    ],
)
def test_date_spellings_give_the_same_time(read_column, text):
    assert parse_times(read_column([text])) == [datetime(2026, 7, 15, tzinfo=UTC)]


def test_one_unambiguous_date_decides_the_order_for_the_column(read_column):
    assert parse_times(read_column(["01/07/2026", "13/07/2026"]))[0].month == 7
    assert parse_times(read_column(["01/07/2026", "01/13/2026"]))[0].month == 1


def test_hour_that_daylight_saving_repeats_is_read_in_order(read_column):
    first, second = parse_times(read_column(["2026-11-01 01:00"] * 2))
    assert (first.hour, second.hour) == (7, 8)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        (["01/07/2026 16:00"], "ambiguous order of day and month"),
        (["13/07/2026", "07/14/2026"], "mixes day-first and month-first"),
        (["2026-03-08 02:30"], "daylight saving skips"),
        (["2026-11-01 01:30"], "occurs twice"),
        (["2026-07-14 18:00 CST"], "abbreviation CST is ambiguous"),
        (["2026-07-14 16.30"], "with colons"),
        (["2026-07-14 08:00-09:00", "2026-07-14 16:00-19:00"], "line 3.*a range of times"),
        (["2026-07-14 08:00-09:00"], "line 2.*a range of times"),
        (["2026-07-14 05:00-06:00"], "a range of times"),
        (["2026-07-14 22:00-02:00"], "a range of times"),
        (["2026-07-14 08:00:00-09:00:00"], "a range of times"),
        (["07/14/2026 4:00-9:00 PM"], "a range of times"),
        (["07/14/2026 4-9 PM"], "line 2"),
        (["July 14 18:00"], "year, month or day is missing"),
        (["46217.75"], "a plain number"),
        ([""], "expected a date and time"),
    ],
)
def test_ambiguous_time_is_refused(read_column, values, message):
    with pytest.raises(InputError, match=message):
        parse_times(read_column(values))


def test_times_of_day_accept_both_clocks(read_column):
    values = read_column(["12 AM", "4:30 pm", "16:30:00"]).parse_column("value", cells.parse_times_of_day)
    assert values == [timedelta(hours=hours) for hours in (0, 16.5, 16.5)]
