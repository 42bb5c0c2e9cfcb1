"""Read-only queries about devices and their outcomes."""

from collections.abc import Iterable

import msgspec

from fleetgrad.coordinator.entries import Round
from fleetgrad.coordinator.manifest import ManifestRecord, decode_manifest_table
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import DeviceRecord, OutcomeRecord
from fleetgrad.server.admin.log_queries import encode_json_parameter, format_outcome, format_time, read_entry
from fleetgrad.storage.archive import Archive

_COLUMNS = "name, agent_index, is_revoked, labels_json, public_key"
_HAS_LABEL = " AND EXISTS (SELECT 1 FROM json_each(labels_json) WHERE key = ? AND value = ?)"


def _create_record(
    name: str, agent_index: int, is_revoked: int, labels_json: str, public_key: bytes
) -> DeviceRecord:
    return DeviceRecord(
        name, agent_index, bool(is_revoked), msgspec.json.decode(labels_json), public_key.hex()
    )


def count_devices(archive: Archive) -> tuple[int, int]:
    """Return (enrolled_count, revoked_count). Agent indexes are dense from 1."""
    [(enrolled_count, revoked_count)] = archive.connection.execute(
        "SELECT (SELECT coalesce(max(agent_index), 0) FROM agents), "
        "(SELECT count(*) FROM agents INDEXED BY revoked_agents WHERE is_revoked)"
    )
    return enrolled_count, revoked_count


def find_devices_by_id(archive: Archive, agent_ids: Iterable[int]) -> dict[int, DeviceRecord]:
    statement = f"SELECT agent_id, {_COLUMNS} FROM json_each(?) CROSS JOIN agents ON agent_id = value"
    rows = archive.connection.execute(statement, (encode_json_parameter(list(agent_ids)),)).fetchall()
    return {row[0]: _create_record(*row[1:]) for row in rows}


def _find_devices(archive: Archive, names: list[str]) -> list[DeviceRecord]:
    name_set = set(names)
    records = find_devices_by_id(archive, map(compute_agent_id, names)).values()
    return [record for record in records if record.name in name_set]


def get_devices(archive: Archive, names: list[str]) -> list[DeviceRecord]:
    """Raises InputError if one of `names` is not enrolled."""
    records = _find_devices(archive, names)
    if unknown_names := set(names).difference(record.name for record in records):
        raise InputError(f"name={min(unknown_names)!r} is not enrolled")
    return records


def _list_devices(archive: Archive, query: api.ListDevices) -> list[DeviceRecord]:
    if len(query.labels) > api.MAX_LABEL_COUNT:
        raise InputError(f"{len(query.labels)} labels exceed the limit of {api.MAX_LABEL_COUNT}")
    conditions = " AND is_revoked" * query.revoked_only + _HAS_LABEL * len(query.labels)
    rows = archive.connection.execute(
        f"SELECT {_COLUMNS} FROM agents WHERE agent_index > ?{conditions} ORDER BY agent_index LIMIT ?",
        (query.after_agent_index, *[text for item in query.labels.items() for text in item], query.max_count),
    )
    return [_create_record(*row) for row in rows.fetchall()]


def _read_outcome(archive: Archive, agent_index: int, sequence: int, entry_index: int) -> OutcomeRecord:
    entry = read_entry(archive, entry_index)
    assert isinstance(entry.body, Round)
    table = decode_manifest_table(entry.body.manifest)
    is_match = (table["agent_index"] == agent_index) & (table["sequence"] == sequence)
    record = ManifestRecord._make(table[is_match].item(0))
    return OutcomeRecord(
        sequence=sequence,
        outcome=format_outcome(record.code),
        version=entry.step.version if entry.step and record.code == OutcomeCode.APPLIED else None,
        base_version=record.base_version,
        round_index=entry.body.round_index,
        time=format_time(entry.unix_time),
    )


def _list_outcomes(archive: Archive, name: str, max_count: int) -> list[OutcomeRecord]:
    [device] = get_devices(archive, [name])
    rows = archive.connection.execute(
        "SELECT agent_index, sequence, entry_index FROM decisions WHERE agent_index = ? "
        "ORDER BY sequence DESC LIMIT ?",
        (device.agent_index, max_count),
    )
    return [_read_outcome(archive, *row) for row in rows.fetchall()]


def answer_device_query(archive: Archive, query: api.DeviceQuery) -> object:
    match query:
        case api.FindDevices():
            return _find_devices(archive, query.names)
        case api.ListDevices():
            return _list_devices(archive, query)
        case api.ListOutcomes():
            return _list_outcomes(archive, query.name, query.max_count)
