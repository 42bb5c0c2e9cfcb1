"""How much faster than real time a scenario simulates."""

import os
import time
from pathlib import Path
from typing import Any

from fleetgrad.config.scenario import load_scenario
from fleetgrad.errors import FleetgradError
from fleetgrad.simulation.runner import simulate_scenario
from fleetgrad.simulation.workers import count_usable_cores


def run_simulate_benchmark(
    scenario: Path | None = None, hours: float = 6.0, workers: int | None = None
) -> dict[str, Any]:
    """Simulate a scenario, by default Murrow Grid at full size, with every gradient really computed.

    `serial_cpu_seconds` is that of the main thread. It leaves out what the learner does in another thread or
    process, which benchmarks/simulate_phases.py times.
    """
    start_time, start_thread_seconds = time.monotonic(), time.thread_time()
    report = simulate_scenario(load_scenario(scenario, [f"hours={hours}"]), workers).report
    seconds = time.monotonic() - start_time
    if report.final_return <= report.thermostat_return:
        raise FleetgradError(
            f"final_return={report.final_return} does not beat thermostat_return={report.thermostat_return}"
        )
    return {
        "speedup_over_real_time": 3600 * report.fleet_hours / seconds,
        "seconds": seconds,
        "gradients_per_second": report.mean_row_count * report.committed_versions / seconds,
        "cpu_seconds": sum(os.times()[:4]),
        "serial_cpu_seconds": time.thread_time() - start_thread_seconds,
        "core_count": count_usable_cores(),
        "final_return": report.final_return,
    }
