"""The enrolled devices of an archive. Every read is verified against `agent_checksums` and `revocations`."""

import sqlite3
from collections.abc import Collection, Sequence
from itertools import chain
from typing import Literal

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.committed import AgentRecord
from fleetgrad.coordinator.entries import Device
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.storage.archive_database import ArchiveDatabase, encode_json
from fleetgrad.storage.archive_schema import AGENT_CHECKSUM, compute_agent_checksum

_LABEL_ENCODER = msgspec.json.Encoder(order="sorted")
_ROWS_PER_STATEMENT = 200
_COLUMNS = "agents.agent_index, name, public_key, labels_json, is_revoked"
_IS_INTACT = (
    f"CASE WHEN name IS NOT NULL THEN checksum IS {AGENT_CHECKSUM} AND copy.agent_id IS agents.agent_id "
    "AND copy.agent_index IS agents.agent_index AND is_revoked IS (agents.agent_index IN revocations) END"
)
# The substring test is much faster than parsing, but also matches the end of a key that contains a quote.
_HAS_LABEL = (
    " AND CASE WHEN instr(labels_json, ?) "
    "THEN EXISTS (SELECT 1 FROM json_each(labels_json) WHERE key = ? AND value = ?) END"
)


def _create_record(index: int, name: str, public_key: bytes, labels_json: str, revoked: int) -> AgentRecord:
    return AgentRecord(index, name, public_key, labels_json, bool(revoked))


class AgentStore:
    def __init__(self, database: ArchiveDatabase) -> None:
        self._database = database

    def add_devices(self, devices: Sequence[Device]) -> None:
        agent_ids = [compute_agent_id(device.name) for device in devices]
        if len(set(agent_ids)) < len(agent_ids) or not self._insert_new_devices(agent_ids, devices):
            self._upsert_devices(agent_ids, devices)

    def _insert_new_devices(self, agent_ids: list[int], devices: Sequence[Device]) -> bool:
        """Return False, with no change, if either table has one of `agent_ids`. No row is read back."""
        execute = self._database.connection.execute
        [(last_index, copied_index)] = self._database.fetch_rows(
            "SELECT (SELECT max(agent_index) FROM agents), (SELECT max(agent_index) FROM agent_checksums)"
        )
        if last_index != copied_index:
            return False
        indexes = range((last_index or 0) + 1, (last_index or 0) + 1 + len(devices))
        names, public_keys = [d.name for d in devices], [d.public_key for d in devices]
        labels = _LABEL_ENCODER.encode_lines([d.labels for d in devices]).decode().split("\n")[:-1]
        checksums = list(map(compute_agent_checksum, indexes, agent_ids, names, public_keys, labels))
        if "\0" in "".join(names):  # SQLite's `quote` ends there
            return False
        execute("SAVEPOINT enrolment")
        try:
            self._insert_rows(
                "agents (agent_id, name, public_key, labels_json)", agent_ids, names, public_keys, labels
            )
            self._insert_rows("agent_checksums", indexes, agent_ids, checksums)
        except sqlite3.IntegrityError:
            execute("ROLLBACK TO enrolment")
            execute("RELEASE enrolment")
            return False
        execute("RELEASE enrolment")
        return True

    def _insert_rows(self, table: str, *columns: Sequence[object]) -> None:
        """One statement for many rows halves the cost of a row, and releases the GIL less often."""
        values = list(chain.from_iterable(zip(*columns, strict=True)))
        row_text, size = f"({','.join('?' * len(columns))})", _ROWS_PER_STATEMENT * len(columns)
        end = len(values) - len(values) % size
        execute_many = self._database.connection.executemany
        execute_many(
            f"INSERT OR FAIL INTO {table} VALUES {','.join([row_text] * _ROWS_PER_STATEMENT)}",
            (values[start : start + size] for start in range(0, end, size)),
        )
        execute_many(
            f"INSERT OR FAIL INTO {table} VALUES {row_text}",
            (values[start : start + len(columns)] for start in range(end, len(values), len(columns))),
        )

    def _upsert_devices(self, agent_ids: list[int], devices: Sequence[Device]) -> None:
        connection = self._database.connection
        self.find_agents("agent_id", agent_ids)  # a new checksum must not cover a damaged row
        connection.executemany(
            "INSERT INTO agents (agent_id, name, public_key, labels_json) VALUES (?, ?, ?, ?) "
            "ON CONFLICT (agent_id) DO UPDATE SET public_key = excluded.public_key, "
            "labels_json = excluded.labels_json WHERE name = excluded.name",
            [
                (i, d.name, d.public_key, encode_json(d.labels))
                for i, d in zip(agent_ids, devices, strict=True)
            ],
        )
        connection.execute(
            f"INSERT INTO agent_checksums SELECT agent_index, agent_id, {AGENT_CHECKSUM} "
            "FROM json_each(?) CROSS JOIN agents WHERE agent_id = value "
            "ON CONFLICT (agent_id) DO UPDATE SET checksum = excluded.checksum",
            (encode_json(agent_ids),),
        )

    def revoke_agents(self, agent_indexes: Sequence[int]) -> None:
        condition = "WHERE agent_index IN (SELECT value FROM json_each(?))"
        for statement in (
            f"UPDATE agents SET is_revoked = 1 {condition}",
            f"INSERT OR IGNORE INTO revocations SELECT agent_index FROM agent_checksums {condition}",
        ):
            self._database.connection.execute(statement, (encode_json(agent_indexes),))

    def find_agents(
        self, column: Literal["agent_id", "agent_index"], values: Sequence[int]
    ) -> dict[int, AgentRecord]:
        """Return the enrolled devices whose `column` is one of `values`, by that value."""
        rows = self._database.fetch_rows(
            f"SELECT value, {_IS_INTACT}, {_COLUMNS} FROM json_each(?) "
            f"LEFT JOIN agents ON agents.{column} = value "
            f"LEFT JOIN agent_checksums AS copy ON copy.{column} = value "
            "WHERE coalesce(agents.agent_index, copy.agent_index) IS NOT NULL",
            encode_json(values),
        )
        for value, is_intact, *_ in rows:
            if not is_intact:
                raise self._database.report_damage(f"table=agents fails its checksum at {column}={value}")
        return {row[0]: _create_record(*row[2:]) for row in rows}

    def find_agent_indexes(self, agent_ids: IntArray) -> IntArray:
        """Return 0 for a device that is not enrolled. It compares the two indexes, and reads no row."""
        order = agent_ids.argsort()
        select_indexes = (
            "(SELECT json_group_array(coalesce(agent_index, 0)) "
            "FROM json_each(?1) LEFT JOIN {} ON agent_id = value)"
        ).format
        [(text, copied_text)] = self._database.fetch_rows(
            f"SELECT {select_indexes('agents')}, {select_indexes('agent_checksums')}",
            encode_json(agent_ids[order].tolist()),
        )
        if text != copied_text:
            raise self._database.report_damage("table=agents contradicts the index of agent_checksums")
        agent_indexes = np.empty_like(agent_ids)
        agent_indexes[order] = msgspec.json.decode(text)
        return agent_indexes

    def find_revoked(self, agent_indexes: Collection[int]) -> set[int]:
        rows = self._database.fetch_rows(
            "SELECT value, value IN revocations AS is_listed, EXISTS (SELECT 1 FROM agents "
            "INDEXED BY revoked_agents WHERE is_revoked AND agent_index = value) AS is_marked "
            "FROM json_each(?) WHERE is_listed OR is_marked",
            encode_json(list(agent_indexes)),
        )
        for index, is_listed, is_marked in rows:
            if is_listed != is_marked:
                raise self._database.report_damage(f"table=revocations contradicts agent_index={index}")
        return {index for index, _, _ in rows}

    def count_agents(self) -> tuple[int, int]:
        """Return (enrolled_count, revoked_count). Agent indexes are dense from 1."""
        [counts] = self._database.fetch_rows(
            "SELECT (SELECT coalesce(max(agent_index), 0) FROM agents), "
            "(SELECT count(*) FROM agents INDEXED BY revoked_agents WHERE is_revoked), "
            "(SELECT coalesce(max(agent_index), 0) FROM agent_checksums), (SELECT count(*) FROM revocations)"
        )
        if counts[:2] != counts[2:]:
            raise self._database.report_damage(f"table=agents has counts={counts[:2]}, expected {counts[2:]}")
        return counts[0], counts[1]

    def verify_agents(self, after_index: int = 0, last_index: int | None = None) -> None:
        """Verify the rows in (`after_index`, `last_index`], by default up to the last one."""
        last_index = self.count_agents()[0] if last_index is None else last_index
        [(intact_count,)] = self._database.fetch_rows(
            "SELECT count(*) FROM agents CROSS JOIN agent_checksums AS copy USING (agent_index) "
            f"WHERE agent_index > ? AND agent_index <= ? AND {_IS_INTACT}",
            after_index,
            last_index,
        )
        if intact_count < last_index - after_index:
            raise self._database.report_damage(
                f"table=agents fails its checksum between agent_index={after_index} and {last_index}"
            )

    def list_agents(
        self,
        labels: dict[str, str],
        revoked_only: bool,
        after_index: int,
        max_count: int,
        agent_indexes: Collection[int] | None = None,
    ) -> list[AgentRecord]:
        """Return the first matches after `after_index`. Every row that could match is verified."""
        conditions = " AND agent_index IN revocations" * revoked_only + _HAS_LABEL * len(labels)
        index_lists = [] if agent_indexes is None else [encode_json(list(agent_indexes))]
        conditions += " AND agent_index IN (SELECT value FROM json_each(?))" * len(index_lists)
        rows = self._database.fetch_rows(
            f"SELECT {_COLUMNS} FROM agents WHERE agent_index > ?{conditions} ORDER BY agent_index LIMIT ?",
            after_index,
            *[
                text
                for key, value in labels.items()
                for text in (encode_json({key: value})[1:-1], key, value)
            ],
            *index_lists,
            max_count,
        )
        last_index = rows[-1][0] if len(rows) == max_count else None
        if agent_indexes is None:
            self.verify_agents(after_index, last_index)
        else:
            self.find_agents(
                "agent_index", [i for i in agent_indexes if after_index < i <= (last_index or i)]
            )
        return [_create_record(*row) for row in rows]
