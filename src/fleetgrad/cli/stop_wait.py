"""`--wait`: showing a stop's acknowledgements until a share of the online devices has stopped.

Invariant: success rests only on acknowledgements of the command's own devices, never on their silence.
A device that the counts may lack prevents it, unless the operator excludes such devices.
"""

import math
import time
from typing import Annotated, Any

import typer
from msgspec.structs import replace
from typer.core import TyperCommand

from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin.api import SummarizeRollout
from fleetgrad.server.admin.documents import RolloutSummary, StopProgress
from fleetgrad.server.admin_client import AdminClient, UnavailableError

DEFAULT_SHARE = 0.95
_INTERVAL_SECONDS = 1.0
_MAX_SILENCE_SECONDS = 30.0


def _check_share(share: float | None) -> float | None:
    if share is not None and not 0 <= share <= 1:
        raise InputError(f"--wait {share} is not from 0 to 1; 95% is 0.95")
    return share


WaitOption = Annotated[
    float | None,
    typer.Option(
        "--wait",
        metavar="[SHARE]",
        callback=_check_share,
        help=f"Wait until this share of the online devices has stopped. Default: {DEFAULT_SHARE}.",
    ),
]
TimeoutOption = Annotated[
    float | None, typer.Option("--timeout-seconds", min=0, help="With --wait: exit with 1 after this long.")
]
KnownDevicesOption = Annotated[
    bool,
    typer.Option(
        "--known-devices-only", help="With --wait after a fork: ignore devices whose enrolment is lost."
    ),
]
_LOST_REPORTS_ADVICE = (
    "; a device whose report is lost is awaited until it reports or its lease expires. Check that those of "
    "`rollout devices --unstopped` can reach this cluster, or pass a lower share to --wait if they are off"
)


class WaitingCommand(TyperCommand):
    """Typer has no option whose value is optional."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        arguments = [
            f"--wait={DEFAULT_SHARE}" if argument == "--wait" and successor.startswith("--") else argument
            for argument, successor in zip(args, [*args[1:], "--"], strict=False)
        ]
        return super().parse_args(ctx, arguments)


def _format_progress(stop: StopProgress, summary: RolloutSummary) -> str:
    texts = [f"{stop.stopped_count:,} of {stop.expected_count:,} online devices have stopped"]
    if stop.expected_count:
        texts[0] += f" ({stop.stopped_count / stop.expected_count:.1%})"
    if stop.scheduled_count:
        texts.append(f"the ramp has yet to reach {stop.scheduled_count:,}")
    if stop.offline_unstopped_count:
        texts.append(f"{stop.offline_unstopped_count:,} offline devices may still act")
    if stop.unreported_count:
        texts.append(f"{stop.unreported_count:,} of them may be online, because their reports are lost")
    if stop.silent_count:
        texts.append(f"{stop.silent_count:,} devices went offline without an acknowledgement")
    if stop.resumed_count:
        texts.append(f"a later command lets {stop.resumed_count:,} act")
    if summary.incomplete_replicas:
        texts.append(f"records of {', '.join(summary.incomplete_replicas)} are missing")
    return "; ".join(texts)


def is_share_stopped(stop: StopProgress, share: float) -> bool:
    """It must hold for the devices that are online, and for all that have been since the command."""
    stopped_count = stop.stopped_count + stop.offline_stopped_count
    total_count = stop.expected_count + stop.offline_stopped_count + stop.silent_count + stop.resumed_count
    total_count += stop.unreported_count
    return stop.stopped_count >= round(share * stop.expected_count, 6) and stopped_count >= round(
        share * (total_count or stop.offline_unstopped_count), 6
    )


def _read_summary(client: AdminClient, request: SummarizeRollout) -> RolloutSummary:
    try:
        return client.send_request(request, RolloutSummary, timeout_seconds=0)
    except InputError:  # a replica of release 0.8.0 counts only the last stop
        summary = client.summarize_rollout(timeout_seconds=0)
        if summary.stop and summary.stop.entry_index not in (request.stop_index, request.last_stop_index):
            summary.stop = replace(summary.stop, stopped_count=0)
        return summary


def wait_for_stop(
    client: AdminClient,
    share: float,
    timeout_seconds: float | None,
    entry_index: int = 0,
    labels: dict[str, str] | None = None,
    last_entry_index: int = 0,
    ignores_unknown_devices: bool = False,
) -> RolloutSummary:
    """Wait for the command at `entry_index`, by default the last stop. Print the progress on standard error.

    Without `timeout_seconds`, it fails once no online device is left that could reach `share`.
    """
    start_time, print_time, printed_text = time.monotonic(), -math.inf, ""
    deadline = math.inf if timeout_seconds is None else start_time + timeout_seconds
    request = SummarizeRollout(stop_index=entry_index, stop_labels=labels, last_stop_index=last_entry_index)
    while True:
        request_time, is_complete, is_stalled, advice = time.monotonic(), False, False, ""
        try:
            summary = _read_summary(client, request)
            stop = summary.stop or StopProgress(0, 0.0)
            if not request.stop_index:
                request = SummarizeRollout(None, stop.entry_index, stop.labels, stop.last_entry_index)
            text = _format_progress(stop, summary)
            is_complete = is_share_stopped(stop, share)
            is_stalled = stop.stopped_count == stop.expected_count and not (
                stop.unreported_count and stop.is_awaiting_reports
            )
            advice = _LOST_REPORTS_ADVICE if stop.unreported_count else ""
        except UnavailableError as error:
            text = f"the counts are unavailable: {error}"
        now = time.monotonic()
        if text != printed_text or now >= print_time + _MAX_SILENCE_SECONDS:
            typer.echo(f"{now - start_time:4.0f} s  {text}", err=True)
            print_time, printed_text = now, text
        if is_complete and stop.may_omit_devices and not ignores_unknown_devices:
            raise FleetgradError(
                f"the stop stays committed, and {text}, but a restore without --take-over may have lost "
                "enrolments. Such devices get no stop, and may act for 31 days after that restore. "
                "Enrol them again, and then wait with --known-devices-only"
            )
        if is_complete:
            return summary
        text += advice
        if entry_index and is_stalled and not stop.stopped_count + stop.offline_stopped_count:
            text += "; to await only the devices of the last stop or restore, use `rollout show --wait`"
        if now >= deadline:
            raise FleetgradError(
                f"the stop stays committed, but after timeout_seconds={timeout_seconds:g}, {text}"
            )
        if is_stalled and timeout_seconds is None:
            raise FleetgradError(
                f"the stop stays committed, but no online device is left to wait for: {text}"
            )
        time.sleep(min(max(_INTERVAL_SECONDS, now - request_time), deadline - now))
