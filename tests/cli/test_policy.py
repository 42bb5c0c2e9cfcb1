import json

import onnxruntime
import pytest
from typer.testing import CliRunner

from fleetgrad.cli.policy import application
from fleetgrad.config.scenario import load_scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.policy.basis import compute_parameter_digest
from fleetgrad.reports.export import export_policy
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB, enrol_wire_device


def run_command(*arguments):
    return CliRunner().invoke(application, list(map(str, arguments)), catch_exceptions=False).stdout


@pytest.fixture
def file_options(tmp_path):
    scenario_path, weights_path = tmp_path / "scenario.toml", tmp_path / "policy.safetensors"
    scenario_path.write_text("[policy]\nhidden_sizes = [8]\n")
    scenario = load_scenario(scenario_path)
    task = create_task(scenario.environment)
    basis = create_basis(scenario.policy, task)
    export_policy(task, basis.spec, basis.initial_parameters, weights_path)
    return ["--weights", weights_path, "--scenario", scenario_path]


def test_evaluate_prints_every_controller_with_an_interval(file_options):
    report = json.loads(run_command("evaluate", *file_options, "--episodes", 20, "--json"))
    estimates = report["metrics"]["cost"]["estimates"]
    assert list(estimates) == ["policy", "thermostat", "precooling", "perfect_foresight"]
    assert all(estimate["low"] < estimate["value"] < estimate["high"] for estimate in estimates.values())


@pytest.mark.slow
def test_evaluate_prints_and_plots_the_predictive_baseline(file_options, tmp_path):
    options = "--episodes", 10, "--predictive", "--plot", tmp_path / "report.svg"
    assert "predictive" in run_command("evaluate", *file_options, *options).lower()
    assert "predictive" in (tmp_path / "report.svg").read_text()


def test_export_converts_weights_to_onnx(file_options, tmp_path):
    result = json.loads(run_command("export", tmp_path / "policy.onnx", *file_options, "--json"))
    metadata = onnxruntime.InferenceSession(result["path"]).get_modelmeta().custom_metadata_map
    assert metadata["checksum"] == result["checksum"]


def test_version_of_a_weights_file_is_refused(file_options):
    with pytest.raises(InputError, match="either --directory"):
        run_command("evaluate", *file_options, "--version", 3)


@pytest.mark.cluster
@pytest.mark.slow
def test_export_returns_the_requested_version_of_a_live_cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        device = enrol_wire_device(AdminClient(cluster.layout.directory), "device")
        version = device.wait_for_outcome(device.create_submission(0)).value
        arguments = ["export", tmp_path / "policy.safetensors", "--directory", tmp_path / "cluster", "--json"]
        latest, initial = (json.loads(run_command(*arguments, *extra)) for extra in ([], ["--version", 0]))
        with pytest.raises(InputError, match="version=99 does not exist"):
            run_command(*arguments, "--version", 99)
    task = create_task(JOB.environment)
    basis = create_basis(JOB.policy, task)
    parameters = basis.reconstruct(create_initial_coefficients(JOB.policy, basis, task))
    assert latest["version"] == version == 1
    assert latest["checksum"] != initial["checksum"] == compute_parameter_digest(parameters)
