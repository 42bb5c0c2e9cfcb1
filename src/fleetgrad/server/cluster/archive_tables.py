"""Comparing an archive's derived tables with the entries from which they follow.

SQLite has no checksums. A changed key in `decisions` would let a submission be applied twice.
"""

import itertools
from collections.abc import Iterable

import msgspec
import numpy as np
import numpy.typing as npt

from fleetgrad.coordinator.entries import Enrolment, Entry, Revocation, Round, decode_entry, hash_entry
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.storage.archive import Archive

# The sum over all rows is independent of their order, and fits SQLite's integers for 2**32 rows.
_MODULUS = 2_038_074_743  # a prime
_DECISION_SUM_QUERY = (
    f"SELECT count(*), coalesce(sum((agent_index << 32 | sequence) % {_MODULUS} "
    f"* (entry_index % {_MODULUS}) % {_MODULUS}), 0) FROM decisions"
)
_KEY_COUNT_QUERY = (
    "SELECT count(*) FROM json_each(?) CROSS JOIN decisions "
    "ON agent_index = value >> 32 AND sequence = value & 0xFFFFFFFF AND entry_index = ?"
)


def _list_keys(body: Round) -> npt.NDArray[np.int64]:
    table = decode_manifest_table(body.manifest)
    keys: npt.NDArray[np.int64] = table["agent_index"].astype(np.int64) << 32 | table["sequence"]
    return keys


def _agents_match(archive: Archive, entries: Iterable[Entry]) -> bool:
    expected: dict[int, tuple[int, str, bytes, dict[str, str]]] = {}
    revoked_indexes: set[int] = set()
    for entry in entries:
        if isinstance(entry.body, Enrolment):
            for device in entry.body.devices:
                agent_id = compute_agent_id(device.name)
                index, name, *_ = expected.get(agent_id, (len(expected) + 1, device.name))
                if name == device.name:
                    expected[agent_id] = (index, name, device.public_key, device.labels)
        elif isinstance(entry.body, Revocation):
            revoked_indexes.update(index for index in entry.body.agent_indexes if 0 < index <= len(expected))
    rows = archive.connection.execute(
        "SELECT agent_id, agent_index, name, public_key, labels_json, is_revoked FROM agents"
    ).fetchall()
    return len(rows) == len(expected) and all(
        expected.get(agent_id) == (index, name, public_key, msgspec.json.decode(labels_json))
        and is_revoked == (index in revoked_indexes)
        for agent_id, index, name, public_key, labels_json, is_revoked in rows
    )


def find_recent_mismatch(archive: Archive) -> str:
    """Check what the next commits depend on, in time independent of the number of old decisions.

    Returns:
        The name of a table that contradicts the entries, or an empty string.
    """
    connection, state = archive.connection, archive.state
    if archive.get_coefficients(state.version).digest != state.policy_digest:
        return "checkpoints"
    other_indexes = set(range(1, state.head_index + 1))
    other_indexes.difference_update(
        index for (index,) in connection.execute("SELECT entry_index FROM rounds")
    )
    other_entries = (archive.iterate_entries(index, index) for index in sorted(other_indexes))
    if not _agents_match(archive, itertools.chain.from_iterable(other_entries)):
        return "agents"
    # A submission decided before the minimum base version is stale, so it can never be applied.
    query = "SELECT coalesce((SELECT entry_index FROM versions WHERE version <= ? ORDER BY version DESC), 1)"
    ((first_index,),) = connection.execute(query, (state.min_base_version,)).fetchall()
    for entry in archive.iterate_entries(first_index, state.head_index):
        if isinstance(entry.body, Round):
            keys = _list_keys(entry.body).tolist()
            parameters = (msgspec.json.encode(keys).decode(), entry.index)
            if connection.execute(_KEY_COUNT_QUERY, parameters).fetchall() != [(len(keys),)]:
                return "decisions"
    return ""


def find_any_mismatch(archive: Archive, entries: Iterable[bytes]) -> str:
    """Check the tables that grow with the log against all of `entries`. Returns as `find_recent_mismatch`."""
    connection = archive.connection
    rounds = connection.execute("SELECT round_index, entry_index FROM rounds ORDER BY round_index")
    versions = connection.execute("SELECT version, entry_index FROM versions ORDER BY version")
    state: State | None = None
    decision_count = decision_sum = 0
    for data in entries:
        entry = decode_entry(data)
        state = apply_entry(state, entry, hash_entry(data))
        if entry.step is not None and versions.fetchone() != (entry.step.version, entry.index):
            return "versions"
        if isinstance(entry.body, Round):
            if rounds.fetchone() != (entry.body.round_index, entry.index):
                return "rounds"
            keys = _list_keys(entry.body)
            decision_count += len(keys)
            decision_sum += int((keys % _MODULUS * (entry.index % _MODULUS) % _MODULUS).sum())
    if state != archive.state:
        return "state"
    if connection.execute(_DECISION_SUM_QUERY).fetchall() != [(decision_count, decision_sum)]:
        return "decisions"
    return ""
