"""How much faster than real time a scenario simulates."""

from pathlib import Path
from typing import Any

from fleetgrad.config.scenario import load_scenario
from fleetgrad.errors import FleetgradError
from fleetgrad.simulation.runner import simulate_scenario
from fleetgrad.simulation.workers import count_usable_cores


def run_simulate_benchmark(
    scenario: Path | None = None, hours: float = 6.0, workers: int | None = None
) -> dict[str, Any]:
    """Simulate a scenario, by default Murrow Grid at full size, with every gradient really computed."""
    report = simulate_scenario(load_scenario(scenario, [f"hours={hours}"]), workers).report
    if report.final_return <= report.thermostat_return:
        raise FleetgradError(
            f"final_return={report.final_return} does not beat thermostat_return={report.thermostat_return}"
        )
    return {
        "speedup_over_real_time": 3600 * report.fleet_hours / report.wall_seconds,
        "seconds": report.wall_seconds,
        "gradients_per_second": report.mean_row_count * report.committed_versions / report.wall_seconds,
        "core_count": count_usable_cores(),
        "final_return": report.final_return,
    }
