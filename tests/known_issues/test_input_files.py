import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles


@pytest.mark.xfail(strict=True, raises=InputError, reason="user-13 (0.8.0): the account is the meter")
def test_two_services_of_one_account_are_two_meters(tmp_path):
    exports = [
        f"Account Number,100\nService,{service}\nTYPE,DATE,START TIME,END TIME,USAGE (kWh)\n"
        + "".join(f"Electric usage,2026-07-13,{hour:02}:00,{hour:02}:59,{service}.5\n" for hour in range(24))
        for service in (1, 2)
    ]
    assert len(InputFiles(tmp_path).read_meters("".join(exports)).names) == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="skew-4: titles have no effect")
def test_low_prices_under_a_title_with_another_unit_are_refused(tmp_path):
    with pytest.raises(InputError):
        InputFiles(tmp_path).read_prices("Prices in $/MWh\nstart,price\n00:00,0.5\n16:00,1.5")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="preamble-6: titles have no effect")
def test_joined_meter_tables_whose_titles_have_different_units_are_refused(tmp_path):
    tables = [
        f"Unit,{unit}\nmeter,start,value\n{name},2026-07-14 16:00,1\n{name},2026-07-14 17:00,2\n"
        for name, unit in (("m1", "kWh"), ("m2", "Wh"))
    ]
    with pytest.raises(InputError):
        InputFiles(tmp_path).read_meters("".join(tables), unit="kWh")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="listed-5: unknown text only warns")
def test_job_refuses_an_event_that_free_text_cancels(tmp_path):
    with pytest.raises(InputError):
        InputFiles(tmp_path).read_event_hours(
            "start,end,notes\n2026-07-13 16:00,2026-07-13 17:00,heat wave\n"
            "2026-07-14 16:00,2026-07-14 17:00,annulé\n"
        )
