import pytest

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
