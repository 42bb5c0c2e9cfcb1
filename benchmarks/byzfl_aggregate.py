"""ByzFL's CAF on a round like that of `fleetgrad bench aggregate`: 3,000 x 200,000, 20% ALIE colluders.

python -m venv ../byzfl-venv && ../byzfl-venv/bin/pip install torch scipy
../byzfl-venv/bin/pip install --no-deps byzfl==0.0.11
taskset -c 0-7 ../byzfl-venv/bin/python benchmarks/byzfl_aggregate.py
"""

import importlib.util
import json
import sys
import time

import torch

ROW_COUNT, WIDTH, COLLUDER_COUNT = 3000, 200_000, 600


def main():
    # The package's own __init__ imports its training framework, which the aggregators do not need.
    sys.modules["byzfl"] = importlib.util.module_from_spec(importlib.util.find_spec("byzfl"))
    aggregator = importlib.import_module("byzfl.aggregators").CAF(f=COLLUDER_COUNT)
    torch.manual_seed(0)
    torch.set_num_threads(8)
    variances = 1 / torch.arange(1, WIDTH + 1)
    deviations = (variances / variances.sum()).sqrt()
    rows = torch.randn(ROW_COUNT, WIDTH).mul_(deviations)
    honest_mean = rows[COLLUDER_COUNT:].mean(dim=0)
    rows[:COLLUDER_COUNT] = honest_mean - 1.5 * deviations
    start_time = time.perf_counter()
    mean = aggregator(rows)
    seconds = time.perf_counter() - start_time
    print(json.dumps({"seconds": seconds, "error": float(mean.norm() / honest_mean.norm())}))


if __name__ == "__main__":
    main()
