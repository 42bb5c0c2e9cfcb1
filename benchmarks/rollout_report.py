"""Time `fleetgrad rollout report` on 20,000 meters with 30 days of 15-minute readings (2 GB).

    python benchmarks/rollout_report.py DIRECTORY

The first run writes the file. The arms are generated here, so no cluster is needed.
"""

import resource
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from fleetgrad.cli.output import create_application
from fleetgrad.cli.rollout_report import CommittedRollout, add_report_command

METER_COUNT, INTERVAL_COUNT, ROLLOUT_INTERVAL = 20_000, 2880, 960
FIRST_TIME, INTERVAL = datetime(2026, 7, 1, tzinfo=UTC), timedelta(minutes=15)
NAMES = [f"meter-{index:05}" for index in range(METER_COUNT)]


def write_readings(path):
    rng = np.random.default_rng(0)
    times = [f"{FIRST_TIME + index * INTERVAL:%Y-%m-%d %H:%M}" for index in range(INTERVAL_COUNT)]
    shape = 0.25 + 0.15 * np.cos((np.arange(INTERVAL_COUNT) / 4 - 17) * np.pi / 12)
    with path.open("w") as file:
        file.write("meter,start,kwh\n")
        for index, name in enumerate(NAMES):
            values = rng.lognormal(0, 0.6) * shape * rng.gamma(4, 1 / 4, INTERVAL_COUNT)
            values[ROLLOUT_INTERVAL:] *= 1 if index % 20 else 1.05
            rows = zip(times, values.tolist(), strict=True)
            file.write("".join(f"{name},{start},{value:.3f}\n" for start, value in rows))


if __name__ == "__main__":
    path = Path(sys.argv[1]) / "meters.csv"
    if not path.exists():
        write_readings(path)
    rollout_time = (FIRST_TIME + ROLLOUT_INTERVAL * INTERVAL).timestamp()
    history = {
        name: [SimpleNamespace(unix_time=rollout_time, may_act=index % 20 == 0, fraction=0.05)]
        for index, name in enumerate(NAMES)
    }
    application = create_application()
    add_report_command(application, lambda directory: CommittedRollout(history, None, None))
    start_time = time.perf_counter()
    application(
        [str(path), "--time-zone", "UTC", "--plot", str(path.with_suffix(".png"))], standalone_mode=False
    )
    peak_gib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
    print(f"{time.perf_counter() - start_time:.1f} s, {peak_gib:.1f} GiB")
