"""Time the device table with 10,000,000 synthetic rows and three labels."""

import tempfile
import time
from pathlib import Path

import numpy as np

from fleetgrad.coordinator.entries import Entry, Rollout
from fleetgrad.server.devices.records import RECORD
from fleetgrad.server.devices.summary import summarize_rollout
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY

ROW_COUNT, PAGE_ROW_COUNT = 10_000_000, 50_000


def measure_table(directory: Path) -> None:
    table, archive, rng = (
        DeviceTable(directory, "", "a", {"a": 1}),
        Archive(IN_MEMORY),
        np.random.default_rng(0),
    )
    columns, log = table.permissions.columns, table.permissions.log
    columns.reserve_rows(ROW_COUNT + 1)
    log.device_count, log.label_column_count, log.rollout = ROW_COUNT, 3, Rollout(b"", 0.0)
    for index in range(3):
        columns.add_column(f"label_{index}", "<u8")
        columns[f"label_{index}"][:] = rng.integers(2**64, size=columns.row_count, dtype=np.uint64)
    start_time, records = time.process_time(), np.ones(PAGE_ROW_COUNT, RECORD)
    records["release"], records["grant_index"] = 0x800, 2
    for first_row in range(1, ROW_COUNT, PAGE_ROW_COUNT):
        records["agent_index"] = np.arange(first_row, first_row + PAGE_ROW_COUNT)
        table.records.merge_records(records)
    print(f"merge every row: {time.process_time() - start_time:.2f} CPU s")
    for log.change_index, fraction in ((2, 1.0), (3, 0.0)):
        start_time = time.process_time()
        table.permissions.apply_entry(archive, Entry(log.change_index, b"", b"", 0, Rollout(b"", fraction)))
        print(f"apply fraction={fraction}: {time.process_time() - start_time:.2f} CPU s")
    for _ in range(3):
        start_time = time.process_time()
        with table.open_view(1.0) as view:
            count = summarize_rollout(archive, view).unstopped_count
        print(f"unstopped_count={count}: {time.process_time() - start_time:.2f} CPU s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        measure_table(Path(name))
