"""Agents whose packets are really delayed, on the unscaled clock, against a live cluster.

Run `python -m benchmarks.slow_link --help` in the checkout.
"""

import contextlib
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

from benchmarks.testbed.relay import DelayRelay
from fleetgrad.bench.controllers.fleet import AgentLog, SmallFleet, create_small_fleet_config
from fleetgrad.cli.bench import create_benchmark_application
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError

_FAST_AGENT_COUNT = 48
"""Six per round, so that versions keep advancing."""
_MAX_ONE_WAY_TRIPS = 10


def _summarize_agent(log: AgentLog, hourly_bytes: int) -> dict[str, Any]:
    applied = log.list_applied()
    return {
        "min_round_trip_seconds": min(log.round_trips.values(), default=None),
        "first_policy_seconds": log.policies[0][0] if log.policies else None,
        "first_acknowledgement_seconds": applied[0][0] if applied else None,
        "version_lags": [outcome.value - 1 - submission.base_version for _, submission, outcome in applied],
        "outcome_counts": dict(log.count_outcomes()),
        "bytes_in_last_hour": hourly_bytes,
    }


def _wait_for_acknowledgements(logs: list[AgentLog], round_seconds: float, timeout_seconds: float) -> None:
    start_time, previous_counts = time.monotonic(), (0, 0, 0)
    while previous_counts[-1] < len(logs) and time.monotonic() - start_time < timeout_seconds:
        time.sleep(round_seconds)
        counts = (
            sum(bool(log.round_trips) for log in logs),
            sum(bool(log.policies) for log in logs),
            sum(bool(log.list_applied()) for log in logs),
        )
        if counts != previous_counts:
            message = "{:.0f} s: agents with a reply: {}, a policy: {}, an applied gradient: {}"
            print(message.format(time.monotonic() - start_time, *counts), file=sys.stderr, flush=True)
        previous_counts = counts


def run_slow_link_benchmark(
    delay_seconds: float = 600.0,
    loss_probability: float = 0.1,
    agent_count: int = 12,
    round_seconds: float = 30.0,
    timeout_seconds: float | None = None,
) -> dict[str, Any]:
    """Start new agents behind a relay that delays and drops packets both ways. It takes up to 100 minutes."""
    job = JobConfig(coordinator=create_small_fleet_config(round_seconds=round_seconds))
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fleetgrad-")))
        stack.enter_context(LocalCluster(directory / "cluster", job))
        fleet = SmallFleet(directory / "cluster", directory / "agents")
        relays = [
            stack.enter_context(DelayRelay(replica.udp_port, delay_seconds, loss_probability, seed))
            for seed, replica in enumerate(fleet.replicas)
        ]
        replicas = tuple(
            replace(r, udp_port=relay.port) for r, relay in zip(fleet.replicas, relays, strict=True)
        )
        identities = [fleet.enrol_identity(f"fast-{index}") for index in range(_FAST_AGENT_COUNT)]
        slow_names = [f"slow-{index}" for index in range(agent_count)]
        identities += [fleet.enrol_identity(name, replicas) for name in slow_names]
        runtimes = {
            identity.name: stack.enter_context(
                fleet.create_runtime(identity, compute_seconds=round_seconds / 30)
            )
            for identity in identities
        }
        start_time, logs = time.monotonic(), [fleet.logs[name] for name in slow_names]
        _wait_for_acknowledgements(logs, round_seconds, timeout_seconds or _MAX_ONE_WAY_TRIPS * delay_seconds)
        seconds, version = time.monotonic() - start_time, fleet.client.get_status().version
        agents = [
            _summarize_agent(fleet.logs[name], runtimes[name].get_metered_bytes()) for name in slow_names
        ]
        fleet.verify_logs()
    acknowledged_count = sum(bool(log.list_applied()) for log in logs)
    if not acknowledged_count:
        raise FleetgradError(f"no agent had a gradient applied within {seconds:.0f} s: {agents}")
    dropped_count = sum(relay.dropped_count for relay in relays)
    return {
        "seconds": seconds,
        "seconds_per_version": seconds / version,
        "observed_loss": dropped_count / (dropped_count + sum(relay.forwarded_count for relay in relays)),
        "agents_with_policy": sum(bool(log.policies) for log in logs),
        "agents_with_applied_gradient": acknowledged_count,
        "agents": agents,
    }


if __name__ == "__main__":
    create_benchmark_application(run_slow_link_benchmark)()
