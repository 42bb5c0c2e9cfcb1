"""Real agents on cellular links, in a fleet that is sampled because its sample size is set low."""

import pytest

from experiments.fleet_cycles import SMALL_TASK
from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

SAMPLE_SIZE = 120
SETTINGS = [
    "fleet={enrolled_count=4000, online_count=2000, attack='sign_flip'}",
    f"coordinator={{target_round_size={SAMPLE_SIZE // 12}, min_window_rounds=8, max_window_rounds=8}}",
    "hours=0.65",
]


@pytest.mark.slow
@pytest.mark.timeout(600)
def test_agents_compute_gradients_only_for_their_sampled_slots():
    progress = []
    report = simulate_scenario(load_scenario(None, [*SMALL_TASK, *SETTINGS]), 1, progress.append).report
    assert sum(bool(point.pause_reason) for point in progress[20:]) <= 2
    assert report.mean_row_count == pytest.approx(SAMPLE_SIZE, rel=0.25)
    assert report.honest_refusal_rate < 0.05
    assert report.rounds_over_adversary_bound <= 2
