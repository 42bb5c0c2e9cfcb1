"""Refusing a device that would escape a label's share by the spelling of that label."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain

from fleetgrad.config.labels import Label, fold_label, fold_labels
from fleetgrad.coordinator.entries import Device, Rollout
from fleetgrad.coordinator.rollout import find_share, format_labels
from fleetgrad.errors import InputError


def check_label_spellings(rollout: Rollout | None, devices: Iterable[Device]) -> None:
    """Raises InputError if a spelling exempts a device from a share below 1, now or after a later command."""
    if not (rollout and rollout.label_shares):
        return
    shares = [(fold_labels(share.labels), share) for share in rollout.label_shares]
    spellings = defaultdict[Label, set[Label]](set)
    for label in chain.from_iterable(share.labels.items() for share in rollout.label_shares):
        spellings[fold_label(label)].add(label)
    named_values, checked_labels = {value for _, value in spellings}, set[frozenset[Label]]()
    for device in devices:
        labels = frozenset(
            label
            for label in device.labels.items()
            if (label[1].lower() in named_values or not label[1].isascii()) and fold_label(label) in spellings
        )
        if labels in checked_labels or all(spellings[fold_label(label)] == {label} for label in labels):
            continue
        checked_labels.add(labels)
        folded_labels = fold_labels(dict(labels))
        matches = [(key, share) for key, share in shares if key <= folded_labels]
        exact_fractions = {key: s.fraction for key, s in reversed(matches) if s.labels.items() <= labels}
        escaped_shares = [s for key, s in matches if s.fraction < exact_fractions.get(key, 1)]
        escaped_shares += [
            s for _, s in matches[:1] if s.fraction < find_share(rollout, device.labels).fraction
        ]
        if share := next(iter(escaped_shares), None):
            raise InputError(
                f"name={device.name!r} has the labels {format_labels(dict(labels))}, and would escape the "
                f"share {share.fraction:g} of {format_labels(share.labels)}; use that spelling"
            )
