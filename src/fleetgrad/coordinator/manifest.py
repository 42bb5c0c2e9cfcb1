"""The record of the submissions that one round decided."""

import zlib
from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from fleetgrad.coordinator.pending import Candidate
from fleetgrad.protocol.messages import SUBMISSION_DIGEST_SIZE, OutcomeCode


class ManifestRecord(NamedTuple):
    agent_index: int
    sequence: int
    base_version: int
    digest: bytes
    code: int
    """A terminal `OutcomeCode`."""


_Table = np.ndarray[tuple[int, ...], np.dtype[np.void]]
_RECORD = np.dtype(
    [
        ("agent_index", "<u4"),
        ("sequence", "<u4"),
        ("base_version", "<u8"),
        ("digest", f"V{SUBMISSION_DIGEST_SIZE}"),
        ("code", "u1"),
    ]
)


def encode_manifest(records: Iterable[tuple[int, int, int, bytes, int]]) -> bytes:
    """Each record has the fields of `ManifestRecord`."""
    return _encode_table(np.fromiter(records, _RECORD))


def encode_decisions(candidates: Sequence[Candidate], codes: Sequence[int]) -> bytes:
    """Return the manifest that gives each of `candidates` its code."""
    table = np.empty(len(candidates), _RECORD)
    for name in ("agent_index", "sequence", "base_version", "digest"):
        table[name] = np.fromiter(map(attrgetter(name), candidates), _RECORD[name], len(table))
    table["code"] = codes
    return _encode_table(table)


def _encode_table(table: _Table) -> bytes:
    """Sort by key, delta-code the agent indexes and compress byte planes: about 13 bytes per record."""
    table = table.take(np.lexsort((table["sequence"], table["agent_index"])))
    table["agent_index"][1:] = np.diff(table["agent_index"])
    return zlib.compress(table.view(np.uint8).reshape(-1, _RECORD.itemsize).T.tobytes(), zlib.Z_BEST_SPEED)


def decode_manifest_table(data: bytes) -> _Table:
    """Return a structured array with the fields of `ManifestRecord`."""
    planes = np.frombuffer(zlib.decompress(data), np.uint8).reshape(_RECORD.itemsize, -1)
    table = planes.T.copy().reshape(-1).view(_RECORD)
    table["agent_index"] = np.cumsum(table["agent_index"])
    return table


def decode_manifest(data: bytes) -> list[ManifestRecord]:
    return list(map(ManifestRecord._make, decode_manifest_table(data).tolist()))


class Decision(NamedTuple):
    """The committed fate of one (agent, sequence) key."""

    digest: bytes
    code: OutcomeCode
    version: int
    """The version that absorbed the submission, or 0 if it was refused."""


EXPIRED_DECISION = Decision(b"", OutcomeCode.STALE, 0)
"""For a key that no round may decide any more, and whose decision, if it had one, is no longer retained."""
