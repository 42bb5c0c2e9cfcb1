"""Repeating the receipted changes that a backup lacks."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleetgrad.coordinator.entries import Enrolment, EntryBody, Quarantine, Revocation
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.backup import (
    BackupSource,
)
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin.client.receipts import Receipt, read_receipts
from fleetgrad.storage.archive import Archive


class Replay(NamedTuple):
    source_version: int
    enrolment_count: int
    revocation_count: int


def append_body(archive: Archive, body: EntryBody, unix_time: float) -> None:
    archive.append_entries([create_entry(archive.state, body, unix_time)])


def _apply_receipts(archive: Archive, receipts: Sequence[Receipt], unix_time: float) -> tuple[int, int]:
    """Return how many devices were enrolled or changed, and how many revoked."""
    backup_position = (archive.state.version, archive.head_index)
    enrolled_names: set[str] = set()
    for receipt in receipts:
        if receipt.enrolled_devices and receipt.position > backup_position:
            append_body(archive, Enrolment(receipt.enrolled_devices), unix_time)
            enrolled_names.update(device.name for device in receipt.enrolled_devices)
    revoked_count = 0
    for receipt in receipts:  # A revocation is permanent, so its position does not matter.
        records = archive.agents.find_agents("agent_id", list(map(compute_agent_id, receipt.revoked_names)))
        if agent_indexes := sorted(
            record.agent_index for record in records.values() if not record.is_revoked
        ):
            append_body(archive, Revocation(agent_indexes, receipt.reason), unix_time)
            revoked_count += len(agent_indexes)
    return len(enrolled_names), revoked_count


def _apply_quarantines(archive: Archive, later_receipts: Sequence[Receipt], unix_time: float) -> None:
    for receipt in later_receipts:
        records = archive.agents.find_agents(
            "agent_id", list(map(compute_agent_id, receipt.quarantine_names))
        )
        if agent_indexes := sorted(record.agent_index for record in records.values()):
            body = Quarantine(
                agent_indexes, receipt.is_release, archive.state.quarantine_index, receipt.reason
            )
            append_body(archive, body, unix_time)


def _apply_rollouts(archive: Archive, later_receipts: Sequence[Receipt]) -> None:
    """Each entry gets its original time, from which `rollout report` takes the start of a stage."""
    key = (archive.state.rollout or create_rollout(1.0)).key
    for receipt in later_receipts:
        if receipt.rollout:
            append_body(archive, msgspec.structs.replace(receipt.rollout, key=key), receipt.rollout_unix_time)


def _choose_source_version(archive: Archive, later_receipts: Sequence[Receipt]) -> int:
    versions = (receipt.rollback_source_version for receipt in reversed(later_receipts))
    return next((v for v in versions if v is not None and archive.has_version(v)), archive.state.version)


def collect_receipts(
    source: BackupSource | None, directories: Sequence[Path], public_key: bytes
) -> list[Receipt]:
    for directory in directories:
        if not directory.is_dir():
            raise InputError(f"receipts={directory} is not a directory")
    return read_receipts([*directories, *([Path(source.receipts_directory)] if source else [])], public_key)


def replay_receipts(archive: Archive, receipts: Sequence[Receipt], unix_time: float) -> Replay:
    later_receipts = [r for r in receipts if r.position > (archive.state.version, archive.head_index)]
    counts = _apply_receipts(archive, receipts, unix_time)
    _apply_quarantines(archive, later_receipts, unix_time)
    _apply_rollouts(archive, later_receipts)
    return Replay(_choose_source_version(archive, later_receipts), *counts)
