"""Measures pauses and the adversary bound under daily cycles and cut-offs, for docs/architecture.md.

The fleet, links and coordinator are the defaults. The task is small and unfiltered, so only row counts pause.
A day takes about 15 minutes on one core: python experiments/fleet_cycles.py CASE [KEY=VALUE ...]
"""

import json
import sys

from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario

SMALL_TASK = [
    "environment.name=fleetgrad.envs.synthetic.valve:ValveTask",
    "policy={hidden_sizes=[8], block_count=8}",
    "learning={algorithm='unfiltered', episodes_per_gradient=2}",
    "evaluation={episode_count=10, interval_rounds=1000}",
    "fleet.attack=sign_flip",
]
DAY = ["hours=24", "fleet.availability_model=daily"]
CASES = {
    "steady": ["hours=6"],
    "day": [*DAY, "fleet.attack=none"],
    "day_from_trough": [*DAY, "fleet.attack=none", "fleet.availability_options.peak_hour=12"],
    "day_all_intermittent": [*DAY, "fleet.attack=none", "fleet.adversary_fraction=0"],
    "day_adversaries_stay": DAY,
    "day_adversaries_at_night": [
        *DAY,
        "fleet.attack=on_off",
        "fleet.attack_options={off_rounds=1800, on_rounds=1080}",
    ],
    "abstention": ["hours=6", "fleet.attack=on_off", "fleet.attack_options={off_rounds=240, on_rounds=120}"],
    "carrier_outage": [
        "hours=2.5",
        "fleet.network_outages=[{start_hours=1, duration_hours=1, fraction=0.5}]",
    ],
    "honest_carrier_outage": [
        "hours=2.5",
        "fleet.attack=none",
        "fleet.adversary_fraction=0",
        "fleet.network_outages=[{start_hours=1, duration_hours=1, fraction=0.4}]",
    ],
    "half_cut_off": ["hours=6", "fleet.network_outages=[{start_hours=1, fraction=0.5}]"],
    "most_cut_off": ["hours=6", "fleet.network_outages=[{start_hours=1, fraction=0.8, ramp_hours=0.1}]"],
    "slowly_cut_off": ["hours=8", "fleet.network_outages=[{start_hours=1, ramp_hours=5}]"],
    "small_start": ["hours=2", "fleet.online_count=1400", "coordinator.min_active_agents=3000"],
}


def main():
    case, *overrides = sys.argv[1:]
    progress = []
    scenario = load_scenario(None, [*SMALL_TASK, *CASES[case], *overrides])
    report = simulate_scenario(scenario, 1, progress.append).report
    paused_rounds = [index for index, point in enumerate(progress) if point.pause_reason]
    result = {
        "case": " ".join(sys.argv[1:]),
        "committed": round(report.committed_round_fraction, 4),
        "versions": report.committed_versions,
        "over_bound": report.rounds_over_adversary_bound,
        "rows": round(report.mean_row_count),
        "bound": round(report.mean_adversary_bound),
        "honest_refusal_rate": round(report.honest_refusal_rate, 3),
        "first_paused_rounds": paused_rounds[:60],
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
