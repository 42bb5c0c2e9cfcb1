"""Spreading a change of the rollout over time.

Invariant: permission stays a function of the log's last `Rollout`, because each step of a ramp is one.
A device's share moves linearly from its value at the last command that selects it to that command's, whatever
the commands for other devices. See journal/decisions/ramps.md.
"""

import math

from msgspec.structs import replace

from fleetgrad.coordinator.entries import Ramp, Rollout
from fleetgrad.coordinator.rollout import change_rollout
from fleetgrad.errors import InputError

MAX_RAMP_SECONDS = 30 * 86_400
MAX_RAMP_COUNT = 32
_STEP_SECONDS = 60
_MIN_STEP_COUNT, _MAX_STEP_COUNT = 20, 200
MAX_CATCH_UP_SECONDS = 1.0
"""By how much a step may be early after a late one, so that the commits' latency does not add up."""


def _set_ramps(rollout: Rollout, ramps: tuple[Ramp, ...]) -> Rollout:
    """An ended ramp stays while any other runs, whose start may depend on it."""
    return replace(rollout, ramps=ramps if any(ramp.progress < 1 for ramp in ramps) else ())


def apply_command(current: Rollout | None, command: Ramp, reason: str) -> Rollout:
    """Return the rollout after `command`, of which only the fields without a default are read."""
    rollout = change_rollout(current, command.fraction, command.labels, command.keeps_label_shares, reason)
    ramps = current.ramps if current else ()
    if command.seconds:
        if sum(ramp.seconds > 0 for ramp in ramps) >= MAX_RAMP_COUNT:
            raise InputError(
                f"{MAX_RAMP_COUNT} ramps overlap, which is the limit; wait for them, or omit --ramp-seconds"
            )
        step_count = min(max(round(command.seconds / _STEP_SECONDS), _MIN_STEP_COUNT), _MAX_STEP_COUNT)
        command = replace(
            command,
            step_count=min(step_count, math.ceil(command.seconds)),
            origin=current and Rollout(b"", current.fraction, current.label_shares),
            origin_progresses=tuple(ramp.progress for ramp in ramps),
        )
    elif not (command.fraction or command.labels or command.keeps_label_shares):
        ramps = ()
    return _set_ramps(rollout, (*ramps, command))


def advance_ramp(current: Rollout | None, ramp_id: bytes, step_index: int) -> Rollout | None:
    """Return None unless `step_index` is the next step of that ramp."""
    for index, ramp in enumerate(current.ramps if current else ()):
        if current and (ramp.ramp_id, ramp.step_index + 1) == (ramp_id, step_index):
            ramps = (
                *current.ramps[:index],
                replace(ramp, step_index=step_index),
                *current.ramps[index + 1 :],
            )
            return _set_ramps(replace(current, is_ramp_step=True), ramps)
    return None


class RampTimer:
    """Times each step from when it saw the previous one. An outage thus delays a ramp, and skips no step."""

    def __init__(self) -> None:
        self._due_times: dict[tuple[bytes, int], float] = {}

    def list_due_ramps(self, rollout: Rollout | None, now: float) -> list[Ramp]:
        """`now` is monotonic fleet time."""
        ramps = [ramp for ramp in (rollout.ramps if rollout else ()) if ramp.progress < 1]
        self._due_times = {(ramp.ramp_id, ramp.step_index): self._get_due_time(ramp, now) for ramp in ramps}
        return [ramp for ramp in ramps if now >= self._due_times[ramp.ramp_id, ramp.step_index]]

    def _get_due_time(self, ramp: Ramp, now: float) -> float:
        previous_due_time = self._due_times.get((ramp.ramp_id, ramp.step_index - 1), now)
        start_time = max(previous_due_time, now - MAX_CATCH_UP_SECONDS)
        return self._due_times.get(
            (ramp.ramp_id, ramp.step_index), start_time + ramp.seconds / ramp.step_count
        )
