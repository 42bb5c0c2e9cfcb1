"""Identifying an operator's command in the log, where a `rollout set` has only its resulting rollouts."""

from typing import NamedTuple

from fleetgrad.config.labels import Label, fold_labels
from fleetgrad.coordinator.entries import Rollout
from fleetgrad.coordinator.rollout import find_share


class StopSelection(NamedTuple):
    entry_index: int
    labels: dict[str, str] | None = None
    """Those of a `rollout set`, in any spelling."""
    last_entry_index: int = 0
    """Of a `rollout set` that has one entry for each spelling."""


class ShareCommand(NamedTuple):
    first_index: int
    last_index: int
    fraction: float
    spellings: list[dict[str, str]]
    """The labels of each of its entries."""


def _list_share_keys(rollout: Rollout) -> set[tuple[frozenset[Label], float]]:
    return {(frozenset(share.labels.items()), share.fraction) for share in rollout.label_shares}


def _infer_labels(old: Rollout | None, new: Rollout) -> dict[str, str]:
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


def add_share_entry(
    command: ShareCommand | None, old: Rollout | None, new: Rollout, index: int
) -> ShareCommand:
    """Return the command of the entry at `index`: `command`, if the entry only adds a spelling to it."""
    labels = _infer_labels(old, new)
    fraction = find_share(new, labels).fraction
    if (
        command
        and labels not in command.spellings
        and (fold_labels(labels), fraction) == (fold_labels(command.spellings[0]), command.fraction)
    ):
        return ShareCommand(command.first_index, index, fraction, [*command.spellings, labels])
    return ShareCommand(index, index, fraction, [labels])
