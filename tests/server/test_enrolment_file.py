"""An enrolment file changes only the labels that it states."""

import errno
import json

import pytest

from fleetgrad.agent.store import write_private_file
from fleetgrad.coordinator.entries import Device, Enrolment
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


@pytest.mark.parametrize("name", ["1.00889E+21", "1,00889E+21", "1E+21", "1.00889e+21"])
def test_name_in_exponent_notation_is_refused(enrol_text, name):
    with pytest.raises(InputError, match=r"line 2, .*exponent notation"):
        enrol_text(f"name;site\n{name};south\n{name};south")


def test_hexadecimal_name_is_not_exponent_notation(tmp_path, monkeypatch):
    cluster, names = ArchiveCluster(tmp_path, monkeypatch), {"100889E21", "1e21", "1.2"}
    cluster.run_command("agents", "enrol", cluster.write_devices(dict.fromkeys(names, "north")))
    assert cluster.read_state()[0].keys() == names


def test_two_spellings_of_a_label_key_must_have_one_value(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "south"}))
    with pytest.raises(InputError, match="key='site' has two values"):
        cluster.run_command("agents", "revoke", "--label", "Site=north", "--label", "site=south")
    cluster.run_command("agents", "revoke", "--label", "Site=north", "--label", "site=north")
    assert [name for name, device in cluster.read_state()[0].items() if device.is_revoked] == ["a"]


def test_text_formula_is_read_as_its_text_unless_it_is_an_enrolled_name(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.append_body(Enrolment([Device('="002"', bytes(range(32)))]))
    (path := tmp_path / "devices.csv").write_text(
        f'name,public_key,zip\n="001",{"ab" * 32},="0213"\n="002",,7'
    )
    cluster.run_command("agents", "enrol", path)
    labels = {name: device.labels for name, device in cluster.read_state()[0].items()}
    assert labels == {"001": {"zip": "0213"}, '="002"': {"zip": "7"}}
    assert cluster.run_command("agents", "revoke", "--file", path)["revoked_count"] == 2


@pytest.mark.parametrize("trigger", ["letter_case", "enrolment", "rotation"])
def test_refused_output_directory_commits_no_device_with_its_own_key(tmp_path, monkeypatch, trigger):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    (directory := tmp_path / "files").mkdir()
    for name in "ab":
        document = {"name": name, "server_public_key": "01" * 32, "public_key": "02" * 32}
        (directory / f"{name}.json").write_text(json.dumps(document))
    arguments = {
        "letter_case": ("enrol", cluster.write_devices({"c": "north", "C": "north"})),
        "enrolment": ("enrol", cluster.write_devices({"b": "north"})),
        "rotation": ("rotate-key", "a", "--public-key", "ab" * 32),
    }[trigger]
    head_index = cluster.archive.head_index
    with pytest.raises(InputError, match=r"differ only in letter case|is for another device or cluster"):
        cluster.run_command("agents", *arguments, "--output-directory", directory)
    assert cluster.archive.head_index == head_index


@pytest.mark.parametrize("command", ["enrol", "rotate-key"])
@pytest.mark.parametrize("fails_after_commit", [False, True])
def test_unwritable_output_directory_says_whether_keys_are_enrolled(
    tmp_path, monkeypatch, command, fails_after_commit
):
    """members-3 (0.8.0)."""
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north"}))
    head_index, directory = cluster.archive.head_index, tmp_path / "files"
    arguments = (
        [cluster.write_devices({"b": "north"})] if command == "enrol" else ["a", "--public-key", "ab" * 32]
    )
    arguments = ["agents", command, *arguments, "--output-directory", directory]

    def write_file(path, data):
        if not fails_after_commit or cluster.archive.head_index > head_index:
            raise OSError(errno.EROFS, "Read-only file system")
        write_private_file(path, data)

    with monkeypatch.context() as patch:
        patch.setattr("fleetgrad.deployment.provisioning.write_private_file", write_file)
        with pytest.raises(
            InputError, match="the keys are enrolled" if fails_after_commit else "cannot write"
        ):
            cluster.run_command(*arguments)
    assert (cluster.archive.head_index > head_index) == fails_after_commit
    cluster.run_command(*arguments)
    assert [path.name for path in directory.iterdir()] == ["b.json" if command == "enrol" else "a.json"]
