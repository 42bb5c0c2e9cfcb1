"""`fleetgrad rollout`: choose which devices act on the policy."""

from collections import Counter
from pathlib import Path
from typing import Annotated, Any

import safetensors.numpy
import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption, ReasonOption, parse_assignments
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
from fleetgrad.coordinator.entries import LabelShare
from fleetgrad.coordinator.rollout import find_share, format_labels, may_device_act
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin.rollout import read_device_arms
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.entry_store import GENESIS_INDEX

application = create_application("Choose which devices act on the policy, and measure the savings.")


def _describe_rollout(client: AdminClient) -> dict[str, Any]:
    rollout, device_counts, acting_counts = client.get_rollout(), Counter[str](), Counter[str]()
    for device in client.iterate_devices({}):
        if not device.is_revoked:
            rule = format_labels(find_share(rollout, device.labels).labels)
            device_counts[rule] += 1
            acting_counts[rule] += may_device_act(rollout, compute_agent_id(device.name), device.labels)
    return {
        "fraction": rollout.fraction,
        "device_count": device_counts.total(),
        "acting_count": acting_counts.total(),
        "shares": [
            {
                "labels": share.labels,
                "fraction": share.fraction,
                "device_count": device_counts[format_labels(share.labels)],
                "acting_count": acting_counts[format_labels(share.labels)],
            }
            for share in (*rollout.label_shares, LabelShare({}, rollout.fraction))
        ],
    }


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
    """Commit the share of devices that acts on the policy. The others keep their schedule."""
    client, labels = AdminClient(directory), parse_assignments(label)
    if labels and next(client.iterate_devices(labels, page_size=1), None) is None:
        raise InputError(f"no device has the labels {format_labels(labels)}")
    result = client.set_rollout(fraction, labels, keeps_label_shares, reason)
    print_result({"entry_index": result.head_index, **_describe_rollout(client)}, as_json)


@application.command("show")
def print_rollout(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Show each share, and how many devices act."""
    print_result(_describe_rollout(AdminClient(directory)), as_json)


@application.command("devices")
def list_device_arms(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """List the devices that act."""
    client = AdminClient(directory)
    rollout = client.get_rollout()
    rows = [
        {"name": device.name, "labels": device.labels}
        for device in client.iterate_devices({})
        if not device.is_revoked and may_device_act(rollout, compute_agent_id(device.name), device.labels)
    ]
    print_result(rows, as_json)


def _read_rollout(directory: Path) -> CommittedRollout:
    """Revoked devices are left out, because later stages do not reach them."""
    client = AdminClient(directory)
    job, devices = client.read_job(), read_device_arms(client)
    if client.read_job(GENESIS_INDEX).inputs is None:
        typer.echo(
            "warning: this cluster was created before release 0.5.0. Earlier firmware acts even in the "
            "control group; remove such devices from the meter file, or the differences are too small",
            err=True,
        )
    calendar = job.inputs and job.inputs.calendar
    return CommittedRollout(
        {name: arms.changes for name, arms in devices.items() if arms.revocation_unix_time is None},
        job.config.environment.calendar,
        Calendar.from_arrays(safetensors.numpy.load(calendar)) if calendar else None,
    )


add_report_command(application, _read_rollout)
