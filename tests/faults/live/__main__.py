"""Inject faults into a local cluster under load, check the history, and print a JSON report."""

import argparse
import asyncio
import logging
import random
import sys
from pathlib import Path

import msgspec

from benchmarks.testbed.namespaces import enter_sandbox
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.storage.etcd_binary import find_etcd_binary
from tests.faults.live.campaign import plan_faults, run_campaign


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for logs and histories")
    parser.add_argument("prefixes", nargs="*", help="prefixes of fault names, such as disk/ (default: all)")
    parser.add_argument("--fault-count", type=int, help="default: each selected fault once")
    parser.add_argument("--replica-count", type=int, choices=(3, 5), default=3)
    parser.add_argument("--agent-count", type=int, default=3000)
    parser.add_argument("--gateway-worker-count", type=int, default=1)
    parser.add_argument("--round-trip-seconds", type=float, default=0.0, help="between any two replicas")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    try:
        if options.output_directory.exists():
            raise InputError(f"output_directory={options.output_directory} exists already")
        fault_names = plan_faults(options.prefixes, options.fault_count, random.Random(options.seed))
        asyncio.run(find_etcd_binary())  # Its installation needs the network.
        enter_sandbox()
        report = run_campaign(
            options.output_directory.absolute(),
            fault_names,
            options.replica_count,
            options.agent_count,
            options.seed,
            options.gateway_worker_count,
            options.round_trip_seconds,
        )
    except FleetgradError as error:
        sys.exit(f"error: {error}")
    print(msgspec.json.encode(report).decode())
    sys.exit(1 if report.check.violation_count else 0)


if __name__ == "__main__":
    main()
