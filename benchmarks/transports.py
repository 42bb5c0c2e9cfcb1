"""UDP against HTTP under real packet delay and loss, and the agent's meter against the packets.

Run `python -m benchmarks.transports --help` in the checkout.
"""

import contextlib
import itertools
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.testbed.namespaces import enter_sandbox
from benchmarks.testbed.tunnel import LOCAL_HOST, Tunnel, TunnelLink
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.bench.controllers.fleet import AgentLog, SmallFleet, create_small_fleet_config
from fleetgrad.cli.bench import create_benchmark_application
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError

_CONDITIONS = list(itertools.product(("udp", "http"), (0.5, 10.0, 50.0, 100.0), (0.0, 0.1)))
_AGENTS_PER_CONDITION = 6
_MAX_MINUTES = 55
"""The meter forgets what is older than an hour."""


class _LinkedRuntime(NamedTuple):
    runtime: AgentRuntime
    log: AgentLog
    link: TunnelLink


def _summarize_members(members: list[_LinkedRuntime], hours: float) -> dict[str, Any]:
    packet_bytes = sum(member.link.client_bytes for member in members)
    request_count = sum(len(member.log.request_times) for member in members)
    return {
        "bytes_per_hour": round(packet_bytes / len(members) / hours),
        "applied_per_hour": sum(len(member.log.list_applied()) for member in members) / len(members) / hours,
        "answered_share": sum(len(member.log.round_trips) for member in members) / request_count,
        "request_count": request_count,
        "packet_bytes": packet_bytes,
        "metered_bytes": sum(member.runtime.get_metered_bytes() for member in members),
    }


def run_transports_benchmark(minutes: float = 30.0) -> dict[str, Any]:
    """Run real agents on the unscaled clock, in a private network namespace. Needs Linux and /dev/net/tun."""
    if not 0 < minutes <= _MAX_MINUTES:
        raise InputError(f"minutes={minutes} is outside 0 to {_MAX_MINUTES}")
    enter_sandbox()
    members: dict[tuple[str, float, float], list[_LinkedRuntime]] = {
        condition: [] for condition in _CONDITIONS
    }
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as name, contextlib.ExitStack() as stack:
        directory, tunnel = Path(name), stack.enter_context(Tunnel())
        job = JobConfig(coordinator=create_small_fleet_config())
        stack.enter_context(LocalCluster(directory / "cluster", job, hosts=[LOCAL_HOST] * 3))
        fleet = SmallFleet(directory / "cluster", directory / "agents")
        tunnel.server_ports = {port for r in fleet.replicas for port in (r.udp_port, r.http_port)}
        for index, condition in enumerate(_CONDITIONS * _AGENTS_PER_CONDITION):
            transport, *link_settings = condition
            link = tunnel.add_link(*link_settings)
            identity = fleet.enrol_identity(
                f"agent-{index}", tuple(replace(r, host=link.host) for r in fleet.replicas)
            )
            runtime = fleet.create_runtime(identity, transport=transport)
            members[condition].append(_LinkedRuntime(runtime, fleet.logs[identity.name], link))
        for member in itertools.chain(*members.values()):
            stack.enter_context(member.runtime)
        time.sleep(60 * minutes)
        rows = [
            {
                "transport": transport,
                "delay_seconds": delay,
                "loss": loss,
                **_summarize_members(group, minutes / 60),
            }
            for (transport, delay, loss), group in members.items()
        ]
        captured_bytes = sum(member.link.offered_bytes for member in itertools.chain(*members.values()))
        kernel_bytes = tunnel.read_kernel_bytes()
        fleet.verify_logs()
    if abs(captured_bytes - kernel_bytes) > 0.01 * kernel_bytes:
        raise FleetgradError(f"captured_bytes={captured_bytes} disagrees with kernel_bytes={kernel_bytes}")
    return {"captured_bytes": captured_bytes, "kernel_bytes": kernel_bytes, "conditions": rows}


if __name__ == "__main__":
    create_benchmark_application(run_transports_benchmark)()
