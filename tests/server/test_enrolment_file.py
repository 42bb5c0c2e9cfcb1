"""An enrolment file changes only the labels that it states."""

import pytest

from fleetgrad.errors import InputError
from tests.server.operator_harness import ArchiveCluster


@pytest.fixture
def enrol_text(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", path := cluster.write_devices({"a": "north"}))

    def enrol_devices(text):
        path.write_text(text)
        cluster.run_command("agents", "enrol", path)
        return cluster.read_state()[0]["a"].labels

    return enrol_devices


def test_truncated_row_does_not_remove_a_label(enrol_text):
    with pytest.raises(InputError, match="line 2, site='': the row ends before this column"):
        enrol_text("name,firmware,site\na,2")
    assert enrol_text("name,site,firmware\na,south") == {"site": "south"}
    assert enrol_text("name,firmware,site\na,2,") == {"firmware": "2"}


def test_labels_without_a_header_are_refused_but_row_numbers_are_not(enrol_text):
    with pytest.raises(InputError, match="'hospital' has no header"):
        enrol_text("name,,site\na,hospital,north")
    assert enrol_text(",name,site\n0,a,south") == {"site": "south"}


def test_decomposed_accent_stays_in_a_label_key(enrol_text):
    assert enrol_text("name,Re\u0301gion\na,sud")["r\u00e9gion"] == "sud"
