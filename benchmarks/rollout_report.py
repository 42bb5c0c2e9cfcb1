"""Time `fleetgrad rollout report` against `polars.read_csv`, on 30 days of 15-minute readings.

    python benchmarks/rollout_report.py DIRECTORY METER_COUNT DECIMAL_COUNT

The first run writes the file. The arms are generated here, so no cluster is needed.
Each step reads in a new process. That imports this module again, so the slow imports are local.
"""

import io
import resource
import subprocess
import sys
import timeit
from contextlib import redirect_stdout
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import numpy as np

INTERVAL_COUNT, ROLLOUT_INTERVAL = 2880, 960
FIRST_TIME, INTERVAL = datetime(2026, 7, 1, tzinfo=UTC), timedelta(minutes=15)


def write_readings(path, names, decimal_count):
    import polars as pl

    rng = np.random.default_rng(0)
    times = [f"{FIRST_TIME + index * INTERVAL:%Y-%m-%d %H:%M}" for index in range(INTERVAL_COUNT)]
    shape = 0.25 + 0.15 * np.cos((np.arange(INTERVAL_COUNT) / 4 - 17) * np.pi / 12)
    with path.open("wb") as file:
        for index, name in enumerate(names):
            values = rng.lognormal(0, 0.6) * shape * rng.gamma(4, 1 / 4, INTERVAL_COUNT)
            values[ROLLOUT_INTERVAL:] *= 1 if index % 20 else 1.05
            rows = pl.DataFrame({"meter": name, "start": times, "kwh": values})
            rows.write_csv(file, include_header=index == 0, float_precision=decimal_count)


if __name__ == "__main__":
    from fleetgrad.cli.output import create_application
    from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command
    from fleetgrad.reports.rollout.meter_format import MeterFormat
    from fleetgrad.reports.rollout.reader_process import read_in_child_process

    path = Path(sys.argv[1]) / f"meters-{sys.argv[2]}-{sys.argv[3]}.csv"
    names = [f"meter-{index:05}" for index in range(int(sys.argv[2]))]
    if not path.exists():
        write_readings(path, names, int(sys.argv[3]))
    rollout_time = (FIRST_TIME + ROLLOUT_INTERVAL * INTERVAL).timestamp()
    history = {
        name: [SimpleNamespace(unix_time=rollout_time, may_act=index % 20 == 0, fraction=0.05)]
        for index, name in enumerate(names)
    }
    application = create_application()
    add_report_command(application, lambda directory: CommittedRollout(history, None, None))
    command = [sys.executable, "-c", f"import polars; polars.read_csv({str(path)!r}, try_parse_dates=True)"]
    steps = {
        "polars.read_csv": lambda: subprocess.run(command, check=True),
        "reader": lambda: read_in_child_process(path, "UTC", MeterFormat()),
        "report": lambda: application([str(path), "--time-zone", "UTC"], standalone_mode=False),
    }
    for _ in range(3):
        with redirect_stdout(io.StringIO()):
            seconds = {name: round(timeit.timeit(step, number=1), 2) for name, step in steps.items()}
        print(seconds)
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 2**20:.1f} GiB")
