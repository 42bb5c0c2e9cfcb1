"""`fleetgrad rollout`: choose which devices act on the policy."""

from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any

import msgspec
import safetensors.numpy
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption, ReasonOption, parse_labels
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
from fleetgrad.coordinator.job import Job
from fleetgrad.coordinator.rollout import format_labels
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.calendars import CommittedCalendar
from fleetgrad.server.admin.documents import UNREPORTED_RELEASE, DeviceCounts
from fleetgrad.server.admin.monitoring.rollout_summary import classify_device, summarize_rollout
from fleetgrad.server.admin.rollout import read_device_arms
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.entry_store import GENESIS_INDEX

application = create_application("Choose which devices act on the policy, and measure the savings.")


def _create_row(counts: DeviceCounts, **fields: Any) -> dict[str, Any]:
    names = ("device_count", "acting_count", "activity_counts")
    return fields | {name: getattr(counts, name) for name in names}


def _describe_rollout(client: AdminClient, as_json: bool) -> dict[str, Any]:
    rollout = client.get_rollout()
    devices = client.iterate_devices({})
    summary = summarize_rollout(rollout, Counter(classify_device(rollout, device) for device in devices))
    if old_count := summary.release_counts.get(UNREPORTED_RELEASE):
        typer.echo(
            f"warning: firmware {UNREPORTED_RELEASE} ignores the rollout; device_count={old_count}",
            err=True,
        )
    document = msgspec.structs.asdict(summary)
    if not as_json:
        document["shares"] = [_create_row(s, labels=s.labels, fraction=s.fraction) for s in summary.shares]
        document["labels"] = [_create_row(row, label=f"{row.key}={row.value}") for row in summary.labels]
    return _create_row(summary, fraction=summary.fraction) | document


@application.command("set")
def set_rollout(
    fraction: Annotated[float, typer.Argument(help="The share of the devices that acts, from 0 to 1.")],
    label: Annotated[
        list[str] | None, typer.Option(metavar="KEY=VALUE", help="Only devices with all given labels.")
    ] = None,
    keeps_label_shares: Annotated[
        bool, typer.Option("--keep-labels", help="Without --label: leave the shares of labels unchanged.")
    ] = False,
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Commit the share of devices that acts on the policy. The others are the control group."""
    client = AdminClient(directory)
    read_index, labels = client.get_read_index(), parse_labels(label, client)
    if labels and next(client.iterate_devices(labels, page_size=1), None) is None:
        raise InputError(f"no device has the labels {format_labels(labels)}")
    result = client.set_rollout(fraction, labels, keeps_label_shares, reason, read_index=read_index)
    print_result({"entry_index": result.head_index, **_describe_rollout(client, as_json)}, as_json)


@application.command("show")
def print_rollout(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show each share, how many devices may act, and what they report."""
    print_result(_describe_rollout(AdminClient(directory), as_json), as_json)


@application.command("devices")
def list_device_arms(
    is_unstopped: Annotated[
        bool, typer.Option("--unstopped", help="Those that still act outside it, with their last report.")
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List the devices that are in the rollout."""
    client = AdminClient(directory)
    rollout, rows = client.get_rollout(), []
    names = ("name", "labels") + ("release", "activity", "last_fetch_time") * is_unstopped
    for device in client.iterate_devices({}):
        kind = classify_device(rollout, device)
        if kind.is_unstopped if is_unstopped else kind.is_in_rollout:
            rows.append({name: getattr(device, name) for name in names})
    print_result(rows, as_json)


def _decode_calendar(job: Job) -> Calendar | None:
    data = job.inputs and job.inputs.calendar
    return Calendar.from_arrays(safetensors.numpy.load(data)) if data else None


def _read_earlier_calendars(client: AdminClient) -> list[CommittedCalendar]:
    calendars = []
    for update, entry in pairwise(client.iterate_job_entries()):
        job = client.read_job(entry.index)
        if (config := job.config.environment.calendar) and (calendar := _decode_calendar(job)):
            calendars.append(
                CommittedCalendar(config, calendar, datetime.fromisoformat(update.time).timestamp())
            )
    return calendars[::-1]


def _read_rollout(directory: Path) -> CommittedRollout:
    client = AdminClient(directory)
    job, devices = client.read_job(), read_device_arms(client)
    if client.read_job(GENESIS_INDEX).inputs is None:
        typer.echo(
            "warning: this cluster was created before release 0.5.0. Earlier firmware acts even in the "
            "control group; remove such devices from the meter file, or the differences are too small",
            err=True,
        )
    config = job.config.environment.calendar
    return CommittedRollout(
        {name: arms.list_history() for name, arms in devices.items()},
        config,
        _decode_calendar(job),
        _read_earlier_calendars(client) if config else (),
    )


add_report_command(application, _read_rollout)
