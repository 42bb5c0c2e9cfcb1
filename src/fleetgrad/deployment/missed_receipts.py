"""Finding the changes that a restore lacks, among the receipts that it cannot put in order with the rest."""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, Entry, LabelShare, Quarantine, Rollback, Rollout
from fleetgrad.coordinator.rollback import RESTORE_REASON, is_chosen_rollback
from fleetgrad.coordinator.rollout import format_labels, get_exclusion_labels, list_current_shares
from fleetgrad.deployment.receipt_order import find_rollback_source, list_restores, split_into_epochs
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin.changes.devices import is_simulated_name
from fleetgrad.server.admin.client.receipts import Receipt
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id
from fleetgrad.storage.archive import Archive


class _Change(NamedTuple):
    entry_index: int
    unix_time: float
    value: object
    has_successor_time: bool = False
    """True if the next entry has the same `unix_time`."""
    is_explicit: bool = False
    """True for a quarantine or exclusion that the entry's command named, even if it existed already."""


_INITIAL_HISTORY = (_Change(0, 0.0, False),)
_MIN_PILOT_SECONDS = 3600
"""A younger share has at most one hourly meter reading, and must not prevent a repeated restore."""


def list_exclusions(rollout: Rollout | None) -> list[dict[str, str]]:
    shares = rollout.label_shares if rollout else ()
    return [get_exclusion_labels(share) for share in shares if not share.fraction]


def describe_exclusion(labels: dict[str, str]) -> str:
    return f"the exclusion of {format_labels(labels)}"


def _iterate_values(receipt: Receipt, label_keys: dict[str, set[str]]) -> Iterator[tuple[str, object]]:
    """Yield each reversible property that `receipt` states, by its description.

    `label_keys` collects each device's keys, so that a removed label has the value False.
    """
    for device in receipt.enrolled_devices:
        yield f"the key of {device.name!r}", device.public_key
        label_keys.setdefault(device.name, set()).update(device.labels)
        for key in label_keys[device.name]:
            yield f"the label {key!r} of {device.name!r}", device.labels.get(key, False)
    for name in receipt.quarantine_names:
        if not is_simulated_name(name):
            yield f"the quarantine of {name!r}", not receipt.is_release
    for share in list_current_shares(receipt.rollout):
        yield describe_exclusion(share.labels), not share.fraction


def _convert_entry(archive: Archive, entry: Entry) -> Receipt:
    match entry.body:
        case Enrolment(devices):
            return Receipt(0, entry.index, enrolled_devices=devices)
        case Quarantine(agent_indexes, is_release):
            names = [r.name for r in archive.agents.find_agents("agent_index", agent_indexes).values()]
            return Receipt(0, entry.index, quarantine_names=names, is_release=is_release)
        case body:
            return Receipt(0, entry.index, rollout=body if isinstance(body, Rollout) else None)


def _read_histories(
    archive: Archive,
    entries: Sequence[Entry],
    restore_index: int,
    label_keys: dict[str, set[str]],
    receipts: Sequence[Receipt] = (),
) -> dict[str, list[_Change]]:
    """After `restore_index`, a repeated value is left out: a change of labels also repeats the key."""
    histories = defaultdict[str, list[_Change]](lambda: list(_INITIAL_HISTORY))
    unix_times = {entry.index: entry.unix_time for entry in entries}
    rollout_commands = {
        (r.unix_time, describe_exclusion(r.rollout_labels)) for r in receipts if r.rollout_labels
    }
    for entry in entries:
        has_successor_time = unix_times.get(entry.index + 1) == entry.unix_time
        for name, value in _iterate_values(_convert_entry(archive, entry), label_keys):
            if entry.index < restore_index or histories[name][-1].value != value:
                is_explicit = value is True and (
                    isinstance(entry.body, Quarantine) or (entry.unix_time, name) in rollout_commands
                )
                histories[name].append(
                    _Change(entry.index, entry.unix_time, value, has_successor_time, is_explicit)
                )
    return histories


def _collect_receipted_values(
    receipts: list[Receipt], label_keys: dict[str, set[str]]
) -> dict[str, set[tuple[float, object]]]:
    receipted_values = defaultdict[str, set[tuple[float, object]]](set)
    for receipt in receipts:
        for name, value in _iterate_values(receipt, label_keys):
            receipted_values[name].add((receipt.unix_time, value))
    return receipted_values


def _has_original_time(change: _Change, receipted_values: set[tuple[float, object]]) -> bool:
    """A replay gives a receipt without `unix_time` that of its successor, which proves no order.

    `receipted_values` has the `unix_time` and the value of each receipt that states the property.
    """
    return (change.unix_time, change.value) in receipted_values or not (
        change.has_successor_time or (0.0, change.value) in receipted_values
    )


def _is_replaced_after(
    unix_time: float, history: list[_Change], receipted_values: set[tuple[float, object]]
) -> bool:
    """Return True if a command set the last value of `history` after `unix_time`."""
    *repetitions, first_change = itertools.takewhile(
        lambda c: c.value == history[-1].value, reversed(history)
    )
    changes = [first_change, *(change for change in repetitions if change.is_explicit)]
    return any(c.unix_time > unix_time and _has_original_time(c, receipted_values) for c in changes)


def _is_superseded(
    receipt: Receipt,
    value: object,
    history: list[_Change],
    replay_indexes: range,
    receipted_values: set[tuple[float, object]],
) -> bool:
    last_change = history[-1]
    if last_change.entry_index not in replay_indexes:
        return last_change.entry_index >= replay_indexes.stop
    if receipt.unix_time:
        is_replayed = any((c.unix_time, c.value) == (receipt.unix_time, value) for c in history)
        return last_change.unix_time > receipt.unix_time and (
            is_replayed or _is_replaced_after(receipt.unix_time, history, receipted_values)
        )
    indexes = [change.entry_index for change in history if change.value == value]
    if isinstance(value, bool):  # another entry may have set the same value
        return receipt.head_index in indexes
    return any(index in replay_indexes for index in indexes)


def _get_max_unix_time(receipt: Receipt) -> float:
    """No change is known to follow a receipt without `unix_time`."""
    return receipt.unix_time or math.inf


def _find_missed_rollbacks(
    archive: Archive, epochs: list[list[Receipt]], restored_version: int
) -> list[Receipt]:
    """A rollback of a later epoch supersedes one of an earlier epoch only if its time is also later."""
    rollbacks = [[r for r in epoch if r.rollback_source_version is not None] for epoch in epochs]
    restored_digest, missed_receipts = archive.get_coefficients(restored_version).digest, {}
    for epoch_index, epoch in enumerate(rollbacks):
        if not epoch:
            continue
        receipts = [
            receipt
            for index, other_epoch in enumerate(rollbacks)
            for receipt in other_epoch
            if index <= epoch_index or receipt.unix_time > _get_max_unix_time(epoch[-1])
        ]
        version = find_rollback_source(archive, receipts)
        if version is not None and archive.get_coefficients(version).digest != restored_digest:
            receipt = next(r for r in reversed(receipts) if r.rollback_source_version == version)
            missed_receipts[id(receipt)] = receipt
    return list(missed_receipts.values())


def _check_restore(
    archive: Archive, entries: Sequence[Entry], restore_index: int, receipts: list[Receipt]
) -> Iterator[tuple[Receipt, str]]:
    """`receipts` are those from after the previous restore, and before the one at `restore_index`."""
    bodies = {entry.index: entry.body for entry in entries}
    # The entries that the restore added follow the last round of its backup, and end with a stop.
    round_entry_index = next(index for index in range(restore_index, -1, -1) if index not in bodies)
    replay_indexes = range(round_entry_index + 1, restore_index - 1)
    version = archive.entries.find_version_at(max(round_entry_index, 1))
    receipts = [r for r in receipts if r.head_index > round_entry_index or r.version > version]
    if not receipts:
        return
    label_keys: dict[str, set[str]] = {}
    for device in (device for receipt in receipts for device in receipt.enrolled_devices):
        label_keys.setdefault(device.name, set()).update(device.labels)
    histories = _read_histories(archive, entries, replay_indexes.stop, label_keys, receipts)
    receipted_values = _collect_receipted_values(receipts, label_keys)
    # An abandoned epoch has higher versions than the changes that followed it, so each is checked separately.
    indexes = {id(receipt): index for index, receipt in enumerate(receipts)}
    epochs = [sorted(epoch, key=lambda r: indexes[id(r)]) for epoch in split_into_epochs(receipts)]
    for epoch in epochs:
        last_values = {name: (r, value) for r in epoch for name, value in _iterate_values(r, label_keys)}
        for name, (receipt, value) in last_values.items():
            history = histories[name]
            if history[-1].value != value and not _is_superseded(
                receipt, value, history, replay_indexes, receipted_values[name]
            ):
                yield receipt, name
    sources = [
        body.source_version
        for index, body in bodies.items()
        if isinstance(body, Rollback)
        and (index == restore_index or (index > restore_index and is_chosen_rollback(body)))
    ]
    if len(sources) == 1:
        for receipt in _find_missed_rollbacks(archive, epochs, sources[0]):
            yield receipt, f"the rollback to version={receipt.rollback_source_version}"


def find_missed_changes(archive: Archive, earlier_receipts: list[Receipt]) -> Iterator[tuple[Receipt, str]]:
    """Yield each change that `archive` neither has nor supersedes, as its receipt and a description."""
    if archive.state.version < archive.head_index:  # only a restore skips version numbers
        return
    entries, min_version = list(archive.iterate_admin_entries())[::-1], 0
    for restore in list_restores(archive):
        receipts = [r for r in earlier_receipts if min_version <= r.version < restore.version]
        yield from _check_restore(archive, entries, restore.head_index, receipts)
        min_version = restore.version


def find_lost_shares(
    archive: Archive, receipts: list[Receipt], backup_unix_time: float, unix_time: float
) -> Iterator[tuple[Receipt, str]]:
    """Yield each of a restored cluster's `receipts` that ends an exclusion, or that a report could use."""
    for receipt in receipts:
        if not (rollout := receipt.rollout) or receipt.unix_time < backup_unix_time:
            continue
        labels = receipt.rollout_labels
        fractions = [rollout.fraction, *(share.fraction for share in rollout.label_shares)]
        if labels in list_exclusions(archive.state.rollout) and labels not in list_exclusions(rollout):
            yield receipt, f"the end of the exclusion of {format_labels(labels or {})}"
        elif unix_time - receipt.unix_time >= _MIN_PILOT_SECONDS and any(0 < f < 1 for f in fractions):
            yield receipt, "the rollout change"


def _read_exclusion_times(archive: Archive, receipts: Collection[Receipt]) -> dict[str, float]:
    """Return the time of the last command that is known to have set each exclusion, by its labels."""
    unix_times, previous_exclusions = defaultdict[str, float](float), list[dict[str, str]]()
    for entry in reversed(list(archive.iterate_admin_entries())):
        if isinstance(entry.body, Rollout):
            exclusions = list_exclusions(entry.body)
            if entry.body.reason != RESTORE_REASON:
                unix_times |= {
                    format_labels(e): entry.unix_time for e in exclusions if e not in previous_exclusions
                }
            previous_exclusions = exclusions
    for receipt in receipts:  # an entry does not show that its command repeated an exclusion
        if (labels := receipt.rollout_labels) and labels in list_exclusions(receipt.rollout):
            name = format_labels(labels)
            unix_times[name] = max(unix_times[name], receipt.unix_time)
    return unix_times


def find_ended_exclusions(
    archive: Archive, applied_receipts: Collection[Receipt], epoch: list[Receipt]
) -> Iterator[tuple[Receipt, str]]:
    """Yield each exclusion of `archive` that the unapplied `epoch` ended, unless a later command set it."""
    ending_receipts: dict[str, Receipt] = {}
    previous_shares: Sequence[LabelShare] = ()
    exclusions = list_exclusions(archive.state.rollout)
    for receipt in epoch:
        if not (rollout := receipt.rollout):
            continue
        # Without `rollout_labels`, the command may have named the labels of any share that changed.
        command_labels = (
            [share.labels for share in rollout.label_shares if share not in previous_shares]
            if receipt.rollout_labels is None
            else [receipt.rollout_labels]
        )
        ending_receipts |= {
            format_labels(labels): receipt for labels in command_labels if labels in exclusions
        }
        for labels in list_exclusions(rollout):
            ending_receipts.pop(format_labels(labels), None)
        previous_shares = rollout.label_shares
    exclusion_times = _read_exclusion_times(archive, applied_receipts) if ending_receipts else {}
    for name, receipt in ending_receipts.items():
        if exclusion_times.get(name, 0.0) <= _get_max_unix_time(receipt):
            yield receipt, f"the end of the exclusion of {name}"


def find_lost_changes(
    archive: Archive, applied_receipts: list[Receipt], epoch: list[Receipt]
) -> Iterator[tuple[Receipt, str]]:
    """Yield each change of `epoch`, which was not applied, that `archive` lacks and has not repeated."""
    entries = list(archive.iterate_admin_entries())[::-1]
    label_keys: dict[str, set[str]] = {}
    histories = _read_histories(archive, entries, 0, label_keys)
    last_values = {
        name: (receipt, value)
        for receipt in epoch
        for name, value in _iterate_values(replace(receipt, rollout=None), label_keys)
    }
    receipted_values = _collect_receipted_values(applied_receipts, label_keys)
    for name, (receipt, value) in last_values.items():
        later_values = [
            c.value
            for c in histories[name]
            if c.unix_time > _get_max_unix_time(receipt) and _has_original_time(c, receipted_values[name])
        ]
        if value not in (histories[name][-1].value, *later_values):
            yield receipt, name
    rollback_times = {
        entry.body.source_version: entry.unix_time
        for entry in entries
        if isinstance(entry.body, Rollback) and is_chosen_rollback(entry.body)
    } | {r.rollback_source_version: r.unix_time for r in applied_receipts}
    for receipt in epoch:
        records = find_devices_by_id(archive, map(compute_agent_id, receipt.revoked_names)).values()
        for name in sorted(set(receipt.revoked_names) - {r.name for r in records if r.is_revoked}):
            if not is_simulated_name(name):
                yield receipt, f"the revocation of {name!r}"
        version = receipt.rollback_source_version
        if version is not None and rollback_times.get(version, 0.0) < _get_max_unix_time(receipt):
            yield receipt, f"the rollback to version={version}"
    for receipt in [receipt for receipt in epoch if receipt.rollout][-1:]:  # a restore ends the other shares
        for labels in list_exclusions(receipt.rollout):
            if labels not in list_exclusions(archive.state.rollout):
                yield receipt, describe_exclusion(labels)
