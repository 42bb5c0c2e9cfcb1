"""Rounds of a fleet of the target size, with the real scheduler and round logic and scripted devices.

A carrier's outage removes 40% of the honest devices. They return, and then the fleet doubles at once.
It prints one JSON line for each phase: python -m experiments.sampled_fleet [ENROLLED ONLINE ROUNDS]
"""

import json
import sys
import time

import numpy as np

from tests.coordinator.sampled_fleet import SampledFleet


def run_phase(name, fleet, round_count):
    fleet.rounds.clear()
    fleet.hostile_row_counts.clear()
    start_time = time.monotonic()
    version_count = fleet.run_rounds(round_count)
    row_counts = np.array([body.row_count for body in fleet.rounds])
    result = {
        "phase": name,
        "online_count": int(fleet.is_online.sum()),
        "committed": f"{version_count} of {round_count}",
        "over_bound": fleet.violation_count,
        "max_row_count": int(row_counts.max()),
        "last_row_count": int(row_counts[-20:].mean()),
        "bound_share": round(sum(body.adversary_bound for body in fleet.rounds) / row_counts.sum(), 3),
        "hostile_share": round(sum(fleet.hostile_row_counts) / row_counts.sum(), 3),
        "seconds": round(time.monotonic() - start_time),
    }
    print(json.dumps(result), flush=True)


def main():
    enrolled_count, online_count, round_count = map(int, sys.argv[1:] or (10_000_000, 1_500_000, 200))
    fleet = SampledFleet(enrolled_count, online_count)
    run_phase("steady", fleet, round_count)
    honest_count = fleet.honest_count
    fleet.honest_count = int(0.6 * honest_count)
    run_phase("outage", fleet, round_count)
    fleet.honest_count = honest_count
    run_phase("returned", fleet, round_count)
    fleet.honest_count *= 2
    fleet.is_online[: 2 * fleet.usual_hostile_count] = True
    run_phase("doubled", fleet, round_count)


if __name__ == "__main__":
    main()
