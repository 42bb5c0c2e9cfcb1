"""Compare every reply, counter, contact and candidate with those of the gateway before batches.

Usage: python -m experiments.gateway_equivalence [SEED_COUNT]. It needs the repository's history.
"""

import hashlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCALAR_COMMIT = "157ff29"


def print_results(seed_count: int) -> None:
    from fleetgrad.coordinator.gateway import Gateway
    from fleetgrad.coordinator.updates import UpdateSource
    from fleetgrad.server.devices.contact_ring import ContactWriter
    from tests.coordinator.random_traffic import RandomTraffic

    is_scalar = hasattr(Gateway, "prepare_answers")
    if is_scalar:
        Gateway.responder = property(lambda gateway: gateway._responder)
        # An intended difference: an empty update has one parity part.
        list_parts = UpdateSource.list_parts
        UpdateSource.list_parts = lambda *a: parts if (parts := list_parts(*a))[0].data else parts[:1]
    for seed in range(seed_count):
        with tempfile.TemporaryDirectory() as directory:
            traffic, ring = RandomTraffic(seed), ContactWriter(Path(directory) / "ring")
            name = "record_contact" if is_scalar else "record_contacts"
            setattr(traffic.gateway, name, getattr(ring, name))
            for _ in range(30):
                traffic.run_step(is_batched=True)
            for number, replies in traffic.replies.items():
                print(seed, number, replies)
            # The scalar gateway has no root flags, which are the two highest bits.
            for *fields, release, activity, fault, _ in ring._records[: ring._position].tolist():
                print(seed, fields, release % 2**30, activity, fault)
            print(seed, sorted(traffic.gateway.counters.items()))
            print(seed, hashlib.sha256(repr(traffic.coordinator.list_candidates()).encode()).hexdigest())


def compare_results(seed_count: int) -> None:
    command = [sys.executable, "-c", f"from {__spec__.name} import *; print_results({seed_count})"]
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(f"git archive {SCALAR_COMMIT} src | tar -x -C {directory}", shell=True, check=True)
        expected = subprocess.check_output(
            command, text=True, env=os.environ | {"PYTHONPATH": f"{directory}/src"}
        )
    pairs = list(
        zip(expected.splitlines(), subprocess.check_output(command, text=True).splitlines(), strict=False)
    )
    differences = [pair for pair in pairs if pair[0] != pair[1]]
    for scalar_line, batched_line in differences[:6]:
        print(f"scalar:  {scalar_line[:900]}\nbatched: {batched_line[:900]}")
    print(f"{len(differences)} of {len(pairs)} lines differ")
    sys.exit(bool(differences))


if __name__ == "__main__":
    compare_results(int(sys.argv[1]) if sys.argv[1:] else 50)
