import pytest

from fleetgrad.coordinator.rollout import find_share
from tests.server.operator_harness import ArchiveCluster

HOSPITAL_LABELS = {"vendor": "acme", "region": "north", "type": "hospital"}
EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="manual-6: a share's copy counts as a command with its labels"
)


@pytest.mark.parametrize("creates_copy", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_second_restore_keeps_an_exclusion_that_no_command_ended(tmp_path, monkeypatch, creates_copy):
    cluster = ArchiveCluster(tmp_path, monkeypatch)

    def set_rollout(fraction, operator=0, **labels):
        options = [text for key, value in labels.items() for text in ("--label", f"{key}={value}")]
        cluster.run_command("rollout", "set", fraction, *options, operator=operator)

    path = tmp_path / "devices.csv"
    path.write_text(f"name,public_key,vendor,region,type\nhospital-1,{'17' * 32},acme,north,hospital\n")
    cluster.run_command("agents", "enrol", path)
    set_rollout(0, vendor="acme")
    backup_directory = cluster.create_backup()
    set_rollout(0, operator=1, **HOSPITAL_LABELS)
    cluster.restore_backup(backup_directory, operators=[0])
    set_rollout(1, vendor="acme", region="north")
    if creates_copy:
        set_rollout(1, type="hospital")
    cluster.restore_backup(backup_directory)
    set_rollout(1, vendor="acme", region="north")
    assert find_share(cluster.archive.state.rollout, HOSPITAL_LABELS).fraction == 0
