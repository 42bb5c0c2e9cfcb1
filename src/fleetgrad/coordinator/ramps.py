"""Spreading a change of the rollout over time, and the entries that change the rollout.

A device's share moves linearly from its value at the last command that selects it to that command's, whatever
the commands for other devices. Each step of a ramp is an entry, so permission is a function of the state.
An entry's size is bounded, whatever the size of the rollout. See journal/decisions/ramps.md.
"""

import math
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fleetgrad.coordinator.entries import ChainError, Ramp, RampStep, Rollout, RolloutCommand, RolloutEntry
from fleetgrad.coordinator.rollout import are_labels_compatible, change_rollout, is_named_exclusion
from fleetgrad.errors import InputError

MAX_RAMP_SECONDS = 30 * 86_400
MAX_RAMP_COUNT = 32
_MAX_ORIGIN_COUNT = 256
"""The running ramps, and the ended ones during which they began, transitively."""
_MAX_WHOLE_ROLLOUT_BYTES = 4096
_STEP_SECONDS = 60
_MIN_STEP_COUNT, _MAX_STEP_COUNT = 20, 200
MAX_CATCH_UP_SECONDS = 1.0
"""By how much a step may be early after a late one, so that the commits' latency does not add up."""


def _is_superseded(ramps: Sequence[Ramp], index: int, command: Ramp) -> bool:
    """Return whether the later `command` has selected every device whose share `ramps[index]` can change."""
    ramp = ramps[index]
    if not command.labels.items() <= ramp.labels.items():
        return False
    if command.keeps_label_shares and not command.labels:
        return ramp.keeps_label_shares and not ramp.labels
    if ramp.fraction or not command.fraction:
        return True
    # A positive share does not select excluded devices, which `ramp` may still be lowering.
    shares = ramp.origin.label_shares if ramp.origin else ()
    has_exception = any(
        share.fraction and any(is_named_exclusion(later, share.labels) for later in shares[offset:])
        for offset, share in enumerate(shares)
    )
    has_earlier_descent = any(
        progress < 1 and not earlier.fraction
        for earlier, progress in zip(ramps, ramp.origin_progresses, strict=False)
    )
    return command.labels == ramp.labels and not (has_exception or has_earlier_descent)


def _is_effective(ramps: Sequence[Ramp], index: int) -> bool:
    return ramps[index].progress < 1 and not any(_is_superseded(ramps, index, c) for c in ramps[index + 1 :])


def list_effective_ramps(rollout: Rollout | None) -> list[Ramp]:
    """Return the running ramps that no later command has replaced for all of their devices."""
    ramps = rollout.ramps if rollout else ()
    return [ramp for index, ramp in enumerate(ramps) if _is_effective(ramps, index)]


def _set_ramps(rollout: Rollout, ramps: Sequence[Ramp]) -> Rollout:
    """Keep only the commands on which a share still depends. Only an operator's entry cancels a ramp."""
    needed = {
        index
        for index, ramp in enumerate(ramps)
        if (ramp.progress < 1 if rollout.is_ramp_step else _is_effective(ramps, index))
    }
    for index in reversed(range(len(ramps))):
        if index in needed:
            needed.update(
                earlier_index
                for earlier_index, progress in enumerate(ramps[index].origin_progresses)
                if progress < 1 and are_labels_compatible(ramps[earlier_index].labels, ramps[index].labels)
            )

    def overrides_needed_ramp(index: int) -> bool:
        command = ramps[index]
        return command.progress == 1 and any(
            are_labels_compatible(ramps[i].labels, command.labels)
            and (ramps[i].fraction == command.fraction or _is_superseded(ramps, i, command))
            for i in needed
            if i < index
        )

    indexes = [i for i in range(len(ramps)) if i in needed or overrides_needed_ramp(i)]
    kept = (
        replace(ramps[i], origin_progresses=tuple(ramps[i].origin_progresses[j] for j in indexes[:offset]))
        if i in needed
        else replace(ramps[i], origin=None, origin_progresses=())
        for offset, i in enumerate(indexes)
    )
    return replace(rollout, ramps=tuple(kept))


def _create_origin(current: Rollout, command: Ramp) -> Rollout:
    """Omit the shares whose devices `command` cannot select."""
    shares = (
        share
        for share in current.label_shares
        if are_labels_compatible(share.labels, command.labels)
        and (share.fraction or not command.fraction or is_named_exclusion(share, command.labels))
    )
    return Rollout(b"", current.fraction, tuple(shares))


def apply_command(current: Rollout | None, command: Ramp, reason: str) -> Rollout:
    """Return the rollout after `command`, of which only the fields without a default are read."""
    rollout = change_rollout(current, command.fraction, command.labels, command.keeps_label_shares, reason)
    ramps = current.ramps if current else ()
    if not command.seconds:
        return _set_ramps(rollout, (*ramps, command))
    step_count = min(max(round(command.seconds / _STEP_SECONDS), _MIN_STEP_COUNT), _MAX_STEP_COUNT)
    command = replace(
        command,
        step_count=min(step_count, math.ceil(command.seconds)),
        origin=current and _create_origin(current, command),
        origin_progresses=tuple(ramp.progress for ramp in ramps),
    )
    rollout = _set_ramps(rollout, (*ramps, command))
    if sum(ramp.progress < 1 for ramp in rollout.ramps) > MAX_RAMP_COUNT:
        problem = f"{MAX_RAMP_COUNT} ramps overlap"
    elif sum(ramp.origin is not None for ramp in rollout.ramps) > _MAX_ORIGIN_COUNT:
        problem = f"{_MAX_ORIGIN_COUNT} ramps each began during an earlier one"
    else:
        return rollout
    raise InputError(f"{problem}, which is the limit; wait for them, or omit --ramp-seconds")


def advance_ramp(current: Rollout | None, ramp_id: bytes, step_index: int) -> Rollout | None:
    """Return None unless `step_index` is the next step of that ramp."""
    for index, ramp in enumerate(current.ramps if current else ()):
        if current and ramp.progress < 1 and (ramp.ramp_id, ramp.step_index + 1) == (ramp_id, step_index):
            ramps = (
                *current.ramps[:index],
                replace(ramp, step_index=step_index),
                *current.ramps[index + 1 :],
            )
            return _set_ramps(replace(current, is_ramp_step=True), ramps)
    return None


def apply_rollout_entry(current: Rollout | None, body: RolloutEntry) -> Rollout:
    """Return the rollout after `body`. Its results for committed entries must never change."""
    if isinstance(body, Rollout):
        return body
    if current is None:
        raise ChainError(f"a {type(body).__name__} entry needs an earlier rollout")
    if isinstance(body, RolloutCommand):
        return apply_command(current, body.command, body.reason)
    if rollout := advance_ramp(current, body.ramp_id, body.step_index):
        return rollout
    raise ChainError(f"step_index={body.step_index} is not the next of ramp_id={body.ramp_id.hex()}")


def create_rollout_entry(
    current: Rollout | None, change: RolloutCommand | RampStep, log_format: int
) -> RolloutEntry | None:
    """Return the whole rollout after `change` if it is small, so that the entry can be read alone.

    Return None for a step that is not the next one of a running ramp.
    """
    if isinstance(change, RolloutCommand):
        rollout: Rollout | None = apply_command(current, change.command, change.reason)
    else:
        rollout = advance_ramp(current, change.ramp_id, change.step_index)
    if rollout is None or current is None or log_format < 3:
        return rollout
    return rollout if len(msgspec.msgpack.encode(rollout)) <= _MAX_WHOLE_ROLLOUT_BYTES else change


def get_ramp_id(current: Rollout | None, body: RolloutEntry) -> bytes | None:
    """Return the ID of the ramp that `body`, the successor of `current`, starts or advances."""
    if isinstance(body, RampStep):
        return body.ramp_id
    if isinstance(body, RolloutCommand):
        return body.command.ramp_id if body.command.seconds else None
    earlier_ramps = current.ramps if current else ()
    if not body.is_ramp_step:
        earlier_ids = {ramp.ramp_id for ramp in earlier_ramps}
        return next((r.ramp_id for r in body.ramps if r.seconds and r.ramp_id not in earlier_ids), None)
    step_indexes = {ramp.ramp_id: ramp.step_index for ramp in body.ramps}
    advanced_ids = (
        ramp.ramp_id
        for ramp in earlier_ramps
        if step_indexes.get(ramp.ramp_id, ramp.step_count) != ramp.step_index
    )
    return next(advanced_ids, None)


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
