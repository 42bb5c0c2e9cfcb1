"""The enrolled devices of an archive. Every read is verified against `agent_checksums` and `revocations`.

A read returns its rows as one JSON text, and Python computes the checksums afterwards. Each row or callback
of SQLite would wait for the GIL, which takes milliseconds beside a busy thread.
"""

import operator
import sqlite3
import zlib
from collections.abc import Collection, Sequence
from itertools import chain
from typing import Literal

import msgspec
import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.committed import AgentRecord
from fleetgrad.coordinator.entries import Device
from fleetgrad.protocol.envelope import hash_device_names
from fleetgrad.storage.archive_database import ArchiveDatabase, encode_json
from fleetgrad.storage.archive_schema import AGENT_CHECKSUM, AGENT_CHECKSUM_TEXT, compute_agent_checksum
from fleetgrad.storage.label_search import join_conditions, match_agent, match_exact_label, match_json_member

_LABEL_ENCODER = msgspec.json.Encoder(order="sorted")
_ROWS_PER_STATEMENT = 200
_VERIFIED_ROWS_PER_STATEMENT = 10_000
_AGREES_WITH_COPY = (
    "copy.agent_id IS agents.agent_id AND copy.agent_index IS agents.agent_index "
    "AND is_revoked IS (agents.agent_index IN revocations)"
)
_LAST_INDEXES_STATEMENT = (
    "SELECT (SELECT max(agent_index) FROM agents), (SELECT max(agent_index) FROM agent_checksums)"
)
_ROW_DECODER = msgspec.json.Decoder(list[tuple[int, int, int, str, str, str, int, int, Literal[1]]])


def _count_valid_rows(texts: list[str | None], checksums: list[int]) -> int:
    return sum(map(operator.eq, map(zlib.crc32, map(str.encode, map(str, texts))), checksums))


class AgentStore:
    def __init__(self, database: ArchiveDatabase) -> None:
        self._database = database

    def add_devices(self, devices: Sequence[Device]) -> None:
        agent_ids = hash_device_names([device.name for device in devices]).tolist()
        if len(set(agent_ids)) < len(agent_ids) or not self._insert_new_devices(agent_ids, devices):
            self._upsert_devices(agent_ids, devices)

    def _insert_new_devices(self, agent_ids: list[int], devices: Sequence[Device]) -> bool:
        """Return False, with no change, if either table has one of `agent_ids`. No row is read back."""
        execute = self._database.connection.execute
        [(last_index, copied_index)] = self._database.fetch_rows(_LAST_INDEXES_STATEMENT)
        if last_index != copied_index:
            return False
        execute("SAVEPOINT enrolment")
        try:
            self.insert_devices(last_index or 0, agent_ids, devices)
        except sqlite3.IntegrityError:
            execute("ROLLBACK TO enrolment")
            execute("RELEASE enrolment")
            return False
        execute("RELEASE enrolment")
        return True

    def insert_devices(self, last_index: int, agent_ids: list[int], devices: Sequence[Device]) -> None:
        """Add new devices with distinct `agent_ids`, at the agent indexes after `last_index`."""
        indexes = range(last_index + 1, last_index + 1 + len(devices))
        names, public_keys = [d.name for d in devices], [d.public_key for d in devices]
        labels = _LABEL_ENCODER.encode_lines([d.labels for d in devices]).decode().split("\n")[:-1]
        quoted_names = names
        if "\0" in "".join(names):  # SQLite's `quote` ends there
            quoted_names = [name.partition("\0")[0] for name in names]
        checksums = list(map(compute_agent_checksum, indexes, agent_ids, quoted_names, public_keys, labels))
        table = "agents (agent_index, agent_id, name, public_key, labels_json)"
        self._insert_rows(table, indexes, agent_ids, names, public_keys, labels)
        self._insert_rows("agent_checksums", indexes, agent_ids, checksums)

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
        [(text,)] = self._database.fetch_rows(
            "SELECT json_group_array(json_array(value, agents.agent_index, agents.agent_id, name, "
            f"hex(public_key), labels_json, is_revoked, checksum, {_AGREES_WITH_COPY})) FROM json_each(?) "
            f"LEFT JOIN agents ON agents.{column} = value "
            f"LEFT JOIN agent_checksums AS copy ON copy.{column} = value "
            "WHERE coalesce(agents.agent_index, copy.agent_index) IS NOT NULL",
            encode_json(values),
        )
        try:
            rows = _ROW_DECODER.decode(text)
        except msgspec.DecodeError as error:
            raise self._database.report_damage(f"table=agents fails its checksum: {error}") from error
        records = {}
        for value, index, agent_id, name, key_text, labels_json, is_revoked, checksum, _ in rows:
            public_key, quoted_name = bytes.fromhex(key_text), name.partition("\0")[0]
            if checksum != compute_agent_checksum(index, agent_id, quoted_name, public_key, labels_json):
                raise self._database.report_damage(f"table=agents fails its checksum at {column}={value}")
            records[value] = AgentRecord(index, name, public_key, labels_json, bool(is_revoked))
        return records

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

    def read_agent_ids(self, first_index: int, names: list[str]) -> IntArray | None:
        """Return the IDs of the devices from `first_index` on, or None unless they have exactly `names`."""
        condition = "WHERE agent_index >= ?1 AND agent_index < ?1 + ?2"
        [(names_text, text, copied_text)] = self._database.fetch_rows(
            "SELECT json_group_array(name), json_group_array(agent_id), "
            f"(SELECT json_group_array(agent_id) FROM agent_checksums {condition}) FROM agents {condition}",
            first_index,
            len(names),
        )
        if text != copied_text or names_text != encode_json(names):
            return None
        return np.array(msgspec.json.decode(text), np.int64)

    def find_revoked(self, agent_indexes: Collection[int]) -> set[int]:
        [(text,)] = self._database.fetch_rows(
            "SELECT json_group_array(json_array(value, is_listed, is_marked)) FROM "
            "(SELECT value, value IN revocations AS is_listed, EXISTS (SELECT 1 FROM agents "
            "INDEXED BY revoked_agents WHERE is_revoked AND agent_index = value) AS is_marked "
            "FROM json_each(?) WHERE is_listed OR is_marked)",
            encode_json(list(agent_indexes)),
        )
        for index, is_listed, is_marked in (rows := msgspec.json.decode(text)):
            if is_listed != is_marked:
                raise self._database.report_damage(f"table=revocations contradicts agent_index={index}")
        return {index for index, _, _ in rows}

    def read_labels(self, agent_indexes: Sequence[int]) -> list[tuple[int, str, int]]:
        """Return (agent_index, labels_json, is_revoked) of enrolled devices, faster than `find_agents`."""
        [columns] = self._database.fetch_rows(
            f"SELECT json_group_array({AGENT_CHECKSUM_TEXT}), json_group_array(checksum), "
            "json_group_array(value), json_group_array(labels_json), json_group_array(is_revoked) "
            "FROM json_each(?) CROSS JOIN agents ON agents.agent_index = value "
            f"CROSS JOIN agent_checksums AS copy ON copy.agent_index = value WHERE {_AGREES_WITH_COPY}",
            encode_json(agent_indexes),
        )
        texts, checksums, *fields = map(msgspec.json.decode, columns)
        if _count_valid_rows(texts, checksums) < len(agent_indexes):
            raise self._database.report_damage(
                f"table=agents fails its checksum at or after agent_index={min(agent_indexes)}"
            )
        return list(zip(*fields, strict=True))

    def find_last_index(self) -> int:
        """Unlike `count_agents`, it takes constant time."""
        [(last_index, copied_index)] = self._database.fetch_rows(_LAST_INDEXES_STATEMENT)
        if last_index != copied_index:
            raise self._database.report_damage(f"table=agents ends at {last_index}, expected {copied_index}")
        return int(last_index or 0)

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
        for start_index in range(after_index, last_index, _VERIFIED_ROWS_PER_STATEMENT):
            end_index = min(start_index + _VERIFIED_ROWS_PER_STATEMENT, last_index)
            [columns] = self._database.fetch_rows(
                f"SELECT json_group_array({AGENT_CHECKSUM_TEXT}), json_group_array(checksum) "
                "FROM agents CROSS JOIN agent_checksums AS copy USING (agent_index) "
                f"WHERE agent_index > ? AND agent_index <= ? AND {_AGREES_WITH_COPY}",
                start_index,
                end_index,
            )
            if _count_valid_rows(*map(msgspec.json.decode, columns)) < end_index - start_index:
                raise self._database.report_damage(
                    f"table=agents fails its checksum between agent_index={start_index} and {end_index}"
                )

    def scan_agents(
        self, labels: dict[str, str], revoked_only: bool, after_index: int, last_index: int, max_count: int
    ) -> list[int]:
        """Return the first indexes in (`after_index`, `last_index`] that may have a spelling of `labels`.

        This and the other scans verify no row.
        """
        has_labels = join_conditions("AND", list(map(match_agent, labels.items())))
        [(text,)] = self._database.fetch_rows(
            "SELECT json_group_array(agent_index) FROM (SELECT agent_index FROM agents "
            f"WHERE agent_index > ? AND agent_index <= ?{' AND agent_index IN revocations' * revoked_only} "
            f"AND {has_labels.text} ORDER BY agent_index LIMIT ?)",
            after_index,
            last_index,
            *has_labels.parameters,
            max_count,
        )
        return sorted(msgspec.json.decode(text))

    def scan_labels(self, labels: dict[str, str], after_index: int, last_index: int) -> list[dict[str, str]]:
        """Return the distinct possible spellings of `labels` in (`after_index`, `last_index`]."""
        has_labels = join_conditions("AND", list(map(match_agent, labels.items())))
        is_similar = join_conditions("OR", list(map(match_json_member, labels.items())))
        is_exact = join_conditions("AND", list(map(match_exact_label, labels.items())))
        rows = self._database.fetch_rows(
            f"SELECT DISTINCT CASE WHEN {is_exact.text} THEN NULL ELSE (SELECT json_group_object(key, value) "
            f"FROM json_each(labels_json) WHERE {is_similar.text}) END FROM agents "
            f"WHERE agent_index > ? AND agent_index <= ? AND {has_labels.text}",
            *is_exact.parameters,
            *is_similar.parameters,
            after_index,
            last_index,
            *has_labels.parameters,
        )
        return [msgspec.json.decode(text) if text else labels for (text,) in rows]

    def scan_key_holders(self, agent_indexes: Sequence[int]) -> list[int]:
        """Return the devices that have the public key of one of `agent_indexes`."""
        [(text,)] = self._database.fetch_rows(
            "SELECT json_group_array(agent_index) FROM agents WHERE public_key IN "
            "(SELECT public_key FROM json_each(?) CROSS JOIN agents ON agent_index = value)",
            encode_json(agent_indexes),
        )
        return sorted(msgspec.json.decode(text))
