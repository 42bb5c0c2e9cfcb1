"""Repeating the receipted changes that a backup lacks."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fleetgrad.coordinator.entries import Device, Enrolment, EntryBody, Quarantine, Rollout
from fleetgrad.coordinator.rollback import RESTORE_REASON
from fleetgrad.coordinator.rollout import change_rollout, create_rollout, get_exclusion_labels
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.missed_receipts import find_missed_changes
from fleetgrad.deployment.receipt_collection import (
    ReceiptFiles,
    remove_trial_receipts,
)
from fleetgrad.deployment.receipt_order import find_rollback_source, order_receipts
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin.changes.devices import convert_record, is_simulated_name
from fleetgrad.server.admin.changes.writes import create_revocation
from fleetgrad.server.admin.client.receipts import Receipt
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id
from fleetgrad.storage.archive import Archive

_Value = TypeVar("_Value")

_MAX_LISTED_CHANGE_COUNT = 20


class Replay(NamedTuple):
    source_version: int | None
    """Of the rollback to repeat, if any."""
    enrolment_count: int
    revocation_count: int
    failures: list[str]
    """Describes each receipt that could not be read or applied."""


def append_body(archive: Archive, body: EntryBody, unix_time: float) -> None:
    archive.append_entries([create_entry(archive.state, body, unix_time)])


class _Replayer:
    """Appends one entry for each receipt that changes something.

    The cluster of a later epoch may have been restored without some receipts of an earlier one. Its receipts
    then repeat a replaced value or lack an exclusion, although no operator chose that.
    """

    def __init__(self, archive: Archive, receipts: Sequence[Receipt]) -> None:
        self._archive = archive
        rollouts = [archive.state.rollout, *(receipt.rollout for receipt in receipts), create_rollout(1.0)]
        self._rollout_key = next(rollout.key for rollout in rollouts if rollout and rollout.key)
        self._first_devices = {d.name: d for receipt in reversed(receipts) for d in receipt.enrolled_devices}
        self._replaced_values = defaultdict[str, set[object]](set)
        self._outdated_values = defaultdict[str, set[object]](set)
        self._conflicts: list[str] = []
        self._unseen_exclusions: list[dict[str, str]] = []
        self.enrolled_names: set[str] = set()
        self.revocation_count = 0

    def _find_devices(self, names: Sequence[str]) -> dict[str, DeviceRecord]:
        return {r.name: r for r in find_devices_by_id(self._archive, map(compute_agent_id, names)).values()}

    def _choose_value(
        self, description: str, current: _Value, value: _Value, may_be_intended: bool = True
    ) -> _Value:
        """Return `value`, unless an earlier epoch replaced it and this one has not shown `current`."""
        if value == current:
            self._outdated_values.pop(description, None)
        elif value in self._outdated_values.get(description, ()):
            self._conflicts += [description] * may_be_intended
            return current
        else:
            self._replaced_values[description].add(current)
        return value

    def _merge_device(self, current: Device, device: Device, reuses_keys: bool) -> Device:
        name = device.name
        labels = {
            key: self._choose_value(
                f"the label {key!r} of {name!r}", current.labels.get(key), device.labels.get(key)
            )
            for key in device.labels | current.labels
        }
        public_key = self._choose_value(
            f"the key of {name!r}", current.public_key, device.public_key, reuses_keys
        )
        return Device(name, public_key, {key: value for key, value in labels.items() if value})

    def take_conflicts(self) -> list[str]:
        conflicts, self._conflicts = self._conflicts, []
        return conflicts

    def _enrol_devices(self, devices: Sequence[Device], reuses_keys: bool, unix_time: float) -> None:
        records, changes = self._find_devices([device.name for device in devices]), []
        for device in devices:
            current = convert_record(records[device.name]) if device.name in records else None
            if current:
                device = self._merge_device(current, device, reuses_keys)
            else:  # records that its labels replace absent ones
                self._merge_device(replace(device, labels={}), device, reuses_keys)
            if device != current:
                changes.append(device)
        if changes:
            append_body(self._archive, Enrolment(changes), unix_time)
            self.enrolled_names.update(device.name for device in changes)

    def _set_rollout(self, rollout: Rollout, unix_time: float) -> None:
        append_body(self._archive, replace(rollout, key=self._rollout_key), unix_time)
        seen_labels = [s.labels if s.fraction else get_exclusion_labels(s) for s in rollout.label_shares]
        self._unseen_exclusions = [labels for labels in self._unseen_exclusions if labels not in seen_labels]

    def apply_receipt(self, receipt: Receipt, unix_time: float) -> list[str]:
        """Return a description of each change that cannot be applied."""
        archive, names = self._archive, receipt.revoked_names or receipt.quarantine_names
        # Before release 0.7.0, the receipt of an enrolment had neither `unix_time` nor `reuses_keys`.
        self._enrol_devices(receipt.enrolled_devices, receipt.reuses_keys or not receipt.unix_time, unix_time)
        # An interrupted enrolment gets its receipt only when it is repeated, which may be after this one.
        late_names = sorted((self._first_devices.keys() & names) - self._find_devices(names).keys())
        self._enrol_devices([self._first_devices[name] for name in late_names], False, unix_time)
        records = self._find_devices(names)
        if receipt.revoked_names and (body := create_revocation(archive, list(records), receipt.reason)):
            append_body(archive, body, unix_time)
            self.revocation_count += len(body.agent_indexes)
        is_quarantined = not receipt.is_release
        if receipt.quarantine_names and (
            indexes := sorted(
                r.agent_index
                for r in records.values()
                if self._choose_value(f"the quarantine of {r.name!r}", r.is_quarantined, is_quarantined)
                == is_quarantined
            )
        ):
            quarantine = Quarantine(
                indexes, receipt.is_release, archive.state.quarantine_index, receipt.reason
            )
            append_body(archive, quarantine, unix_time)
        if receipt.rollout:
            self._set_rollout(receipt.rollout, unix_time)
        action = "revocation" if receipt.revoked_names else "release" if receipt.is_release else "quarantine"
        # A simulated fleet enrols itself at each run, and leaves no receipt of that.
        return [f"the {action} of {n!r}" for n in names if n not in records and not is_simulated_name(n)]

    def start_epoch(self) -> None:
        shares = rollout.label_shares if (rollout := self._archive.state.rollout) else ()
        for labels in (get_exclusion_labels(share) for share in shares if not share.fraction):
            if labels not in self._unseen_exclusions:
                self._unseen_exclusions.append(labels)
        for description, values in self._replaced_values.items():
            self._outdated_values[description] |= values - {True}  # a new quarantine always applies

    def append_unseen_exclusions(self, unix_time: float) -> None:
        for labels in self._unseen_exclusions:
            rollout = change_rollout(self._archive.state.rollout, 0.0, labels, False, RESTORE_REASON)
            append_body(self._archive, rollout, unix_time)


def _describe_failures(files: ReceiptFiles, changes: list[tuple[Receipt, str]], cause: str) -> list[str]:
    paths = {id(receipt): path for path, receipt in files.receipts.items()}
    descriptions = defaultdict[Path, list[str]](list)
    for receipt, description in changes:
        if (path := paths[id(receipt)]).name not in files.replayed_names:
            descriptions[path].append(description)
    return [
        f"cannot apply change_count={len(texts)} of the receipt {path}, because {cause}: "
        + ", ".join(texts[:_MAX_LISTED_CHANGE_COUNT])
        for path, texts in descriptions.items()
    ]


def _find_lost_groups(archive: Archive, epochs: Sequence[Sequence[Receipt]]) -> list[tuple[Receipt, str]]:
    """Describe each share between 0 and 1 whose key is neither in the backup nor in its epoch's receipts."""
    receipts = next((epoch for epoch in epochs if any(receipt.rollout for receipt in epoch)), ())
    if archive.state.rollout or any(receipt.rollout and receipt.rollout.key for receipt in receipts):
        return []
    return [
        (receipt, f"the groups of fraction={fraction}")
        for epoch in epochs
        for receipt in epoch
        if (rollout := receipt.rollout) and not rollout.key
        for fraction in sorted({rollout.fraction, *(share.fraction for share in rollout.label_shares)})
        if 0 < fraction < 1
    ]


def replay_receipts(archive: Archive, files: ReceiptFiles, unix_time: float) -> Replay:
    """Append the receipts that follow `archive`, in their original order and with their original times."""
    files = remove_trial_receipts(archive, files)
    earlier_receipts, epochs = order_receipts(files.receipts.values(), archive.state)
    missed_changes = list(find_missed_changes(archive, earlier_receipts))
    # A revocation is permanent, so it also applies out of order.
    epochs[0][:0] = [receipt for receipt in earlier_receipts if receipt.revoked_names]
    receipts = [receipt for epoch in epochs for receipt in epoch]
    # Times must not decrease for `rollout report`, so a receipt without one takes that of its successor.
    unix_times, min_unix_time = [unix_time], archive.entries.read_entry(archive.head_index).unix_time
    if lost_groups := _find_lost_groups(archive, epochs):
        min_unix_time = unix_time  # a new key selects other devices, which did not act at those times
    for receipt in reversed(receipts):
        unix_times.append(min(max(receipt.unix_time or unix_time, min_unix_time), unix_times[-1]))
    replayer, unapplied_changes = _Replayer(archive, receipts), []
    conflicts = []
    for epoch_index, epoch in enumerate(epochs):
        if epoch_index:
            replayer.start_epoch()
        for receipt in epoch:
            unapplied_changes += [
                (receipt, text) for text in replayer.apply_receipt(receipt, unix_times.pop())
            ]
            conflicts += [(receipt, text) for text in replayer.take_conflicts()]
    replayer.append_unseen_exclusions(unix_time)
    return Replay(
        find_rollback_source(archive, receipts),
        len(replayer.enrolled_names),
        replayer.revocation_count,
        files.failures
        + _describe_failures(files, unapplied_changes, "the enrolment's receipt is missing")
        + _describe_failures(files, lost_groups, "it lacks the rollout's key, so other devices would act")
        + _describe_failures(files, conflicts, "it undoes a change that its cluster may have lacked")
        + _describe_failures(files, missed_changes, "the backup continues a restore that lacked it"),
    )
