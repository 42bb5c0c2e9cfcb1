"""`fleetgrad policy`."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from fleetgrad.arrays import FloatArray
from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, MAX_NUMBER, DirectoryOption
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job_inputs import load_basis, load_job
from fleetgrad.envs.description import describe_task
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.task import DescribedTask, Task
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.reports.evaluation import evaluate_policy, format_report
from fleetgrad.reports.export import export_policy, read_exported_parameters

application = create_application("Evaluate and export a version of a live cluster, or a weights file.")

VersionOption = Annotated[
    int | None, typer.Option(min=0, max=MAX_NUMBER, help="A committed version. Default: the latest.")
]
WeightsOption = Annotated[
    Path | None, typer.Option("--weights", help="A safetensors file, in place of a cluster.")
]
ScenarioOption = Annotated[
    Path | None, typer.Option("--scenario", help="The scenario that describes the network of --weights.")
]


class _LoadedPolicy(NamedTuple):
    description: DescribedTask
    load_task: Callable[[], Task]
    """An export does not call it, and so needs no environment code."""
    spec: PolicySpec
    parameters: FloatArray
    origin: dict[str, object]


def _read_policy(weights_path: Path, scenario_path: Path) -> _LoadedPolicy:
    scenario = load_scenario(scenario_path)
    task = create_task(scenario.environment)
    spec = create_basis(scenario.policy, task).spec
    parameters = read_exported_parameters(task, spec, weights_path)
    return _LoadedPolicy(describe_task(task), lambda: task, spec, parameters, {"weights": weights_path.name})


def _fetch_policy(cluster_directory: Path, version: int | None) -> _LoadedPolicy:
    from fleetgrad.server.admin_client import AdminClient

    client = AdminClient(cluster_directory)
    job, spec = client.read_job(), client.get_job().spec
    version, coefficients = client.get_coefficients(version)
    inputs = client.read_version_job(version).inputs or job.inputs or load_job(job, spec).inputs
    basis = load_basis(inputs, spec)
    spec, parameters = basis.spec, basis.reconstruct(coefficients)
    return _LoadedPolicy(inputs, lambda: load_job(job, spec).task, spec, parameters, {"version": version})


def _load_policy(
    cluster_directory: Path, version: int | None, weights_path: Path | None, scenario_path: Path | None
) -> _LoadedPolicy:
    if weights_path and scenario_path and version is None:
        return _read_policy(weights_path, scenario_path)
    if not weights_path and not scenario_path:
        return _fetch_policy(cluster_directory, version)
    raise InputError("give either --directory with an optional --version, or --weights with --scenario")


@application.command("evaluate")
def print_evaluation(
    cluster_directory: DirectoryOption = DEFAULT_DIRECTORY,
    version: VersionOption = None,
    weights_path: WeightsOption = None,
    scenario_path: ScenarioOption = None,
    episode_count: Annotated[int, typer.Option("--episodes", help="Held-out episodes.")] = 2000,
    include_bound: Annotated[
        bool, typer.Option("--bound/--no-bound", help="Solve the perfect-foresight linear program.")
    ] = True,
    include_predictive: Annotated[
        bool, typer.Option("--predictive", help="Also run model predictive control on each building's fit.")
    ] = False,
    plot_path: Annotated[Path | None, typer.Option("--plot", help="Writes a PNG, SVG or PDF figure.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Compare a policy with the baselines on held-out episodes."""
    policy = _load_policy(cluster_directory, version, weights_path, scenario_path)
    report = evaluate_policy(
        policy.load_task(), policy.spec, policy.parameters, episode_count, include_bound, include_predictive
    )
    print_result(policy.origin | (vars(report) if as_json else format_report(report)), as_json)
    if plot_path is not None:
        from fleetgrad.reports.plots import plot_report

        plot_report(report, plot_path)


@application.command("export")
def write_export(
    output_path: Annotated[Path, typer.Argument(metavar="OUTPUT", help="A .safetensors or .onnx file.")],
    cluster_directory: DirectoryOption = DEFAULT_DIRECTORY,
    version: VersionOption = None,
    weights_path: WeightsOption = None,
    scenario_path: ScenarioOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a policy with its observation schema, normalization and checksum."""
    policy = _load_policy(cluster_directory, version, weights_path, scenario_path)
    checksum = export_policy(policy.description, policy.spec, policy.parameters, output_path, policy.origin)
    print_result({**policy.origin, "path": str(output_path), "checksum": checksum}, as_json)
