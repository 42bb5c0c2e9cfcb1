from types import SimpleNamespace

import pytest

from fleetgrad.cli.agents import _select_devices
from fleetgrad.config.device_file import DeviceRows
from fleetgrad.config.tables import read_table
from fleetgrad.errors import InputError

DEVICES = "name,site\nunit-1,north\nunit-2,south\n"


@pytest.fixture
def read_devices(tmp_path):
    def read(text):
        (tmp_path / "devices.csv").write_text(text)
        table = read_table(tmp_path / "devices.csv", ["name"])
        rows = DeviceRows(table)
        table.refuse_rows_above_header(rows.may_be_device)
        for row_index in range(len(table.line_numbers)):
            if problem := rows.find_problem(row_index):
                raise table.create_error(row_index, "name", problem)
        return table.columns

    return read


def test_title_that_contains_the_word_name_is_not_the_header(read_devices):
    assert read_devices("Name:,Device export\nDate:,2026-07-01\n" + DEVICES) == read_devices(DEVICES)
    with pytest.raises(InputError, match="line 2: a header that differs from line 1"):
        read_devices("Name,Device export\n" + DEVICES)


@pytest.mark.parametrize(
    "row",
    ["# spare,north", "Exported by,ops", "2 devices", "Internal use only,", "\nCompany,Acme", "Total,2"],
)
def test_comment_or_footer_is_refused(read_devices, row):
    with pytest.raises(InputError, match=r"line [45], name=.*looks like"):
        read_devices(DEVICES + row)


@pytest.mark.parametrize("row", ["unit-3", "\nunit-3,east", "The Old Mill,east", "東京,east"])
def test_device_that_differs_in_one_way_is_accepted(read_devices, row):
    assert len(read_devices(DEVICES + row)["name"]) == 3


def test_non_breaking_space_is_a_space(read_devices):
    assert read_devices("name,site\nunit-1,North\u00a0Hill\u00a0\n")["site"] == ["North Hill"]


@pytest.mark.parametrize(
    "text",
    [
        "east-1\nname\nwest-1",
        "Lincoln School\nname\nwest-1",
        "The Old Mill,east\n" + DEVICES,
        f"# 7,{'ab' * 32}\nname,public_key\nwest-1,",
    ],
)
def test_new_device_above_the_header_is_refused(read_devices, text):
    with pytest.raises(InputError, match=r"line 1: .* a data row above the header"):
        read_devices(text)


@pytest.mark.parametrize("title", ["Devices", "Pilot list", "Murrow Grid summer pilot", "sep=,", "# spare"])
@pytest.mark.parametrize("text", [DEVICES, "name\nunit-1\n"])
def test_title_is_not_a_device(read_devices, title, text):
    assert read_devices(f"{title}\n{text}") == read_devices(text)


def test_selection_with_an_enrolled_name_above_the_header_is_refused(tmp_path):
    client = SimpleNamespace(find_devices=lambda names, **_: {name: name for name in names if "-" in name})
    (path := tmp_path / "stolen.csv").write_text("Stolen\nname\nwest-1\n")
    assert next(_select_devices(client, None, None, path)) == ["west-1"]
    path.write_text("Stolen\neast-1\nname\nwest-1\n")
    with pytest.raises(InputError, match="line 2: 'east-1' looks like a data row above the header"):
        next(_select_devices(client, None, None, path))


@pytest.mark.parametrize(("header", "on", "off"), [("revoke", "yes", "no"), ("status", "stolen", "active")])
def test_selection_with_a_column_that_selects_rows_is_refused(tmp_path, header, on, off):
    client = SimpleNamespace(find_devices=lambda names, **_: {name: name for name in names})
    (path := tmp_path / "stolen.csv").write_text(f"name,{header}\nwest-1,{on}\n")
    assert next(_select_devices(client, None, None, path)) == ["west-1"]
    path.write_text(f"name,{header}\nwest-1,{on}\nwest-2,{off}\n")
    with pytest.raises(InputError, match=f"column {header} may switch rows off"):
        next(_select_devices(client, None, None, path))
