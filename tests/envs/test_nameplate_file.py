import pytest

from fleetgrad.envs.buildings.nameplate_file import read_nameplates
from fleetgrad.errors import InputError

HEADER = (
    "Name;Preferred Temperature;comfort_priority;floor_area;cooling_capacity;estimated_heat_loss;"
    "estimated_capacitance"
)
ROW = "\nunit-1;23,5;1;150;7;0,25;12"


@pytest.fixture
def read_text(tmp_path):
    def read(text):
        (tmp_path / "nameplates.csv").write_text(text)
        return read_nameplates(tmp_path / "nameplates.csv")

    return read


def test_each_row_is_one_element_and_heating_is_optional(read_text):
    nameplate = read_text(HEADER + ROW + "\nunit-2;24;2;80;3,5;0,1;9")
    assert nameplate.preferred_temperature.tolist() == [23.5, 24]
    assert nameplate.estimated_heat_loss.tolist() == [0.25, 0.1]
    assert (nameplate.heating_capacity, nameplate.backup_capacity) == (None, None)
    nameplate = read_text(f"{HEADER};heating_capacity{ROW};8")
    assert (nameplate.heating_capacity.tolist(), nameplate.backup_capacity.tolist()) == ([8], [0])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER, "no rows"),
        (HEADER.replace("floor_area", "area") + ROW, "no header with the columns.*floor_area"),
        (HEADER + ROW + ROW.replace("23,5", "74"), "line 3, preferred_temperature='74': expected 10 to 35"),
        (HEADER + ROW.replace(";7;", ";;"), "line 2, cooling_capacity='': expected a finite number"),
        (f"{HEADER};backup_capacity{ROW};8", "needs a column heating_capacity"),
        (f"{HEADER};Heating capacity (Btu/h){ROW};24000", "rename the column heating_capacity_btu_h"),
        (f"{ROW}\n{HEADER}{ROW}", "line 2: .* a data row above the header"),
        (f"{HEADER};area_unit{ROW};ft2", "line 2, area_unit='ft2'"),
        (f"{HEADER};Capacity UOM{ROW};kW{ROW};RT", "line 3, capacity_uom='RT'"),
        (f"{HEADER};measure{ROW};sq. ft.", "line 2, measure="),
        (f";{HEADER}\ntons;{ROW.strip()}", "without a header states the unit 'tons'"),
        (f"{HEADER};active{ROW};1{ROW};0", "the column active may switch rows off"),
        (f"{HEADER};Status{ROW};retired", "the column status may switch rows off"),
        (f"{HEADER};capacity_unit{ROW};MW", "line 2, capacity_unit='MW'"),
    ],
    ids=range(14),
)
def test_invalid_file_names_the_cause(read_text, text, message):
    with pytest.raises(InputError, match=message):
        read_text(text)


def test_expected_units_and_apartment_numbers_are_accepted(read_text):
    text = f"Ft Collins and Boston, 2026\n{HEADER};area_unit;capacity_unit;unit{ROW};m2;kW;4B"
    assert read_text(text).floor_area.tolist() == [150]


def test_other_unit_in_a_title_is_a_warning(read_text, caplog):
    assert read_text(f"Areas in square feet\n{HEADER}{ROW}").floor_area.tolist() == [150]
    assert "'square feet'" in caplog.text
