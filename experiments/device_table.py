"""Time the device table of a large fleet without a cluster (journal/decisions/table-rebuild.md).

    python -m experiments.device_table DIRECTORY DEVICE_COUNT [KIND]

The first run writes DIRECTORY/cluster, which can also be started. Its devices have three labels of few
values. KIND `serial` adds a label that differs for each device, and `relabelled` enrols all devices twice.
"""

import hashlib
import json
import os
import shutil
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import Device, Enrolment, Entry, LabelShare, Rollout
from fleetgrad.coordinator.state import create_entry
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.server.devices.records import RECORD
from fleetgrad.server.devices.summary import summarize_rollout
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.archive import Archive, open_replica_archive

ENTRY_DEVICE_COUNT, PAGE_ROW_COUNT = 8000, 50_000


def enrol_devices(path: Path, device_count: int, kind: str) -> None:
    archive = Archive(path)
    archive.connection.executescript("PRAGMA synchronous = OFF; PRAGMA cache_size = -1048576")
    for suffix in ("", "x") if kind == "relabelled" else ("",):
        with archive.write_transaction():
            for first_index in range(0, device_count, ENTRY_DEVICE_COUNT):
                devices = [
                    Device(
                        f"device-{i}",
                        os.urandom(32),
                        {
                            "region": str(i * 50 // device_count),
                            "model": f"{i % 7}{suffix}",
                            "tariff": str(i % 3),
                        }
                        | ({"serial": f"S{i}"} if kind == "serial" else {}),
                    )
                    for i in range(first_index, min(first_index + ENTRY_DEVICE_COUNT, device_count))
                ]
                archive._append_entry(create_entry(archive.state, Enrolment(devices), time.time()))
            archive.entries.save_state()
    archive.close()


def measure_cpu_seconds() -> float:
    processes = [psutil.Process(), *psutil.Process().children()]
    return sum(sum(process.cpu_times()[:4]) for process in processes)


def measure_call(name: str, call: Callable[[], object]) -> object:
    start_time, start_cpu_seconds = time.monotonic(), measure_cpu_seconds()
    result = call()
    seconds, cpu_seconds = time.monotonic() - start_time, measure_cpu_seconds() - start_cpu_seconds
    print(
        json.dumps({"name": name, "seconds": round(seconds, 2), "cpu_seconds": round(cpu_seconds, 2)}),
        flush=True,
    )
    return result


def merge_reports(table: DeviceTable, head_index: int) -> None:
    """Three tenths of the devices report."""
    device_count, rng = table.permissions.log.device_count, np.random.default_rng(head_index)
    for first_row in range(1, device_count + 1, PAGE_ROW_COUNT):
        rows = np.arange(first_row, min(first_row + PAGE_ROW_COUNT, device_count + 1))
        rows = rows[rng.random(len(rows)) < 0.3]
        records = np.zeros(len(rows), RECORD)
        records["agent_index"], records["release"], records["activity"] = rows, 0x800, rows % 3 + 1
        records["grant_index"] = records["report_index"] = records["acknowledged_index"] = head_index
        records["report_counter"], records["report_time"] = rng.integers(1 << 20, size=len(rows)), time.time()
        table.records.merge_records(records)


def count_devices(table: DeviceTable, archive: Archive) -> list[object]:
    with table.open_view(1.0) as view:
        summary = summarize_rollout(archive, view)
    return [summary.unstopped_count, summary.acting_count, summary.activity_counts, summary.labels]


def main(directory: Path, device_count: int, kind: str = "") -> None:
    layout = ClusterLayout(directory / "cluster")
    if is_new := not layout.directory.exists():
        create_cluster(layout.directory, JobConfig(), plan_addresses())
    config = load_replica_config(layout.get_replica_config_path("replica-0"))
    path = config.archive_path if config.archive_path.exists() else config.initial_archive_path
    if is_new:
        enrol_devices(path, device_count, kind)
    shutil.rmtree(directory / "devices", ignore_errors=True)
    archive, open_table = (
        open_replica_archive(path, 1),
        partial(DeviceTable, directory / "devices", "", "a", {"a": 1}),
    )
    table, index, key = open_table(), archive.head_index, archive.state.rollout.key
    read_times = [time.monotonic()]
    table.merge_contacts = lambda: read_times.append(time.monotonic())
    measure_call("rebuild", partial(table.follow_log, archive))
    print(
        json.dumps(
            {"max_seconds_between_ring_reads": round(max(np.diff([*read_times, time.monotonic()])), 2)}
        )
    )
    measure_call("merge reports", partial(merge_reports, table, index))
    measure_call("first checkpoint", table.save_checkpoint)
    measure_call("checkpoint without a change", table.save_checkpoint)
    del table
    table = measure_call("open", open_table)
    digest = hashlib.sha256()
    for name, rollout in (
        ("set 0.5", Rollout(key, 0.5)),
        ("set 0 by label", Rollout(key, 0.5, (LabelShare({"model": "3"}, 0.0),))),
        ("set 0", Rollout(key, 0.0)),
    ):
        index += 1
        measure_call(
            name, partial(table._apply_entry, archive, Entry(index, b"", os.urandom(16), 0, rollout))
        )
        merge_reports(table, index)
        digest.update(repr(measure_call("count", partial(count_devices, table, archive))).encode())
    measure_call("checkpoint after the commands", table.save_checkpoint)
    for name in sorted(table.permissions.columns.names):
        digest.update(table.permissions.columns[name].data)
    print(json.dumps({"digest": digest.hexdigest()[:16]}))
    shutil.rmtree(directory / "devices")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), *sys.argv[3:])
