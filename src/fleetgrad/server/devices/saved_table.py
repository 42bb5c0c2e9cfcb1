"""Reading the device table of release 0.8.0, whose columns have no checksums.

Only its records are read. The other columns follow from the log.
"""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.server.devices.columns import Column, iterate_chunks
from fleetgrad.server.devices.contact_ring import RunCursor
from fleetgrad.server.devices.coverage import Coverage
from fleetgrad.server.devices.permissions import LogSummary
from fleetgrad.server.devices.records import RECORD

_RECORD_NAMES = (RECORD.names or ())[1:]


class SavedCheckpoint(msgspec.Struct):
    creation_time: float
    log: LogSummary | None = None
    coverage: Coverage = {}
    ring_cursors: dict[int, dict[int, RunCursor]] = {}
    file_sizes: dict[str, int] = {}


def has_saved_table(directory: Path) -> bool:
    return any((directory / name).exists() for name in ("checkpoint", "records", "permissions"))


def read_saved_checkpoint(directory: Path) -> SavedCheckpoint | None:
    """Return None unless the records have every grant that its coverage claims."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        checkpoint = msgspec.msgpack.decode((directory / "checkpoint").read_bytes(), type=SavedCheckpoint)
        sizes, device_count = checkpoint.file_sizes, checkpoint.log.device_count if checkpoint.log else 0
        agent_ids = np.fromfile(directory / "permissions" / "agent_id", "<u8")
        if (
            all(f"records/{name}" in sizes for name in _RECORD_NAMES)
            and all((directory / name).stat().st_size >= size for name, size in sizes.items())
            and agent_ids[1 : device_count + 1].all()  # that release replaced deleted columns with zeros
        ):
            return checkpoint
    return None


def iterate_saved_records(directory: Path) -> Iterator[Column]:
    """Yield the rows that every column has, in chunks."""
    paths = {name: directory / "records" / name for name in _RECORD_NAMES}
    row_count = min(p.stat().st_size // RECORD[n].itemsize if p.exists() else 0 for n, p in paths.items())
    for rows in iterate_chunks(1, row_count):
        records = np.empty(rows.stop - rows.start, RECORD)
        records["agent_index"] = np.arange(rows.start, rows.stop)
        for name, path in paths.items():
            dtype = RECORD[name]
            records[name] = np.fromfile(path, dtype, len(records), offset=rows.start * dtype.itemsize)
        yield records


def delete_saved_table(directory: Path) -> None:
    (directory / "checkpoint").unlink(missing_ok=True)
    for name in ("records", "permissions"):
        shutil.rmtree(directory / name, ignore_errors=True)
