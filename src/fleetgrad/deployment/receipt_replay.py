"""Repeating the receipted changes that a backup lacks."""

import hashlib
import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Device, Enrolment, EntryBody, Quarantine, Rollout
from fleetgrad.coordinator.rollback import RESTORE_REASON
from fleetgrad.coordinator.rollout import change_rollout, create_rollout
from fleetgrad.coordinator.state import State, create_entry
from fleetgrad.deployment.missed_receipts import (
    describe_exclusion,
    find_ended_exclusions,
    find_lost_changes,
    find_lost_shares,
    find_missed_changes,
    list_exclusions,
)
from fleetgrad.deployment.receipt_collection import (
    ReceiptFiles,
    get_containing_directory,
    remove_trial_receipts,
)
from fleetgrad.deployment.receipt_order import (
    find_rollback_source,
    is_ancestor_epoch,
    order_receipts,
    split_abandoned_epochs,
    split_into_epochs,
)
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.devices import convert_record, is_simulated_name
from fleetgrad.server.admin.changes.writes import create_revocation
from fleetgrad.server.admin.client.receipts import Receipt, RestoreRecord
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id, query_devices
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
    applied_receipts: dict[Path, Receipt]
    """Includes those that the backup already has."""
    skipped_names: list[str]
    """See `RestoreRecord`."""
    omitted_names: list[str]
    """See `RestoreRecord`."""


def append_body(archive: Archive, body: EntryBody, unix_time: float) -> None:
    archive.append_entries([create_entry(archive.state, body, unix_time)])


def compute_device_digest(archive: Archive) -> bytes:
    """Hash the values that a receipt can set back. The order of enrolment does not matter."""
    records = query_devices(archive, api.ListDevices({}, False, 0, archive.count_enrolled_agents() + 1))
    values = {
        record.name: (record.public_key, record.labels, record.is_quarantined)
        for record in records
        if not is_simulated_name(record.name)
    }
    return hashlib.blake2b(msgspec.msgpack.encode(values, order="sorted"), digest_size=16).digest()


def _infer_command_labels(previous: Rollout | None, rollout: Rollout) -> list[dict[str, str]]:
    """Return the labels that the command of a receipt without `rollout_labels` has certainly named.

    A command also copies shares to the intersection of their labels, so a copy has another share's labels.
    """
    old_labels = [share.labels for share in previous.label_shares if share.fraction] if previous else []
    new_labels = [share.labels for share in rollout.label_shares if share.fraction]
    return [
        labels
        for labels in new_labels
        if labels not in old_labels and not any(other.items() < labels.items() for other in new_labels)
    ]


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
        self._ended_exclusions: set[str] = set()
        self.outdated_exclusions: dict[str, Receipt] = {}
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

    def record_history(self, receipts: Sequence[Receipt]) -> None:
        """Record the values that the backup has replaced, since `receipts` may continue an older backup."""
        quarantine_names = [name for receipt in receipts for name in receipt.quarantine_names]
        for record in self._find_devices(quarantine_names).values():
            self._choose_value(f"the quarantine of {record.name!r}", False, record.is_quarantined)
        names = {device.name for receipt in receipts for device in receipt.enrolled_devices}
        entries = self._archive.iterate_admin_entries() if names else ()
        history = [
            device
            for entry in entries
            if isinstance(entry.body, Enrolment)
            for device in entry.body.devices
            if device.name in names
        ]
        devices: dict[str, Device] = {}
        for device in reversed(history):
            self._merge_device(devices.get(device.name) or replace(device, labels={}), device, False)
            devices[device.name] = device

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

    def _append_rollout(self, rollout: Rollout, unix_time: float) -> None:
        append_body(self._archive, replace(rollout, key=self._rollout_key), unix_time)

    def _record_outdated_exclusions(self, receipt: Receipt, rollout: Rollout) -> None:
        """Record each ended exclusion that an epoch's first rollout has, unless its command set that."""
        labels = receipt.rollout_labels
        if labels is None and rollout.label_shares and not rollout.fraction:
            labels = rollout.label_shares[0].labels  # a new exclusion is the first share
        for exclusion in list_exclusions(rollout):
            if exclusion != labels and (name := describe_exclusion(exclusion)) in self._ended_exclusions:
                self.outdated_exclusions[name] = receipt
        self._ended_exclusions.clear()

    def _set_rollout(self, rollout: Rollout, command_labels: dict[str, str] | None, unix_time: float) -> None:
        named_labels = (
            _infer_command_labels(self._archive.state.rollout, rollout)
            if command_labels is None
            else [command_labels]
        )
        for labels in named_labels:
            self.outdated_exclusions.pop(describe_exclusion(labels), None)
        seen_labels = list_exclusions(rollout) + named_labels
        self._append_rollout(rollout, unix_time)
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
            self._record_outdated_exclusions(receipt, receipt.rollout)
            self._set_rollout(receipt.rollout, receipt.rollout_labels, unix_time)
        action = "revocation" if receipt.revoked_names else "release" if receipt.is_release else "quarantine"
        # A simulated fleet enrols itself at each run, and leaves no receipt of that.
        return [f"the {action} of {n!r}" for n in names if n not in records and not is_simulated_name(n)]

    def start_epoch(self, record: RestoreRecord | None, unix_time: float) -> None:
        """Repeat the stop with which a restored cluster started."""
        rollout = self._archive.state.rollout
        for labels in list_exclusions(rollout):
            if labels not in self._unseen_exclusions:
                self._unseen_exclusions.append(labels)
        self._ended_exclusions = {
            describe_exclusion(labels)
            for entry in self._archive.iterate_admin_entries()
            if isinstance(entry.body, Rollout)
            for labels in list_exclusions(entry.body)
        } - set(map(describe_exclusion, self._unseen_exclusions))
        self._append_rollout(change_rollout(rollout, 0.0, {}, False, RESTORE_REASON), unix_time)
        if record and record.device_digest == compute_device_digest(self._archive):
            self._outdated_values.clear()  # its operators saw the current values
            return
        for description, values in self._replaced_values.items():
            self._outdated_values[description] |= values - {True}  # a new quarantine always applies

    def append_unseen_exclusions(self, unix_time: float) -> None:
        for labels in self._unseen_exclusions:
            rollout = change_rollout(self._archive.state.rollout, 0.0, labels, False, RESTORE_REASON)
            append_body(self._archive, rollout, unix_time)


def _describe_failures(files: ReceiptFiles, changes: list[tuple[Receipt, str]], cause: str) -> list[str]:
    """`cause` may have the placeholder `{directory}`, for that of each receipt."""
    paths = {
        id(receipt): path for path, receipt in (*files.receipts.items(), *files.omitted_receipts.items())
    }
    descriptions = defaultdict[Path, list[str]](list)
    for receipt, description in changes:
        if (path := paths[id(receipt)]).name not in files.replayed_names:
            descriptions[path].append(description)
    return [
        f"cannot apply change_count={len(texts)} of the receipt {path}, because "
        f"{cause.format(directory=get_containing_directory(path))}: "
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


def _list_late_revocations(archive: Archive, files: ReceiptFiles, receipts: list[Receipt]) -> list[Receipt]:
    """A revocation is permanent, so it also applies out of order, unless its cluster was abandoned."""
    replayed_ids = {id(r) for path, r in files.receipts.items() if path.name in files.replayed_names}
    skipped_ids = replayed_ids & {id(r) for p, r in files.receipts.items() if p.name in files.skipped_names}
    return [
        receipt
        for epoch in split_into_epochs(receipts)
        for receipt in epoch
        if receipt.revoked_names
        and (
            id(receipt) not in (replayed_ids if epoch[0].restore else skipped_ids)
            or is_ancestor_epoch(archive, epoch)
        )
    ]


def _may_change_same_property(receipt: Receipt, other: Receipt) -> bool:
    return bool(
        {d.name for d in receipt.enrolled_devices} & {d.name for d in other.enrolled_devices}
        or set(receipt.quarantine_names) & set(other.quarantine_names)
        or (receipt.rollout and other.rollout)
        or None not in (receipt.rollback_source_version, other.rollback_source_version)
    )


def _find_conflict_version(receipt: Receipt, later_epochs: list[list[Receipt]]) -> int:
    """Return the version of the first of `later_epochs` that may replace `receipt`, or else of the first."""
    epochs = (e for e in later_epochs if any(_may_change_same_property(receipt, other) for other in e))
    return next(epochs, later_epochs[0])[0].version


def _find_unordered_changes(
    archive: Archive, files: ReceiptFiles, epochs: list[list[Receipt]]
) -> list[tuple[Receipt, str]]:
    """Describe each change without `unix_time` that a later epoch replaced, but may have preceded."""
    source_version = find_rollback_source(archive, [receipt for epoch in epochs for receipt in epoch])
    changes: list[tuple[Receipt, str]] = []
    earlier_receipts: list[Receipt] = []
    first_bundle_versions = {name: version for version, name in sorted(files.bundled_names, reverse=True)}
    bundle_versions = {id(r): first_bundle_versions.get(path.name) for path, r in files.receipts.items()}
    for next_index, epoch in enumerate(epochs[:-1], 1):
        earlier_receipts += epoch
        keeps_rollback = find_rollback_source(archive, earlier_receipts) == source_version
        receipts = list(itertools.takewhile(lambda r: not r.unix_time, reversed(epoch)))[::-1]
        ordered_ids = {
            id(receipt)
            for receipt in receipts
            if (version := bundle_versions.get(id(receipt)))
            and version <= _find_conflict_version(receipt, epochs[next_index:])
        }
        changes += [
            (receipt, description)
            for receipt, description in (find_lost_changes(archive, [], receipts) if receipts else ())
            if id(receipt) not in ordered_ids
            and not receipt.revoked_names
            and (receipt.rollback_source_version is None or not keeps_rollback)
        ]
    return changes


def _find_omitted_changes(
    archive: Archive,
    files: ReceiptFiles,
    replayed_receipts: list[Receipt],
    applied_receipts: Collection[Receipt],
    backup_state: State,
    unix_time: float,
) -> list[tuple[Receipt, str]]:
    backup_unix_time = archive.entries.read_entry(backup_state.head_index).unix_time
    earlier_receipts, epochs = order_receipts(files.omitted_receipts.values(), backup_state)
    changes = [
        change
        for epoch in (*split_into_epochs(earlier_receipts), *epochs)
        for change in (find_lost_changes(archive, replayed_receipts, epoch) if epoch else ())
    ]
    changes += [(receipt, "the rollout change") for receipt in epochs[0] if receipt.rollout]
    for epoch in epochs[1:]:
        changes += find_lost_shares(archive, epoch, backup_unix_time, unix_time)
        changes += [c for c in find_ended_exclusions(archive, applied_receipts, epoch) if c not in changes]
    return changes


def _describe_overridden_skips(
    archive: Archive, files: ReceiptFiles, missed_changes: list[tuple[Receipt, str]]
) -> list[str]:
    """Describe each missing change that an earlier restore skipped as a copy, if its directory is read."""
    names = files.omitted_names & files.replayed_names
    receipts = {id(receipt): receipt for path, receipt in files.receipts.items() if path.name in names}
    changes = [change for change in missed_changes if id(change[0]) in receipts]
    if revocations := [receipt for receipt in receipts.values() if receipt.revoked_names]:
        changes += find_lost_changes(archive, [], revocations)
    return _describe_failures(
        files._replace(replayed_names=frozenset()), changes, "the backup continues a restore that skipped it"
    )


def _describe_omitted_changes(files: ReceiptFiles, changes: list[tuple[Receipt, str]]) -> list[str]:
    skipped_ids = {id(r) for path, r in files.omitted_receipts.items() if path.name in files.skipped_names}
    return _describe_failures(
        files, [change for change in changes if id(change[0]) in skipped_ids], "an earlier restore skipped it"
    ) + _describe_failures(
        files,
        [change for change in changes if id(change[0]) not in skipped_ids],
        "it may be from a test or a clone (if not, pass its directory or --receipts {directory})",
    )


def _list_new_skipped_names(
    files: ReceiptFiles, applied_receipts: dict[Path, Receipt], rejected_ids: set[int]
) -> set[str]:
    """Return the unapplied receipts of each epoch that has a receipt whose `id` is in `rejected_ids`.

    Those are the receipts that a failure names, and the abandoned ones. A failure names no change that its
    epoch or the backup supersedes, but the next restore must skip that change too.
    """
    receipts = {
        path: receipt
        for path, receipt in (*files.receipts.items(), *files.omitted_receipts.items())
        if path not in applied_receipts and path.name not in files.replayed_names
    }
    names = {id(receipt): path.name for path, receipt in receipts.items()}
    return {
        names[id(receipt)]
        for epoch in split_into_epochs(receipts.values())
        if not rejected_ids.isdisjoint(map(id, epoch))
        for receipt in epoch
    }


def replay_receipts(
    archive: Archive, files: ReceiptFiles, public_keys: Sequence[bytes], unix_time: float
) -> Replay:
    """Append the receipts that follow `archive`, in their original order and with their original times."""
    files, backup_state = remove_trial_receipts(archive, files), archive.state
    earlier_receipts, epochs = order_receipts(files.receipts.values(), archive.state)
    missed_changes = list(find_missed_changes(archive, earlier_receipts))
    epochs, abandoned_epochs = split_abandoned_epochs(archive, epochs)
    replaced_keys = [
        (receipt, "the replacement of the server key")
        for epoch in epochs
        for receipt in epoch
        if receipt.restore and receipt.restore.server_public_key not in public_keys
    ]
    epochs[0][:0] = _list_late_revocations(archive, files, earlier_receipts)
    for epoch in epochs[1:]:  # a restore's version is its time in milliseconds
        start = Receipt(epoch[0].version, 0, epoch[0].version / 1000, restore=epoch[0].restore)
        epoch[:] = [start, *(receipt for receipt in epoch if not receipt.restore)]
    receipts = [receipt for epoch in epochs for receipt in epoch]
    # Times must not decrease for `rollout report`, so a receipt without one takes that of its successor.
    unix_times, min_unix_time = [unix_time], archive.entries.read_entry(archive.head_index).unix_time
    if lost_groups := _find_lost_groups(archive, epochs):
        min_unix_time = unix_time  # a new key selects other devices, which did not act at those times
    for receipt in reversed(receipts):
        unix_times.append(min(max(receipt.unix_time or unix_time, min_unix_time), unix_times[-1]))
    replayer, unapplied_changes = _Replayer(archive, receipts), []
    replayer.record_history(receipts[len(epochs[0]) :])
    conflicts = []
    for epoch_index, epoch in enumerate(epochs):
        if epoch_index:
            replayer.start_epoch(epoch[0].restore, unix_times[-1])
        for receipt in epoch:
            unapplied_changes += [
                (receipt, text) for text in replayer.apply_receipt(receipt, unix_times.pop())
            ]
            conflicts += [(receipt, text) for text in replayer.take_conflicts()]
    conflicts += [
        (receipt, f"the end of {text} (repeat it only if nobody has set the exclusion again)")
        for text, receipt in replayer.outdated_exclusions.items()
    ]
    replayer.append_unseen_exclusions(unix_time)
    abandoned_changes = [c for epoch in abandoned_epochs for c in find_lost_changes(archive, receipts, epoch)]
    unordered_changes = _find_unordered_changes(archive, files, epochs)
    abandoned_ids = {id(receipt) for epoch in abandoned_epochs for receipt in epoch}
    replayed_ids, old_skipped_names = set(map(id, receipts)), files.skipped_names & files.replayed_names
    applied_receipts = {
        path: receipt
        for path, receipt in files.receipts.items()
        if id(receipt) in replayed_ids or not (id(receipt) in abandoned_ids or path.name in old_skipped_names)
    }
    for epoch in abandoned_epochs:
        abandoned_changes += find_ended_exclusions(archive, applied_receipts.values(), epoch)
    omitted_changes = _find_omitted_changes(
        archive, files, receipts, applied_receipts.values(), backup_state, unix_time
    )
    abandoned_names = _list_new_skipped_names(files, applied_receipts, abandoned_ids)
    omitted_names = files.omitted_names | _list_new_skipped_names(
        files, applied_receipts, {id(receipt) for receipt, _ in omitted_changes}
    )
    skipped_names = (files.skipped_names | abandoned_names | omitted_names) - {
        p.name for p in applied_receipts
    }
    return Replay(
        find_rollback_source(archive, receipts),
        len(replayer.enrolled_names),
        replayer.revocation_count,
        files.failures
        + _describe_failures(files, unapplied_changes, "the enrolment's receipt is missing")
        + _describe_failures(files, lost_groups, "it lacks the rollout's key, so other devices would act")
        + _describe_failures(files, conflicts, "it undoes a change that its cluster may have lacked")
        + _describe_failures(files, missed_changes, "the backup continues a restore that lacked it")
        + _describe_overridden_skips(archive, files, missed_changes)
        + _describe_failures(files, abandoned_changes, "an earlier cluster ran after its cluster's restore")
        + _describe_failures(
            files, unordered_changes, "it has no time, and a restored cluster changed it too"
        )
        + _describe_failures(files, replaced_keys, "--replace-server-key is not given")
        + _describe_omitted_changes(files, omitted_changes),
        applied_receipts,
        sorted(skipped_names),
        sorted((skipped_names & omitted_names) - abandoned_names),
    )
