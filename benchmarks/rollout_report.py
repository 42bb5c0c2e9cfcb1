"""Time `fleetgrad rollout report` against `polars.read_csv`, on 2,880 readings of each meter.

    python benchmarks/rollout_report.py DIRECTORY METER_COUNT DECIMAL_COUNT [LAYOUT [ORDER]]

LAYOUT is a key of `LAYOUTS`, and ORDER is meter, time or random. The first run writes the file. The arms are
generated here, so no cluster is needed. Each step is a new process, whose time includes its imports.
"""

import multiprocessing
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from pathlib import Path

import numpy as np
import polars as pl

INTERVAL_COUNT, ROLLOUT_INTERVAL, RUN_COUNT = 2880, 960, 3
FIRST_TIME = datetime(2026, 7, 1, tzinfo=UTC)
LAYOUTS = {
    "plain": (15, "meter,start,kwh", "{meter},{start:%Y-%m-%d %H:%M},{kwh}"),
    "green_button": (
        15,
        "TYPE,DATE,START TIME,END TIME,IMPORT (kWh),EXPORT (kWh),COST,NOTES",
        "Electric usage,{start:%Y-%m-%d},{start:%H:%M},{last:%H:%M},{kwh},0.00,{cost}",
    ),
    "smart_meter_texas": (
        15,
        "ESIID,USAGE_DATE,REVISION_DATE,USAGE_START_TIME,USAGE_END_TIME,USAGE_KWH,ESTIMATED_ACTUAL,"
        "CONSUMPTION_SURPLUSGENERATION",
        "{meter},{start:%m/%d/%Y},{end:%m/%d/%Y} 08:10:00, {start:%H:%M}, {end:%H:%M},{kwh},A,Consumption",
    ),
    "esb": (
        30,
        "MPRN,Meter Serial Number,Read Value,Read Type,Read Date and End Time",
        "{meter},{meter},{kwh},Active Import Interval (kWh),{end:%d-%m-%Y %H:%M}",
    ),
    "uk_power_networks": (
        30,
        "LCLid,stdorToU,DateTime,KWH/hh (per half hour) ",
        "{meter},Std,{end:%Y-%m-%d %H:%M:%S}.0000000,{padded_kwh}",
    ),
}
"""(minutes per interval, header, row)."""
NAME_FORMATS = {"plain": "meter-{:05}", "smart_meter_texas": "10443720{:09}", "uk_power_networks": "MAC{:06}"}
STEPS = {
    "polars": "import polars; polars.read_csv({path!r}, **{options})",
    "reader": """
from pathlib import Path
from fleetgrad.reports.rollout.workers import run_in_child_process
def read_file():
    from fleetgrad.reports.rollout.meter_file import MeterFormat, read_meter_file
    read_meter_file(Path({path!r}), "UTC", MeterFormat())
run_in_child_process(read_file)""",
    "report": """
from types import SimpleNamespace
from fleetgrad.cli.output import create_application
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
arms = [[SimpleNamespace(unix_time={rollout_time}, may_act=index == 0, fraction=0.05)] for index in range(20)]
history = dict(({name_format!r}.format(index), arms[index % 20]) for index in range({meter_count}))
add_report_command(application := create_application(), lambda *_: CommittedRollout(history, None, None))
application([{path!r}, "--time-zone", "UTC"])""",
}


def write_readings(path, names, decimal_count, layout, order):
    (minutes, header, template), rng = LAYOUTS[layout], np.random.default_rng(0)
    shape = 0.25 + 0.15 * np.cos((np.arange(INTERVAL_COUNT) * minutes / 60 - 17) * np.pi / 12)
    values = rng.lognormal(0, 0.6, (len(names), 1)) * shape * rng.gamma(4, 1 / 4, (len(names), len(shape)))
    values[::20, ROLLOUT_INTERVAL:] *= 1.05
    edges = [FIRST_TIME + timedelta(minutes=index * minutes) for index in range(INTERVAL_COUNT + 1)]
    times = [{"start": a, "end": b, "last": b - timedelta(minutes=1)} for a, b in pairwise(edges)]
    kwh = pl.col("kwh").cast(pl.Decimal(38, decimal_count))
    fields = {
        "{meter}": pl.lit(pl.Series(names)).gather(pl.col("cell") // INTERVAL_COUNT),
        "{kwh}": kwh,
        "{padded_kwh}": pl.format(" {} ", kwh),
        "{cost}": pl.format("${}", (0.3 * pl.col("kwh")).cast(pl.Decimal(38, 2))),
    }
    for field in set(template.split(",")) - fields.keys():
        texts = pl.Series([field.format(**interval) for interval in times])
        fields[field] = pl.lit(texts).gather(pl.col("cell") % INTERVAL_COUNT)
    columns = [fields[field].alias(str(index)) for index, field in enumerate(template.split(","))]
    cells = np.arange(values.size).reshape(values.shape).ravel("F" if order == "time" else "C")
    cells = rng.permutation(cells) if order == "random" else cells
    with path.open("wb") as file:
        for index, part in enumerate(np.array_split(cells, len(names) if layout == "green_button" else 50)):
            if layout == "green_button":  # one table per account
                file.write(f"Name,Example\nAccount Number,{names[index]}\nService,Service 1\n\n".encode())
            if layout == "green_button" or index == 0:
                file.write(f"{header}\n".encode())
            rows = pl.DataFrame({"cell": part, "kwh": values.ravel()[part]})
            rows.select(columns).write_csv(file, include_header=False)


def measure_process(source):
    """Return (seconds, GiB of the largest process)."""
    environment, start = {"OPENBLAS_NUM_THREADS": "1"} | os.environ, time.perf_counter()
    process = subprocess.Popen([sys.executable, "-c", source], stdout=subprocess.DEVNULL, env=environment)
    _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit(f"wait status={status} for {source}")
    return time.perf_counter() - start, usage.ru_maxrss / 2**20


def run_benchmark(directory, meter_count, decimal_count, layout="plain", order="meter"):
    if layout == "green_button" and order != "meter":
        sys.exit(f"order={order}: a Green Button file has one table per meter")
    path = Path(directory) / f"{layout}-by-{order}-{meter_count}-{decimal_count}.csv"
    name_format = NAME_FORMATS.get(layout, "100{:08}")
    if not path.exists():
        names = [name_format.format(index) for index in range(int(meter_count))]
        # A child inherits its parent's peak memory, so this process stays small.
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            executor.submit(write_readings, path, names, int(decimal_count), layout, order).result()
    arguments = {
        "path": str(path),
        "options": {"skip_lines": 4, "ignore_errors": True} if layout == "green_button" else {},
        "rollout_time": FIRST_TIME.timestamp() + ROLLOUT_INTERVAL * LAYOUTS[layout][0] * 60,
        "name_format": name_format,
        "meter_count": meter_count,
    }
    for _ in range(RUN_COUNT):
        results = {name: measure_process(source.format(**arguments)) for name, source in STEPS.items()}
        unit = results["polars"][0]
        cells = (f"{name} {s:.2f} s ({s / unit:.1f}x) {gib:.1f} GiB" for name, (s, gib) in results.items())
        print(path.stem, *cells, sep=" | ")


if __name__ == "__main__":
    run_benchmark(*sys.argv[1:])
