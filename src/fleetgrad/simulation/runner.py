"""Running a scenario in virtual time with the algorithm that it names."""

from fleetgrad.config.fedpg_br import FEDPG_BR
from fleetgrad.config.scenario import Scenario
from fleetgrad.errors import InputError
from fleetgrad.simulation.fedpg_br import run_fedpg_br
from fleetgrad.simulation.progress import ProgressCallback, RunResult
from fleetgrad.simulation.virtual import run_virtual_fleet
from fleetgrad.simulation.workers import count_usable_cores


def simulate_scenario(
    scenario: Scenario, worker_count: int | None = None, report_progress: ProgressCallback = lambda _: None
) -> RunResult:
    """The result depends on the scenario and its seed, not on `worker_count` (default: every core)."""
    if scenario.learning.algorithm == FEDPG_BR and scenario.replica_outages:
        raise InputError(f"replica_outages cannot be simulated with learning.algorithm={FEDPG_BR!r}")
    run_algorithm = run_fedpg_br if scenario.learning.algorithm == FEDPG_BR else run_virtual_fleet
    return run_algorithm(scenario, worker_count or count_usable_cores(), report_progress)
