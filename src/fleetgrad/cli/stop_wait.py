"""`--wait`: showing a stop's acknowledgements until a share of the online devices has stopped."""

import math
import time
from typing import Annotated, Any

import typer
from typer.core import TyperCommand

from fleetgrad.errors import FleetgradError, InputError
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


class WaitingCommand(TyperCommand):
    """Typer has no option whose value is optional."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        arguments = [
            f"--wait={DEFAULT_SHARE}" if argument == "--wait" and successor.startswith("--") else argument
            for argument, successor in zip(args, [*args[1:], "--"], strict=False)
        ]
        return super().parse_args(ctx, arguments)


def _format_progress(stop: StopProgress, summary: RolloutSummary) -> str:
    share = stop.stopped_count / stop.expected_count if stop.expected_count else 1.0
    texts = [f"{stop.stopped_count:,} of {stop.expected_count:,} online devices have stopped ({share:.1%})"]
    if stop.scheduled_count:
        texts.append(f"the ramp has yet to reach {stop.scheduled_count:,}")
    if stop.offline_unstopped_count:
        texts.append(f"{stop.offline_unstopped_count:,} offline devices may still act")
    if summary.incomplete_replicas:
        texts.append(f"records of {', '.join(summary.incomplete_replicas)} are missing")
    return "; ".join(texts)


def _read_progress(client: AdminClient, share: float) -> tuple[str, RolloutSummary | None]:
    """Return a description, and the summary if `share` has stopped."""
    try:
        summary = client.summarize_rollout(timeout_seconds=0)
    except UnavailableError as error:
        return f"the counts are unavailable: {error}", None
    stop = summary.stop or StopProgress(0, 0.0)
    is_reached = stop.stopped_count >= round(share * stop.expected_count, 6)
    return _format_progress(stop, summary), summary if is_reached else None


def wait_for_stop(client: AdminClient, share: float, timeout_seconds: float | None) -> RolloutSummary:
    """Print each change of the progress on standard error."""
    start_time, print_time, printed_text = time.monotonic(), -math.inf, ""
    deadline = math.inf if timeout_seconds is None else start_time + timeout_seconds
    while True:
        request_time = time.monotonic()
        text, summary = _read_progress(client, share)
        now = time.monotonic()
        if text != printed_text or now >= print_time + _MAX_SILENCE_SECONDS:
            typer.echo(f"{now - start_time:4.0f} s  {text}", err=True)
            print_time, printed_text = now, text
        if summary is not None:
            return summary
        if now >= deadline:
            raise FleetgradError(
                f"the stop stays committed, but after timeout_seconds={timeout_seconds:g}, {text}"
            )
        time.sleep(min(max(_INTERVAL_SECONDS, now - request_time), deadline - now))
