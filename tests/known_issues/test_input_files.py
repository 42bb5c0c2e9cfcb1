import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="listed-5: unknown text only warns")
def test_job_refuses_an_event_that_free_text_cancels(tmp_path):
    with pytest.raises(InputError):
        InputFiles(tmp_path).read_event_hours(
            "start,end,notes\n2026-07-13 16:00,2026-07-13 17:00,heat wave\n"
            "2026-07-14 16:00,2026-07-14 17:00,annulé\n"
        )
