"""Read-only queries about devices and their outcomes."""

from collections.abc import Iterable

import msgspec

from fleetgrad.coordinator.committed import AgentRecord
from fleetgrad.coordinator.diagnosis import decode_diagnosis
from fleetgrad.coordinator.entries import Round
from fleetgrad.coordinator.manifest import ManifestRecord
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.server.admin.documents import DeviceRecord, IndexLookup, OutcomeRecord
from fleetgrad.server.admin.queries.log_queries import format_outcome, format_time
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.decision_store import ManifestIndex


def _create_record(agent: AgentRecord, quarantined: frozenset[int]) -> DeviceRecord:
    labels = msgspec.json.decode(agent.labels_json)
    return DeviceRecord(
        agent.name,
        agent.agent_index,
        agent.is_revoked,
        labels,
        agent.public_key.hex(),
        agent.agent_index in quarantined,
    )


def count_devices(archive: Archive) -> tuple[int, int]:
    """Return (enrolled_count, revoked_count)."""
    return archive.agents.count_agents()


def find_devices_by_id(archive: Archive, agent_ids: Iterable[int]) -> dict[int, DeviceRecord]:
    agents = archive.agents.find_agents("agent_id", list(agent_ids))
    quarantined = archive.list_quarantined()
    return {agent_id: _create_record(agent, quarantined) for agent_id, agent in agents.items()}


def find_devices_by_index(archive: Archive, agent_indexes: list[int]) -> list[DeviceRecord]:
    agents, quarantined = archive.agents.find_agents("agent_index", agent_indexes), archive.list_quarantined()
    return [_create_record(agent, quarantined) for agent in sorted(agents.values())]


def find_devices_by_name(archive: Archive, names: list[str]) -> list[DeviceRecord]:
    name_set = set(names)
    agent_ids = compute_agent_ids(names)
    enrolled_ids = agent_ids[archive.agents.find_agent_indexes(agent_ids) > 0]
    records = find_devices_by_id(archive, enrolled_ids.tolist()).values()
    return [record for record in records if record.name in name_set]


def find_indexes_by_name(archive: Archive, names: list[str]) -> IndexLookup:
    """It compares only IDs, so a write must still name its devices."""
    agent_indexes = archive.agents.find_agent_indexes(compute_agent_ids(names)).tolist()
    return IndexLookup(agent_indexes, len(archive.find_revoked(sorted(filter(None, agent_indexes)))))


def get_devices(archive: Archive, names: list[str]) -> list[DeviceRecord]:
    """Raises InputError if one of `names` is not enrolled."""
    records = find_devices_by_name(archive, names)
    if unknown_names := set(names).difference(record.name for record in records):
        raise InputError(f"name={min(unknown_names)!r} is not enrolled")
    return records


def _read_outcome(archive: Archive, entry_index: int, record: ManifestRecord) -> OutcomeRecord:
    entry = archive.entries.read_entry(entry_index)
    assert isinstance(entry.body, Round)
    refusal = None
    if record.code != OutcomeCode.APPLIED and (diagnosis := decode_diagnosis(entry.body.diagnosis)):
        record_index = ManifestIndex(entry).keys.searchsorted(record.agent_index << 32 | record.sequence)
        refusal = diagnosis.get_refusal(int(record_index))
    return OutcomeRecord(
        sequence=record.sequence,
        outcome=format_outcome(record.code),
        version=entry.step.version if entry.step and record.code == OutcomeCode.APPLIED else None,
        base_version=record.base_version,
        round_index=entry.body.round_index,
        time=format_time(entry.unix_time),
        **(refusal._asdict() if refusal else {}),
    )


def list_outcomes(archive: Archive, name: str, max_count: int) -> list[OutcomeRecord]:
    [device] = get_devices(archive, [name])
    return [
        _read_outcome(archive, *row) for row in archive.decisions.list_records(device.agent_index, max_count)
    ]
