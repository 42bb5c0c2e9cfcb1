"""Where a machine's time goes: CPU by kind of replica process, network, disk and idle time.

python -m benchmarks.machine_usage record > usage.jsonl            # on each machine, until SIGTERM
python -m benchmarks.machine_usage summarize START END usage.jsonl...    # a period in Unix time
"""

import argparse
import contextlib
import json
import time
from collections import Counter
from pathlib import Path

import psutil

from fleetgrad.server.supervisor.processes import PROCESS_NAME_VARIABLE

INTERVAL_SECONDS = 2.0


def read_machine_counters():
    network, disk = psutil.net_io_counters(), psutil.disk_io_counters()
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")
    )
    udp = dict(zip(names, values, strict=True))
    return {f"cpu_{name}": seconds for name, seconds in psutil.cpu_times()._asdict().items()} | {
        "sent_megabytes": network.bytes_sent / 1e6,
        "received_megabytes": network.bytes_recv / 1e6,
        "written_megabytes": disk.write_bytes / 1e6,
        "disk_busy": disk.busy_time / 1000,
        "udp_received": int(udp["InDatagrams"]),
        "udp_sent": int(udp["OutDatagrams"]),
        "udp_dropped": int(udp["RcvbufErrors"]),
    }


def read_process_counters():
    """Return seconds by (pid, counter name). `runnable` is the main thread's wait for a core."""
    counters = {}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error, OSError):
            kind = process.environ().get(PROCESS_NAME_VARIABLE, "other").partition("-")[0]
            times = process.cpu_times()
            runnable_nanoseconds = Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]
            counters[process.pid, f"{kind}_user"] = times.user
            counters[process.pid, f"{kind}_system"] = times.system
            counters[process.pid, f"{kind}_runnable"] = int(runnable_nanoseconds) / 1e9
    return counters


def record_usage():
    """Print each counter's increase in each interval."""
    previous_time, previous = time.time(), None
    while True:
        current = read_process_counters() | {(0, k): v for k, v in read_machine_counters().items()}
        now = time.time()
        if previous:
            increases = Counter()
            for key, value in current.items():
                increases[key[1]] += value - previous.get(key, value)
            line = {"unix_time": now, "seconds": now - previous_time, **+increases}
            line["used_gigabytes"] = psutil.virtual_memory().used / 1e9
            print(json.dumps({name: round(value, 3) for name, value in line.items()}), flush=True)
        previous_time, previous = now, current
        time.sleep(INTERVAL_SECONDS)


def summarize_usage(start_time, end_time, paths):
    """Print each counter's rate per second, with a column for each file. CPU rates are thus in cores."""
    columns = []
    for path in paths:
        lines = map(json.loads, path.read_text().splitlines())
        total, used_gigabytes = Counter(), 0.0
        for line in lines:
            if start_time <= line.pop("unix_time") <= end_time:
                used_gigabytes = max(used_gigabytes, line.pop("used_gigabytes"))
                total.update(line)
        seconds = total.pop("seconds", 1)
        columns.append({k: v / seconds for k, v in total.items()} | {"max_used_gigabytes": used_gigabytes})
    for name in sorted(set().union(*columns)):
        print(f"{name:22}", *(f"{column.get(name, 0):10.2f}" for column in columns))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record")
    summary = commands.add_parser("summarize")
    summary.add_argument("start_time", type=float)
    summary.add_argument("end_time", type=float)
    summary.add_argument("paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "record":
        record_usage()
    else:
        summarize_usage(arguments.start_time, arguments.end_time, arguments.paths)


if __name__ == "__main__":
    main()
