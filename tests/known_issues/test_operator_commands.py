"""Open bugs of the admin client and of the job's checks."""

import pytest

from fleetgrad.coordinator.job import Job
from fleetgrad.coordinator.job_inputs import EnvironmentMismatchError, capture_job, load_job
from tests.envs.test_code_digests import CONFIG, install_limits  # noqa: F401, because it is a fixture
from tests.server.operator_harness import ArchiveCluster


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="recorded-23: data files have no digest")
def test_changed_data_file_of_an_environment_is_detected(tmp_path, install_limits):  # noqa: F811
    data_path = tmp_path / "max_speed.txt"
    source = f"import pathlib\nMAX_SPEED = int(pathlib.Path({str(data_path)!r}).read_text())\n"
    data_path.write_text("100")
    install_limits(source)
    captured = capture_job(CONFIG)
    data_path.write_text("101")
    install_limits(source)
    with pytest.raises(EnvironmentMismatchError):
        load_job(Job(captured.config, captured.inputs), captured.basis.spec)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stop-8 (0.8.0): the typed spelling stays")
def test_spelling_that_no_device_has_takes_no_share(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "North"}))
    cluster.run_command("rollout", "set", 1)
    cluster.run_command("rollout", "set", 0.5, "--label", "site=north")
    assert [share.labels for share in cluster.archive.state.rollout.label_shares] == [{"site": "North"}]
