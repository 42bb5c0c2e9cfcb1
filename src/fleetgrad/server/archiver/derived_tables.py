"""Comparing an archive's derived tables with the entries from which they follow.

SQLite has no checksums. A changed key in `decisions` would let a submission be applied twice.
"""

import msgspec
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, Entry, Revocation, Round, decode_entry, hash_entry
from fleetgrad.coordinator.state import State, apply_entry
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import encode_json
from fleetgrad.storage.decision_store import ManifestIndex
from fleetgrad.storage.policy_store import get_checkpoint_version

# Each row has a term below 2**32. Their sum is independent of the rows' order.
_MODULUS = 2_038_074_743  # a prime
_DECISION_TERM = f"(agent_index << 32 | sequence) % {_MODULUS} * (entry_index % {_MODULUS}) % {_MODULUS}"
# Each half of a bitmap is weighted by `key >> 5`, so that every key adds a term of its own.
_BITMAP_TERM = (
    f"(bitmap & 0xFFFFFFFF) * (2 * bucket % {_MODULUS}) % {_MODULUS} "
    f"+ (bitmap >> 32 & 0xFFFFFFFF) * ((2 * bucket + 1) % {_MODULUS}) % {_MODULUS}"
)
_KEY_COUNT_QUERY = (
    "SELECT count(*) FROM json_each(?) CROSS JOIN decisions "
    "ON agent_index = value >> 32 AND sequence = value & 0xFFFFFFFF AND entry_index = ?"
)


class _ExpectedAgents:
    """The table that the entries imply. A hash stands for each row: a million decoded ones take 1 GB."""

    def __init__(self) -> None:
        self._names: dict[int, str] = {}
        """By agent ID, in the order of the agent indexes."""
        self._hashes: dict[int, int] = {}
        self._revoked_indexes: set[int] = set()

    def add_entry(self, entry: Entry) -> None:
        if isinstance(entry.body, Enrolment):
            for device in entry.body.devices:
                agent_id = compute_agent_id(device.name)
                if self._names.setdefault(agent_id, device.name) == device.name:
                    self._hashes[agent_id] = hash((device.public_key, encode_json(device.labels)))
        elif isinstance(entry.body, Revocation):
            self._revoked_indexes.update(i for i in entry.body.agent_indexes if 0 < i <= len(self._names))

    def matches_table(self, archive: Archive) -> bool:
        rows = archive.connection.execute(
            "SELECT agent_index, agent_id, name, is_revoked, public_key, labels_json "
            "FROM agents ORDER BY agent_index"
        )
        for index, (agent_id, name) in enumerate(self._names.items(), 1):
            row = rows.fetchone()
            if row is None or row[:4] != (index, agent_id, name, index in self._revoked_indexes):
                return False
            if hash(row[4:]) != self._hashes[agent_id]:
                return False
        return rows.fetchone() is None


def find_recent_mismatch(archive: Archive) -> str:
    """Check what the next commits depend on, in time independent of the devices and the old decisions.

    Returns:
        The name of a table that contradicts the entries, or an empty string.
    """
    connection, state = archive.connection, archive.state
    archive.get_coefficients(state.version)
    archive.agents.count_agents()  # each row is verified when it is read
    # A submission decided before the minimum base version is stale, so it can never be applied.
    first_index = archive.entries.find_latest_version_entry(state.min_base_version).index
    for entry in archive.iterate_entries(first_index, state.head_index):
        if isinstance(entry.body, Round):
            keys = ManifestIndex(entry).keys.tolist()
            parameters = (msgspec.json.encode(keys).decode(), entry.index)
            if connection.execute(_KEY_COUNT_QUERY, parameters).fetchall() != [(len(keys),)]:
                return "decisions"
    return ""


def _checkpoint_matches(archive: Archive, parent: State, state: State) -> bool:
    """Check the checkpoint that the step from `parent` to `state` reaches or passes, if any."""
    version = get_checkpoint_version(state.version)
    expected_digest = (state if version == state.version else parent).policy_digest
    return version <= parent.version or archive.policies.read_checkpoint(version).digest == expected_digest


def _state_matches(stored_state: State, state: State) -> bool:
    """Release 0.6.0 stores no `exclusion_labels`, and could commit a NaN, whose encodings alone are equal."""
    expected_states = [state]
    if state.rollout:
        shares = tuple(replace(share, exclusion_labels=None) for share in state.rollout.label_shares)
        expected_states.append(replace(state, rollout=replace(state.rollout, label_shares=shares)))
    encode = msgspec.msgpack.encode
    return any(stored_state == s or encode(stored_state) == encode(s) for s in expected_states)


def _sum_terms(archive: Archive, table: str, term: str) -> tuple[int, int]:
    """Return the row count and the sum of `term`.

    SQLite's `sum` fails at 2**63. A term's 16-bit halves need 2**47 rows for that, more than a file can hold.
    """
    ((row_count, high_sum, low_sum),) = archive.connection.execute(
        f"SELECT count(*), sum(({term}) >> 16), sum(({term}) & 0xFFFF) FROM {table}"
    ).fetchall()
    return row_count, ((high_sum or 0) << 16) + (low_sum or 0)


def find_any_mismatch(archive: Archive) -> str:
    """Check the derived tables against all entries. Returns as `find_recent_mismatch`."""
    connection, agents = archive.connection, _ExpectedAgents()
    archive.agents.verify_agents()
    rounds = connection.execute("SELECT round_index, entry_index FROM rounds ORDER BY round_index")
    versions = connection.execute("SELECT version, entry_index FROM versions ORDER BY version")
    state: State | None = None
    decision_count = decision_sum = bitmap_sum = 0
    for data in archive.entries.iterate_encoded_entries(1, archive.head_index):
        entry = decode_entry(data)
        parent, state = state, apply_entry(state, entry, hash_entry(data))
        agents.add_entry(entry)
        if entry.step is not None and versions.fetchone() != (entry.step.version, entry.index):
            return "versions"
        if parent is not None and not _checkpoint_matches(archive, parent, state):
            return "checkpoints"
        if isinstance(entry.body, Round):
            if rounds.fetchone() != (entry.body.round_index, entry.index):
                return "rounds"
            keys = ManifestIndex(entry).keys
            decision_count += len(keys)
            decision_sum += int((keys % _MODULUS * (entry.index % _MODULUS) % _MODULUS).sum())
            bitmap_sum += int((((keys >> 5) % _MODULUS << (keys & 31)) % _MODULUS).sum())
    _, stored_bitmap_sum = _sum_terms(archive, "decision_bitmaps", _BITMAP_TERM)
    checks = {
        "state": state is not None and _state_matches(archive.state, state),
        "agents": agents.matches_table(archive),
        "versions": versions.fetchone() is None,
        "rounds": rounds.fetchone() is None,
        "decisions": _sum_terms(archive, "decisions", _DECISION_TERM) == (decision_count, decision_sum),
        "decision_bitmaps": stored_bitmap_sum % _MODULUS == bitmap_sum % _MODULUS,
    }
    return next((table for table, is_intact in checks.items() if not is_intact), "")
