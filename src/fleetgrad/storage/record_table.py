"""A table of records by integer ID. Each has a checksum, which also covers its table and its ID."""

import zlib
from collections.abc import Iterable
from typing import Generic, TypeVar

import msgspec

from fleetgrad.storage.archive_database import ArchiveDatabase

Record = TypeVar("Record")

_CHECKSUM_SIZE = 4


class RecordTable(Generic[Record]):
    def __init__(self, database: ArchiveDatabase, name: str, record_type: type[Record]) -> None:
        self._database = database
        self._name = name
        self._decoder = msgspec.msgpack.Decoder(record_type)

    def _compute_checksum(self, record_id: int, data: bytes) -> bytes:
        return zlib.crc32(data, zlib.crc32(f"{self._name} {record_id}".encode())).to_bytes(_CHECKSUM_SIZE)

    def write_record(self, record_id: int, record: Record) -> None:
        data = msgspec.msgpack.encode(record)
        self._database.connection.execute(
            f"INSERT INTO {self._name} VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET data = excluded.data",
            (record_id, self._compute_checksum(record_id, data) + data),
        )

    def delete_records(self, record_ids: Iterable[int]) -> None:
        self._database.connection.executemany(f"DELETE FROM {self._name} WHERE id = ?", zip(record_ids))

    def list_ids(self, end_id: int = 2**63 - 1, max_count: int = -1) -> list[int]:
        """The result is not verified."""
        statement = f"SELECT id FROM {self._name} WHERE id < ? ORDER BY id LIMIT ?"
        return [record_id for (record_id,) in self._database.fetch_rows(statement, end_id, max_count)]

    def find_records(self, first_id: int, end_id: int = 2**63 - 1) -> list[Record]:
        """Return those that exist from `first_id` until before `end_id`."""
        statement = f"SELECT id, CAST(data AS BLOB) FROM {self._name} WHERE id >= ? AND id < ? ORDER BY id"
        records = []
        for record_id, row in self._database.fetch_rows(statement, first_id, end_id):
            data = (row or b"")[_CHECKSUM_SIZE:]
            is_intact = data and row[:_CHECKSUM_SIZE] == self._compute_checksum(record_id, data)
            if not (is_intact and first_id <= record_id < end_id):
                raise self._database.report_damage(f"table={self._name} fails its checksum at id={record_id}")
            records.append(self._decoder.decode(data))
        return records

    def read_records(self, first_id: int, end_id: int) -> list[Record]:
        """Return the records from `first_id` until before `end_id`, all of which must exist."""
        records = self.find_records(first_id, end_id)
        if len(records) != max(end_id - first_id, 0):
            raise self._database.report_damage(f"table={self._name} lacks an id from {first_id} to {end_id}")
        return records

    def read_record(self, record_id: int) -> Record:
        return self.read_records(record_id, record_id + 1)[0]
