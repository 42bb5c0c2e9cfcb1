"""Compare every reply, counter, contact and candidate with those of another commit's gateway.

Usage: python -m experiments.gateway_equivalence COMMIT [SEED_COUNT]. COMMIT must follow release 0.7.0.
"""

import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from fleetgrad.native.datagrams import LIBRARY_PATH
from fleetgrad.server.devices.contact_ring import ContactWriter
from tests.coordinator.random_traffic import RandomTraffic


def print_results(seed_count: int) -> None:
    for seed in range(seed_count):
        with tempfile.TemporaryDirectory() as directory:
            traffic, ring = RandomTraffic(seed), ContactWriter(Path(directory) / "ring", "replica-0")
            traffic.gateway.record_contacts = ring.record_contacts
            for _ in range(30):
                traffic.run_step(is_batched=True)
            for number, replies in traffic.replies.items():
                print(seed, number, replies)
            for *fields, _ in ring._records[: ring._position].tolist():
                print(seed, fields)
            print(seed, sorted(traffic.gateway.counters.items()))
            candidates = sorted(map(repr, traffic.coordinator.list_candidates()))
            print(seed, hashlib.sha256(repr(candidates).encode()).hexdigest())


def compare_results(commit: str, seed_count: int) -> None:
    command = [sys.executable, "-c", f"from {__spec__.name} import *; print_results({seed_count})"]
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(f"git archive {commit} src | tar -x -C {directory}", shell=True, check=True)
        shutil.copy(LIBRARY_PATH, f"{directory}/src/fleetgrad/native")
        expected = subprocess.check_output(
            command, text=True, env=os.environ | {"PYTHONPATH": f"{directory}/src"}
        )
    pairs = list(
        zip(expected.splitlines(), subprocess.check_output(command, text=True).splitlines(), strict=True)
    )
    differences = [pair for pair in pairs if pair[0] != pair[1]]
    for expected_line, line in differences[:6]:
        print(f"expected: {expected_line[:900]}\nactual:   {line[:900]}")
    print(f"{len(differences)} of {len(pairs)} lines differ")
    sys.exit(bool(differences))


if __name__ == "__main__":
    compare_results(sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 50)
