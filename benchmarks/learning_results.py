"""Simulate the cases of docs/results.md for six fleet hours each, then write and print `table.md`.

Usage: python benchmarks/learning_results.py OUTPUT_DIRECTORY [SEED [KEY=VALUE]...]

Each KEY=VALUE overrides every scenario, such as `hours=1`.
"""

import sys
from pathlib import Path

from fleetgrad.bench.attacks import run_attacks_benchmark

DEFAULT_SEED = 9411
ATTACKS = {
    "year": ("none", "graded_minority"),
    "homes": ("none", "graded_discomfort"),
    "inventory": ("none", "graded_descent"),
    "year_adversaries_70": ("sign_flip",),
    **dict.fromkeys(("fabric", "equipment", "programme"), ("none", "calibration_reversal", "graded_descent")),
}

if __name__ == "__main__":
    output_directory, seed = Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else DEFAULT_SEED
    jobs = [f"{variant}.{attack}.{seed}" for variant, attacks in ATTACKS.items() for attack in attacks]
    run_attacks_benchmark(output_directory=output_directory, jobs=jobs, overrides=sys.argv[3:])
    run_attacks_benchmark(output_directory=output_directory, merge=True)
    print((output_directory / "table.md").read_text())
