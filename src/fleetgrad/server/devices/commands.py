"""Identifying an operator's command in the log, by the `Entry.command_id` that its entries share."""

from typing import NamedTuple

from fleetgrad.config.labels import Label
from fleetgrad.coordinator.entries import Entry, Rollout

_MAX_COMMAND_COUNT = 256


class StopSelection(NamedTuple):
    entry_index: int
    labels: dict[str, str] | None = None
    """Those of a `rollout set`, in any spelling."""
    last_entry_index: int = 0
    """Of a `rollout set` that has one entry for each spelling."""


class Command(NamedTuple):
    first_index: int
    unix_time: float
    labels: dict[str, str] | None = None
    """Those of the first entry of a `rollout set`."""


def _list_share_keys(rollout: Rollout) -> set[tuple[frozenset[Label], float]]:
    return {(frozenset(share.labels.items()), share.fraction) for share in rollout.label_shares}


def infer_labels(old: Rollout | None, new: Rollout) -> dict[str, str]:
    """Return the labels of the command that changed `old` to `new`, or none if they are unknown."""
    if old is None or old.fraction != new.fraction:
        return {}
    old_ids, new_ids = ({ramp.ramp_id for ramp in rollout.ramps} for rollout in (old, new))
    if new.ramps and new.ramps[-1].ramp_id not in old_ids:
        return new.ramps[-1].labels
    old_keys, new_keys = _list_share_keys(old), _list_share_keys(new)
    if new_keys < old_keys:
        return {}
    label_sets = [labels for labels, _ in old_keys ^ new_keys] or [
        frozenset(r.labels.items()) for r in old.ramps if r.progress < 1 and r.ramp_id not in new_ids
    ]
    return dict(sorted(frozenset.intersection(*label_sets))) if label_sets else {}


def record_command(commands: dict[bytes, Command], entry: Entry, labels: dict[str, str] | None) -> Command:
    """Return the command of `entry`. `commands` keeps those with the most recent entries, by ID."""
    command = commands.pop(entry.command_id, None) or Command(entry.index, entry.unix_time, labels)
    commands[entry.command_id] = command
    if len(commands) > _MAX_COMMAND_COUNT:
        del commands[next(iter(commands))]
    return command
