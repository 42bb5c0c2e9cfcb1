"""The progress display of the commands that run a scenario."""

import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import TYPE_CHECKING

from rich import progress
from rich.console import Console

from fleetgrad.config.scenario import Scenario

if TYPE_CHECKING:  # `--help` does not wait for the simulator's imports
    from fleetgrad.simulation.progress import Progress, ProgressCallback

_LINE_INTERVAL_SECONDS = 10.0
_INITIAL_TEXT = "starting"


def _format_progress(state: "Progress") -> str:
    text = f"fleet hour {state.fleet_seconds / 3600:.2f}  version {state.version}"
    if state.latest_return is not None:
        text += f"  return {state.latest_return:.3f}"
    if state.pause_reason:
        text += f"  paused ({state.pause_reason.partition(':')[0]})"
    return text


@contextmanager
def _show_bar(total_seconds: float, console: Console) -> Iterator["ProgressCallback"]:
    columns = (
        progress.BarColumn(24),
        progress.TimeRemainingColumn(compact=True),
        progress.TextColumn("{task.description}"),
    )
    with progress.Progress(*columns, console=console) as display:
        task_id = display.add_task(_INITIAL_TEXT, total=total_seconds)
        yield lambda state: display.update(
            task_id, completed=state.fleet_seconds, description=_format_progress(state)
        )


@contextmanager
def _show_lines(total_seconds: float, console: Console) -> Iterator["ProgressCallback"]:
    """Print a line after the first round, at each tenth of the run, and every `_LINE_INTERVAL_SECONDS`."""
    text, printed_tenths, is_finished = _INITIAL_TEXT, -1, threading.Event()

    def print_line() -> None:
        console.print(text, markup=False, highlight=False)

    def print_periodic_lines() -> None:
        while not is_finished.wait(_LINE_INTERVAL_SECONDS):
            print_line()

    def report_progress(state: "Progress") -> None:
        nonlocal text, printed_tenths
        text, tenths = _format_progress(state), int(10 * state.fleet_seconds / total_seconds)
        if tenths > printed_tenths:
            printed_tenths = tenths
            print_line()

    print_line()
    thread = threading.Thread(target=print_periodic_lines)
    thread.start()
    try:
        yield report_progress
    finally:
        is_finished.set()
        thread.join()


def show_progress(scenario: Scenario, console: Console) -> AbstractContextManager["ProgressCallback"]:
    return (_show_bar if console.is_terminal else _show_lines)(scenario.hours * 3600, console)
