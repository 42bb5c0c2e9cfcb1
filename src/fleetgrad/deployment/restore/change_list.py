"""Turning receipts into commands, which the operator reviews and runs.

Invariant: a receipt's change is listed unless the log has its entry, or the log and all other listed receipts
already have its value. Nothing is applied, and no receipt is taken to supersede another.
"""

import csv
import io
import shlex
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from fleetgrad.coordinator.entries import Device, Enrolment, LabelShare, Quarantine, Rollback, Rollout
from fleetgrad.coordinator.rollout import find_share, format_labels, list_current_shares
from fleetgrad.deployment.restore.receipts import Receipt, Receipts
from fleetgrad.deployment.restore.request import UnappliedChange
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin.changes.devices import convert_record, is_simulated_name
from fleetgrad.server.admin.documents import DeviceRecord
from fleetgrad.server.admin.queries.device_queries import find_devices_by_id
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.storage.archive import Archive

_DIRECTORY = "unapplied-changes"
SCRIPT_FILE = f"{_DIRECTORY}/apply.sh"
_MAX_LISTED_NAME_COUNT = 20
_SCRIPT_HEADER = """\
#!/bin/sh
# Receipts record these changes, and the restored log may lack them. They are sorted by version and index.
# If they come from several clusters, such as a clone or an earlier restore, check their order.
# Delete the commands that should not apply, and run this file while the cluster is up.
set -eu
cd "$(dirname "$0")/.."
export FLEETGRAD_CLUSTER=.
"""


class _Command(NamedTuple):
    description: str
    arguments: Sequence[str]
    caution: str = ""


def _find_devices(archive: Archive, names: Sequence[str]) -> dict[str, DeviceRecord]:
    return {r.name: r for r in find_devices_by_id(archive, map(compute_agent_id, set(names))).values()}


def _has_entry(archive: Archive, receipt: Receipt) -> bool:
    """Return whether the log has the receipt's change at the receipt's own index and version."""
    index = receipt.head_index
    if not 0 < index <= archive.head_index or archive.entries.find_version_at(index) != receipt.version:
        return False
    match archive.entries.read_entry(index).body:
        case Enrolment(devices=devices, unchanged_agent_ids=unchanged_ids) if receipt.enrolled_devices:
            devices_by_name, agent_ids = {device.name: device for device in devices}, set(unchanged_ids)
            return all(
                devices_by_name.get(device.name) == device or compute_agent_id(device.name) in agent_ids
                for device in receipt.enrolled_devices
            )
        case Quarantine(agent_indexes=indexes, is_release=is_release) if receipt.quarantine_names:
            names = {record.name for record in archive.agents.find_agents("agent_index", indexes).values()}
            return (names, is_release) == (set(receipt.quarantine_names), receipt.is_release)
        case Rollout(fraction=fraction, label_shares=shares) if receipt.rollout:
            return (fraction, shares) == (receipt.rollout.fraction, receipt.rollout.label_shares)
        case Rollback(source_version=source_version):
            return source_version == receipt.rollback_source_version
    return False


def _format_names(names: Sequence[str]) -> str:
    remainder_count = len(names) - _MAX_LISTED_NAME_COUNT
    text = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    return f"{text} and {remainder_count} more" if remainder_count > 0 else text


def _list_shares(receipt: Receipt) -> list[LabelShare]:
    """Return the share that the command set. If the receipt lacks its labels, return every share."""
    if (rollout := receipt.rollout) is None:
        return []
    if (labels := receipt.rollout_labels) is None:
        return [LabelShare({}, rollout.fraction), *reversed(list_current_shares(rollout))]
    fractions = (share.fraction for share in rollout.label_shares if share.labels == labels)
    return [LabelShare(labels, next(fractions, find_share(rollout, labels).fraction))]


def _list_lasting_exclusions(
    rollout: Rollout | None, listed_shares: Sequence[LabelShare]
) -> list[LabelShare]:
    """Return the exclusions of `rollout` to which neither it nor `listed_shares` makes an exception."""
    shares = rollout.label_shares if rollout else ()
    positive_labels = [share.labels.items() for share in (*shares, *listed_shares) if share.fraction]
    return [
        share
        for share in shares
        if share == LabelShare(share.labels, 0.0)
        and not any(share.labels.items() <= labels for labels in positive_labels)
    ]


def _iterate_rollout_commands(shares: Sequence[LabelShare], has_key: bool) -> Iterator[_Command]:
    for share in shares:
        options = [f"--label={key}={value}" for key, value in share.labels.items()]
        scope = format_labels(share.labels) or "the fleet"
        if share.fraction:
            arguments = ["rollout", "set", str(share.fraction), *options]
            caution = "it lets devices act"
            if share.fraction < 1 and not has_key:
                caution = "the backup lacks the rollout's key, so other devices would act than before"
            yield _Command(f"the share of {share.fraction} for {scope}", arguments, caution)
        else:
            noun = "exclusion" if share.labels else "stop"
            yield _Command(f"the {noun} of {scope}", ["rollout", "set", "0", *options])


class ChangeList:
    def __init__(self, archive: Archive, receipts: Receipts) -> None:
        self._archive = archive
        self._tables: dict[str, bytes] = {}
        # Release 0.7.0 gave a receipt its entry's time, and kept that time when a restore repeated the entry.
        times, self._restore_version = set[float](), 0
        for entry in archive.iterate_admin_entries() if receipts.files else ():
            times |= {entry.unix_time} - {0.0}
            if entry.is_restore and entry.step:
                self._restore_version = max(self._restore_version, entry.step.version)
        files = [
            file
            for file in receipts.files
            if file.receipt.revoked_names
            or not (file.receipt.unix_time in times or _has_entry(archive, file.receipt))
        ]
        devices = [device for file in files for device in file.receipt.enrolled_devices]
        names = [name for _, r, _ in files for name in (*r.revoked_names, *r.quarantine_names)]
        self._records = records = _find_devices(archive, names + [device.name for device in devices])
        self._enrolment_names = {
            d.name for d in devices if d.name not in records or convert_record(records[d.name]) != d
        }
        self._quarantine_names = {
            name
            for _, receipt, _ in files
            for name in receipt.quarantine_names
            if name not in records or records[name].is_quarantined == receipt.is_release
        }
        self._label_keys = sorted(
            {key for d in (*devices, *map(convert_record, records.values())) for key in d.labels}
        )
        self._lasting_exclusions = _list_lasting_exclusions(
            archive.state.rollout, [share for file in files for share in _list_shares(file.receipt)]
        )
        self.changes = [
            UnappliedChange(
                command.description,
                shlex.join(["fleetgrad", *command.arguments]) if command.arguments else "",
                caution or command.caution or self._describe_earlier_restore(receipt),
                format_time(receipt.unix_time) if receipt.unix_time else None,
                str(path),
            )
            for path, receipt, caution in files
            for command in self._iterate_commands(receipt)
        ]

    def _describe_earlier_restore(self, receipt: Receipt) -> str:
        """The log shows whether a revocation was repeated, since nothing undoes one."""
        if receipt.version >= self._restore_version or receipt.revoked_names:
            return ""
        return f"the restore with version={self._restore_version} may have applied it already"

    def _add_table(self, rows: Sequence[Sequence[str]]) -> str:
        path, text = f"{_DIRECTORY}/devices-{len(self._tables) + 1}.csv", io.StringIO()
        csv.writer(text, quoting=csv.QUOTE_ALL).writerows(rows)
        self._tables[path] = text.getvalue().encode()
        return path

    def _create_enrolment(self, devices: Sequence[Device], reuses_keys: bool) -> _Command:
        """The table has every label's column, because an empty cell removes that label."""
        keys = self._label_keys
        rows = [[d.name, d.public_key.hex(), *(d.labels.get(key, "") for key in keys)] for d in devices]
        path = self._add_table([["name", "public_key", *keys], *rows])
        return _Command(
            f"the key and labels of {_format_names([device.name for device in devices])}",
            ["agents", "enrol", path, "--replace-keys", *(["--reuse-keys"] if reuses_keys else [])],
        )

    def _iterate_device_commands(
        self, action: str, noun: str, all_names: Sequence[str], reason: str
    ) -> Iterator[_Command]:
        known_names = [name for name in all_names if name in self._records or name in self._enrolment_names]
        # A simulated fleet enrols itself at each run, and leaves no receipt of that.
        unknown_names = sorted(name for name in {*all_names} - {*known_names} if not is_simulated_name(name))
        for names, caution in ((known_names, ""), (unknown_names, "the receipt of the enrolment is missing")):
            if len(names) > _MAX_LISTED_NAME_COUNT:
                selection = ["--file", self._add_table([[name] for name in ("name", *names)])]
            else:
                selection = ["--", *names] if any(name.startswith("-") for name in names) else names
            if names:
                arguments = ["agents", action, *([f"--reason={reason}"] if reason else []), *selection]
                yield _Command(f"the {noun} of {_format_names(names)}", arguments, caution)

    def _iterate_commands(self, receipt: Receipt) -> Iterator[_Command]:
        if devices := [d for d in receipt.enrolled_devices if d.name in self._enrolment_names]:
            yield self._create_enrolment(devices, receipt.reuses_keys)
        names = [
            n for n in receipt.revoked_names if n not in self._records or not self._records[n].is_revoked
        ]
        yield from self._iterate_device_commands("revoke", "revocation", names, receipt.reason)
        action = "release" if receipt.is_release else "quarantine"
        names = [name for name in receipt.quarantine_names if name in self._quarantine_names]
        yield from self._iterate_device_commands(action, action, names, receipt.reason)
        shares = [share for share in _list_shares(receipt) if share not in self._lasting_exclusions]
        yield from _iterate_rollout_commands(shares, has_key=self._archive.state.rollout is not None)
        if (version := receipt.rollback_source_version) is not None:
            if self._archive.has_version(version):
                yield _Command(f"the rollback to {version=}", ["training", "rollback", str(version)])
            else:
                yield _Command(f"the rollback to {version=}", [], "the backup lacks that version")

    def create_files(self) -> dict[str, bytes]:
        """Return the script and its tables, by their paths in the cluster directory."""
        lines = [_SCRIPT_HEADER]
        for change in self.changes:
            comments = [f"{change.time or 'At an unknown time'}: {change.description}", change.receipt]
            if change.caution:
                comments += [f"Disabled, because {change.caution}.", change.command]
            lines += [f"# {line}" for comment in comments for line in comment.splitlines()]
            lines += [""] if change.caution else [change.command, ""]
        script = "\n".join(lines).encode(errors="backslashreplace")
        return {SCRIPT_FILE: script, **self._tables} if self.changes else {}
