"""`fleetgrad rollout`: choose which devices act on the policy."""

from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any

import msgspec
import safetensors.numpy
import typer

from fleetgrad.cli.admin_options import (
    DEFAULT_DIRECTORY,
    MAX_NUMBER,
    DirectoryOption,
    ReasonOption,
    confirm_changes,
    parse_labels,
)
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
from fleetgrad.cli.stop_wait import (
    KnownDevicesOption,
    TimeoutOption,
    WaitingCommand,
    WaitOption,
    wait_for_stop,
)
from fleetgrad.coordinator.job import Job
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.reports.rollout.calendars import CommittedCalendar
from fleetgrad.server.admin.client.label_shares import set_label_share
from fleetgrad.server.admin.documents import UNREPORTED_RELEASE, DeviceCounts, RolloutSummary
from fleetgrad.server.admin.rollout import list_canary_arms, read_device_arms, read_promotions
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.entry_store import GENESIS_INDEX

_MAX_COUNTED_DEVICE_COUNT = 1_000_000
"""`set` must return within 2 s, so it leaves the counts of a larger fleet to `show`."""

application = create_application("Choose which devices act on the policy, and measure the savings.")


def _print_warning(text: str) -> None:
    typer.echo(f"warning: {text}", err=True)


def _create_row(counts: DeviceCounts, **fields: Any) -> dict[str, Any]:
    names = ("device_count", "acting_count", "activity_counts")
    return fields | {name: getattr(counts, name) for name in names}


def _describe_rollout(summary: RolloutSummary, as_json: bool) -> dict[str, Any]:
    if old_count := summary.release_counts.get(UNREPORTED_RELEASE):
        typer.echo(
            f"warning: firmware {UNREPORTED_RELEASE} ignores the rollout; device_count={old_count}",
            err=True,
        )
    if summary.stable_policy and (count := summary.stable_policy.unsupported_count):
        typer.echo(
            f"warning: device_count={count} cannot hold the stable policy and get no lease; "
            "install the Python agent of 0.8.0 or later on them, or run `rollout canary 1`",
            err=True,
        )
    document = msgspec.structs.asdict(summary)
    if not as_json:
        document = {
            name: value
            for name, value in document.items()
            if value or name not in ("stop", "ramps", "stable_policy")
        }
        if summary.stop:
            document["stop"] = msgspec.structs.asdict(summary.stop)
            for name in ("unix_time", "labels", "last_entry_index", "is_awaiting_reports"):
                del document["stop"][name]
        document["shares"] = [_create_row(s, labels=s.labels, fraction=s.fraction) for s in summary.shares]
        document["labels"] = [_create_row(row, label=f"{row.key}={row.value}") for row in summary.labels]
    return _create_row(summary, fraction=summary.fraction) | document


@application.command("set", cls=WaitingCommand)
def set_rollout(
    fraction: Annotated[float, typer.Argument(help="The share of the devices that acts, from 0 to 1.")],
    label: Annotated[
        list[str] | None, typer.Option(metavar="KEY=VALUE", help="Only devices with all given labels.")
    ] = None,
    keeps_label_shares: Annotated[
        bool, typer.Option("--keep-labels", help="Without --label: leave the shares of labels unchanged.")
    ] = False,
    ramp_seconds: Annotated[float, typer.Option(help="Spread the change evenly over this time.")] = 0,
    wait_share: WaitOption = None,
    timeout_seconds: TimeoutOption = None,
    ignores_unknown_devices: KnownDevicesOption = False,
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Commit the share of devices that acts on the policy. The others are the control group."""
    with confirm_changes(directory) as client:
        labels = parse_labels(label)
        results = set_label_share(
            client, fraction, labels, keeps_label_shares, reason, ramp_seconds, _print_warning
        )
        first_index, last_index = results[0].head_index, results[-1].head_index
        document: dict[str, Any] = {"entry_index": last_index}
        if wait_share is not None:
            summary = wait_for_stop(
                client, wait_share, timeout_seconds, first_index, labels, last_index, ignores_unknown_devices
            )
            document |= _describe_rollout(summary, as_json)
        else:
            try:
                document |= _describe_rollout(client.summarize_rollout(0, _MAX_COUNTED_DEVICE_COUNT), as_json)
            except FleetgradError as error:
                typer.echo(
                    f"warning: the share is committed, but the counts are unavailable: {error}", err=True
                )
        print_result(document, as_json)


@application.command("promote")
def promote_version(
    version: Annotated[
        int, typer.Argument(min=0, max=MAX_NUMBER, help="Its weights become the stable policy.")
    ],
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Hold the acting devices, except the canary group, on a version's weights. Training continues."""
    with confirm_changes(directory) as client:
        result = client.promote_policy(version, None, reason)
        print_result(
            {"source_version": version, "version": result.version, "entry_index": result.head_index}, as_json
        )


@application.command("canary")
def set_canary(
    fraction: Annotated[
        float, typer.Argument(help="The share that acts on the newest version, from 0 to 1.")
    ],
    reason: ReasonOption = "",
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Let a random share of the acting devices follow the newest version instead of the promoted one."""
    with confirm_changes(directory) as client:
        result = client.promote_policy(None, fraction, reason)
        print_result(
            {"canary_fraction": fraction, "version": result.version, "entry_index": result.head_index},
            as_json,
        )


@application.command("show", cls=WaitingCommand)
def print_rollout(
    wait_share: WaitOption = None,
    timeout_seconds: TimeoutOption = None,
    ignores_unknown_devices: KnownDevicesOption = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Show each share, how many devices may act, and what they report."""
    client = AdminClient(directory)
    summary = (
        client.summarize_rollout()
        if wait_share is None
        else wait_for_stop(
            client, wait_share, timeout_seconds, ignores_unknown_devices=ignores_unknown_devices
        )
    )
    print_result(_describe_rollout(summary, as_json), as_json)


@application.command("devices")
def list_device_arms(
    is_unstopped: Annotated[
        bool, typer.Option("--unstopped", help="Those that may still act outside it, with their last report.")
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """List the devices that are in the rollout."""
    devices = AdminClient(directory).iterate_rollout_devices(is_unstopped)
    names = ("name", "labels") + ("release", "activity", "last_fetch_time") * is_unstopped
    print_result([{name: getattr(device, name) for name in names} for device in devices], as_json)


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


def _read_rollout(directory: Path, compares_canary: bool = False) -> CommittedRollout:
    client = AdminClient(directory)
    job, devices = client.read_job(), read_device_arms(client)
    if client.read_job(GENESIS_INDEX).inputs is None:
        typer.echo(
            "warning: this cluster was created before release 0.5.0. Earlier firmware acts even in the "
            "control group; remove such devices from the meter file, or the differences are too small",
            err=True,
        )
    config, history = job.config.environment.calendar, {name: a.list_history() for name, a in devices.items()}
    promotions = read_promotions(client) if compares_canary else []
    if compares_canary:
        if not any(0 < policy.canary_fraction < 1 for _, policy in promotions):
            raise InputError("--canary needs a period with a `rollout canary` share above 0 and below 1")
        history = {name: list_canary_arms(name, changes, promotions) for name, changes in history.items()}
    return CommittedRollout(
        history,
        config,
        _decode_calendar(job),
        _read_earlier_calendars(client) if config else (),
        {
            name: [(time, labels | {"name": name}) for time, labels in arms.label_changes]
            for name, arms in devices.items()
        },
        [time for (_, old), (time, new) in pairwise(promotions) if old.source_version != new.source_version],
    )


add_report_command(application, _read_rollout)
