"""Time the queries that depend on rounds and reports, which `benchmarks.administration` has none of.

python -m experiments.device_queries DIRECTORY [DEVICE_COUNT]. A second run reuses DIRECTORY.
The archive has three labels for each device, and 660 rounds of 3,000 rows. Every device has a report.
"""

import sys
import time
from pathlib import Path

import numpy as np

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import LOG_FORMAT, Device, Enrolment, Genesis
from fleetgrad.coordinator.rollout import change_rollout
from fleetgrad.coordinator.state import create_entry
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.admin import api
from fleetgrad.server.admin.monitoring.events import EventHistory
from fleetgrad.server.admin.monitoring.round_statistics import RoundStatistics
from fleetgrad.server.admin.queries.device_queries import list_outcomes
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.server.admin.queries.selection import search_table
from fleetgrad.server.admin.queries.suspects import list_suspects
from fleetgrad.server.devices import queries
from fleetgrad.server.devices.records import RECORD
from fleetgrad.server.devices.summary import create_label_census, summarize_rollout
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import SPEC

BATCH_SIZE, ROUND_COUNT = 10_000, 660


def append_body(archive, body):
    archive.append_entries([create_entry(archive.state, body, 0.0)])


def create_history(archive, device_count):
    config = CoordinatorConfig(target_round_size=3000, min_active_agents=device_count * 3 // 20)
    genesis = Genesis(
        b"{}", SPEC, config, rollout=change_rollout(None, 0, {}, False, ""), log_format=LOG_FORMAT
    )
    archive.append_entries([create_entry(None, genesis, 0.0)])
    numbers = np.fromiter((compute_agent_id(f"d{i}") for i in range(device_count)), np.int64).argsort()
    for batch in np.split(numbers, device_count // BATCH_SIZE):
        devices = [
            Device(f"d{i}", i.to_bytes(32), {"region": str(i % 50), "model": str(i % 7), "serial": str(i)})
            for i in batch.tolist()
        ]
        append_body(archive, Enrolment(devices))
    generator = RoundGenerator(archive, 0, device_count)
    for _ in range(ROUND_COUNT):
        archive.append_entries([generator.create_round(is_paused=False)])


def add_reports(table, index):
    rng, records = np.random.default_rng(0), np.ones(BATCH_SIZE, RECORD)
    records["release"], records["fault"], records["policy_group"] = 0x800, 0, 0
    records["grant_index"] = records["report_index"] = index
    for first_row in range(1, table.permissions.log.device_count, BATCH_SIZE):
        records["agent_index"] = np.arange(first_row, first_row + BATCH_SIZE)
        records["report_time"] = time.time() - rng.uniform(0, 36_000, BATCH_SIZE)
        table.records.merge_records(records)


def time_query(name, query):
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    query()
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s", flush=True)


def main(directory, device_count=10_000_000):
    is_new = not directory.exists()
    directory.mkdir(exist_ok=True)
    archive = Archive(directory / "archive.sqlite")
    if is_new:
        time_query("creation", lambda: create_history(archive, device_count))
    table = DeviceTable(directory / "table", "", "a", {"a": 1})
    time_query("table", lambda: table.follow_log(archive))
    add_reports(table, archive.head_index)
    for fraction, labels in ((1, {}), (0, {"model": "3"}), (0, {})):
        append_body(archive, change_rollout(archive.state.rollout, fraction, labels, False, ""))
        time_query(f"apply {fraction=} {labels=}", lambda: table.follow_log(archive))
    table.save_checkpoint()
    with table.open_view(1.0) as view:
        for _ in range(3):
            time_query("summary", lambda: summarize_rollout(archive, view))
        census = create_label_census(view, summarize_rollout(archive, view))
        query = api.SelectDevices({"region": "none"}, False, 0, 100)
        time_query("label without a match", lambda: search_table(query, view.permissions))
        reports = {}, queries.list_absent_indexes(view), queries.list_online_indexes(view)
    time_query("first statistics", lambda: RoundStatistics().update_snapshot(archive, census))
    time_query("first events", lambda: EventHistory().update_events(archive))
    time_query("outcomes", lambda: list_outcomes(archive, "d5", 100))
    time_query("versions", lambda: answer_log_query(archive, api.ListVersions(None, 20)))
    time_query("version", lambda: answer_log_query(archive, api.GetVersion(None)))
    time_query("audit", lambda: answer_log_query(archive, api.ListAdminEntries(None, 20)))
    for _ in range(2):
        time_query("suspects", lambda: list_suspects(archive, api.ListSuspects(20), *reports))


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
