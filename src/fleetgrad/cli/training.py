"""`fleetgrad training`: pause, resume, roll back, configure, update and audit training."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict

from fleetgrad.cli.admin_options import (
    DEFAULT_DIRECTORY,
    MAX_NUMBER,
    DirectoryOption,
    LimitOption,
    ReasonOption,
    confirm_changes,
    parse_assignments,
)
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job import Job, check_job_changes, list_job_changes
from fleetgrad.coordinator.job_update import check_environment_name
from fleetgrad.server.admin.changes.barriers import Subject
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.entry_store import GENESIS_INDEX

application = create_application("Pause, resume, roll back, configure, update and audit training.")


@application.command("pause")
def pause_training(
    reason: ReasonOption = "no reason given",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Stop committing versions. Agents are still served the latest one."""
    with confirm_changes(directory) as client:
        result = client.pause_training(reason)
        print_result(
            {"is_paused": True, "version": result.version, "entry_index": result.head_index}, as_json
        )


@application.command("resume")
def resume_training(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """End an operator's pause, or the pause after an automatic rollback."""
    with confirm_changes(directory) as client:
        result = client.resume_training()
        print_result(
            {"is_paused": False, "version": result.version, "entry_index": result.head_index}, as_json
        )


@application.command("rollback")
def roll_back_policy(
    version: Annotated[int, typer.Argument(min=0, max=MAX_NUMBER, help="The version whose weights return.")],
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Commit earlier weights as a new version, and refuse every gradient of an earlier version."""
    with confirm_changes(directory) as client:
        result = client.roll_back_policy(version, reason)
        print_result(
            {"source_version": version, "version": result.version, "entry_index": result.head_index}, as_json
        )


@application.command("configure")
def configure_training(
    settings: Annotated[
        list[str] | None, typer.Argument(help="key=value, such as max_version_lag=20.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Change coordinator settings and print the changes, or without arguments print all settings."""
    old_values = AdminClient(directory).get_job().config.coordinator.list_settings()
    if not settings:
        print_result(old_values, as_json)
        return
    assignments = parse_assignments(settings)
    with confirm_changes(directory) as client:
        client.configure_training(assignments)
        values = client.get_job().config.coordinator.list_settings()
        changes = {name: f"{old_values[name]} -> {values[name]}" for name in assignments}
        print_result(values | {"changes": changes} if as_json else changes, as_json)


@application.command("update")
def update_job(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="The scenario of the new job.")],
    overrides: Annotated[
        list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="Override a scenario key.")
    ] = None,
    reason: ReasonOption = "",
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list the changes.")] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Commit a scenario's tariff, events, weather, reward, exploration and learning settings."""
    from fleetgrad.coordinator.job_inputs import capture_job_update, check_added_events  # imports SciPy
    from fleetgrad.learning.margin import check_job_margin

    config = load_scenario(scenario_path, overrides or ()).job
    client = AdminClient(directory, confirms_writes=False)
    status = client.get_status()
    current, (current_config, spec) = client.read_job(status.job_index), client.get_job()
    first_config = client.read_job(GENESIS_INDEX).config
    check_environment_name(*(c.environment.name for c in (config, current_config, first_config)))
    captured = capture_job_update(config, current, spec)
    job = Job(captured.config, captured.inputs)
    changes = list_job_changes(current, job)
    check_job_changes(changes)
    check_added_events(job, current)
    check_job_margin(config, captured.task, current_config)
    version, entry_index = status.version, None
    if (changes or current.inputs is None) and not is_dry_run:
        result = client.update_job(job, status.job_index, reason)
        version, entry_index = result.version, result.head_index
    elif not is_dry_run:
        client.commit_barrier(Subject.JOB, status.head_index)
    if any(change.startswith(("environment.reward.", "policy.action_std")) for change in changes):
        typer.echo(
            "note: firmware before release 0.5.0 trains only with the first reward and action_std", err=True
        )
    ignored_settings = (
        config.coordinator.list_settings().items() - current_config.coordinator.list_settings().items()
    )
    report = {
        "changes": changes,
        "version": version,
        "entry_index": entry_index,
        "ignored_coordinator_settings": dict(sorted(ignored_settings)),
    }
    print_result(report, as_json)
    if not is_dry_run:
        client.confirm_log()


@application.command("job")
def print_job(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show the committed job, with the digest of each input."""
    client = AdminClient(directory)
    status = client.get_status()
    inputs = client.read_job(status.job_index).inputs
    digests = {"job_digest": status.job_digest, "input_digests": inputs.digests if inputs else {}}
    print_result(digests | asdict(client.get_job().config), as_json)


@application.command("coverage")
def print_coverage(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show whether the simulator covers the fleet, which ranges are off, and which margin applies."""
    from fleetgrad.coordinator.job_inputs import load_job  # imports SciPy
    from fleetgrad.learning.calibration.report import create_coverage_report
    from fleetgrad.learning.optimizer.state import decode_optimizer_state

    client = AdminClient(directory)
    task, body = load_job(client.read_job(), client.get_job().spec).task, client.read_version_entry().body
    step = getattr(body, "step", None)
    state = decode_optimizer_state(step.optimizer_state if step else b"", step.version if step else 0)
    print_result(create_coverage_report(task, state), as_json)


@application.command("audit")
def list_admin_entries(
    max_index: Annotated[
        int | None, typer.Option(min=1, max=MAX_NUMBER, help="Start here instead of at the latest entry.")
    ] = None,
    limit: LimitOption = 20,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List what administrators committed, newest first."""
    print_result(AdminClient(directory).list_admin_entries(limit, max_index), as_json)
