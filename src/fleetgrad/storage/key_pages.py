"""Sorted submission keys, in memory and in compressed pages. A key is `agent_index << 32 | sequence`."""

import zlib
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

Keys = npt.NDArray[np.int64]

SEQUENCE_MASK = 0xFFFFFFFF
MAX_JOINED_GAP = 4096
"""Two ranges of an agent's sequence numbers are joined if at most this many numbers separate them."""
MAX_RANGE_COUNT = 64
"""For each agent. Beyond it, the ranges with the smallest gaps are joined."""
_COLUMN_COUNT = 3


class KeyTable(NamedTuple):
    """Ascending keys, each with a value below 2**32."""

    keys: Keys
    values: npt.NDArray[np.uint32]

    def select_keys(self, first_key: int, end_key: int) -> "KeyTable":
        rows = slice(self.keys.searchsorted(first_key), self.keys.searchsorted(end_key))
        return KeyTable(self.keys[rows], self.values[rows])

    def select_agents(self, first_index: int, end_index: int) -> "KeyTable":
        return self.select_keys(first_index << 32, end_index << 32)

    def find_value(self, key: int) -> int | None:
        row_index = self.keys.searchsorted(key)
        is_found = row_index < len(self.keys) and self.keys[row_index] == key
        return int(self.values[row_index]) if is_found else None


EMPTY_TABLE = KeyTable(np.empty(0, np.int64), np.empty(0, np.uint32))


def merge_tables(tables: list[KeyTable]) -> KeyTable:
    keys, values = map(np.concatenate, zip(EMPTY_TABLE, *tables, strict=True))
    order = keys.argsort(kind="stable")  # merges the sorted runs
    return KeyTable(keys[order], values[order])


def encode_page(table: KeyTable) -> bytes:
    """Delta-code the agent indexes and compress the byte planes: 2 to 5 bytes for each key."""
    columns = np.empty((_COLUMN_COUNT, len(table.keys)), "<u4")
    columns[0], columns[1], columns[2] = table.keys >> 32, table.keys & SEQUENCE_MASK, table.values
    columns[0, 1:] = np.diff(columns[0])
    planes = columns.view(np.uint8).reshape(_COLUMN_COUNT, -1, 4).transpose(0, 2, 1)
    compressor = zlib.compressobj(zlib.Z_BEST_SPEED, strategy=zlib.Z_RLE)
    return compressor.compress(planes.tobytes()) + compressor.flush()


def decode_page(data: bytes) -> KeyTable:
    planes = np.frombuffer(zlib.decompress(data), np.uint8).reshape(_COLUMN_COUNT, 4, -1)
    deltas, sequences, values = np.stack(list(planes.transpose(1, 0, 2)), axis=2).view("<u4")[:, :, 0]
    return KeyTable(deltas.cumsum(dtype=np.int64) << 32 | sequences, values)


def are_in_ranges(ranges: KeyTable, keys: Keys) -> npt.NDArray[np.bool_]:
    last_keys = np.append(-1, ranges.keys + ranges.values)
    return np.asarray(keys <= last_keys[ranges.keys.searchsorted(keys, "right")])


def add_to_ranges(ranges: KeyTable, keys: Keys) -> KeyTable:
    """Return disjoint ranges that cover `ranges` and `keys`. A range from `key` ends at `key + value`."""
    first_keys, lengths = merge_tables([ranges, KeyTable(keys, np.zeros(len(keys), np.uint32))])
    if not len(first_keys):
        return ranges
    last_keys, agent_indexes = np.maximum.accumulate(first_keys + lengths), first_keys >> 32
    gaps, is_same_agent = first_keys[1:] - last_keys[:-1] - 1, agent_indexes[1:] == agent_indexes[:-1]
    splits = np.flatnonzero(is_same_agent & (gaps > MAX_JOINED_GAP))
    splits = splits[np.lexsort((-gaps[splits], agent_indexes[splits]))]
    ranks = np.arange(len(splits)) - agent_indexes[splits].searchsorted(agent_indexes[splits])
    is_split = ~is_same_agent
    is_split[splits[ranks < MAX_RANGE_COUNT - 1]] = True
    first_keys, last_keys = first_keys[np.append(True, is_split)], last_keys[np.append(is_split, True)]
    return KeyTable(first_keys, (last_keys - first_keys).astype(np.uint32))
