"""ByzFL's CAF on the rounds of `fleetgrad bench aggregate`: 3,000 x 200,000, with 20% colluders.

python -m venv ../byzfl-venv && ../byzfl-venv/bin/pip install numpy torch scipy
../byzfl-venv/bin/pip install --no-deps byzfl==0.0.11
PYTHONPATH=src taskset -c 0-7 ../byzfl-venv/bin/python benchmarks/byzfl_aggregate.py
"""

import argparse
import importlib.util
import itertools
import json
import sys
import time

import numpy as np
import torch

from fleetgrad.bench.aggregate_study.synthetic import SyntheticRound

ROW_COUNT, WIDTH, THREAD_COUNT = 3000, 200_000, 8


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--attack-count", type=int, help="Stop after this many attacks. Default: run all.")
    arguments = parser.parse_args()
    fleet = SyntheticRound(ROW_COUNT, WIDTH, THREAD_COUNT, np.random.default_rng(0))
    # The package's own __init__ imports its training framework, which the aggregators do not need.
    sys.modules["byzfl"] = importlib.util.module_from_spec(importlib.util.find_spec("byzfl"))
    aggregator = importlib.import_module("byzfl.aggregators").CAF(f=fleet.colluder_count)
    torch.manual_seed(0)
    torch.set_num_threads(THREAD_COUNT)
    for attack in itertools.islice(fleet.iterate_attacks(), arguments.attack_count):
        start_time = time.perf_counter()
        mean = aggregator(torch.from_numpy(fleet.rows))
        seconds = time.perf_counter() - start_time
        result = {"attack": attack, "seconds": seconds, "error": fleet.compute_error(mean.numpy())}
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
