import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles
from tests.config.test_titles import join_meter_tables


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="listed-5: unknown text only warns")
def test_job_refuses_an_event_that_free_text_cancels(tmp_path):
    with pytest.raises(InputError):
        InputFiles(tmp_path).read_event_hours(
            "start,end,notes\n2026-07-13 16:00,2026-07-13 17:00,heat wave\n"
            "2026-07-14 16:00,2026-07-14 17:00,annulé\n"
        )


@pytest.mark.xfail(strict=True, raises=InputError, reason="account-1: the name ends at the first space")
def test_accounts_that_differ_only_after_a_space_are_two_meters(tmp_path):
    table = (
        "Account Number,2100 {0}\nTYPE,DATE,START TIME,END TIME,USAGE (kWh)\n"
        "Electric usage,2026-07-14,16:00,16:59,{0}\nElectric usage,2026-07-14,17:00,17:59,{0}\n"
    )
    assert len(InputFiles(tmp_path).read_meters(table.format(1) + table.format(2)).names) == 2


@pytest.mark.xfail(strict=True, raises=InputError, reason="preamble-9: the footer counts as a title")
def test_footer_of_joined_tables_does_not_contradict_their_titles(tmp_path):
    text = f"{join_meter_tables(['Unit,Wh'] * 2)}\nDivide by 1000 to get kWh"
    assert len(InputFiles(tmp_path).read_meters(text, unit="Wh").names) == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="subunit-2: the title's form is unknown")
def test_high_prices_below_a_german_title_with_a_subunit_need_their_unit(tmp_path):
    with pytest.raises(InputError):
        InputFiles(tmp_path).read_prices("Preise (ct)\nstart,Price per kWh\n00:00,12\n16:00,45")
