"""Free text in a descriptive column of an events file."""

import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="note-1: only usual English words match")
@pytest.mark.parametrize("note", ["annulé", "Event did not take place"])
def test_note_that_cancels_an_event_is_refused(tmp_path, note):
    text = f"start,end,notes\n2026-07-13 16:00,2026-07-13 17:00,\n2026-07-14 16:00,2026-07-14 17:00,{note}"
    with pytest.raises(InputError, match="meaning of a row: notes"):
        InputFiles(tmp_path).read_event_hours(text)
