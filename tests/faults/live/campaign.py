"""A sequence of faults under load, and the check of its history."""

import contextlib
import itertools
import logging
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.testbed.cluster import (
    PROGRESS_TIMEOUT_SECONDS,
    create_load_scenario,
    open_testbed,
)
from benchmarks.testbed.sites import delay_packets
from fleetgrad.config.files import read_toml
from fleetgrad.config.scenario import Scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.simulation.history.checker import check_history
from fleetgrad.simulation.history.findings import CheckReport
from tests.faults.live.catalog import FAULTS
from tests.faults.live.failpoints import Failpoints
from tests.faults.live.injector import Injector
from tests.faults.live.sandbox import Sandbox

_RETAINED_ENTRY_COUNT = 4
"""So few that a replica that was away must repair its archive from a peer."""
_HOSTILE_REQUESTS_PER_CLIENT_SECOND = 1.0
_AGENTS_PER_WORKER = 1000

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class CampaignReport:
    fault_count: int
    max_recovery_seconds: float
    """From the end of a fault until every replica votes and serves a new version."""
    check: CheckReport


def plan_faults(prefixes: Sequence[str], fault_count: int | None, rng: random.Random) -> list[str]:
    """Return shuffled passes over the faults whose name has one of `prefixes`: one pass by default."""
    names = [name for name in FAULTS if name.startswith(tuple(prefixes) or "")]
    if not names:
        raise InputError(
            f"no fault starts with one of prefixes={list(prefixes)}; the faults are {list(FAULTS)}"
        )
    passes = (rng.sample(names, len(names)) for _ in itertools.count())
    return list(itertools.islice(itertools.chain.from_iterable(passes), fault_count or len(names)))


def _create_cluster(
    directory: Path,
    scenario: Scenario,
    sandbox: Sandbox,
    failpoints: dict[str, Failpoints],
    worker_count: int,
) -> LocalCluster:
    prefixes = {n: sandbox.build_command_prefix(n) + failpoints[n].build_command_prefix() for n in failpoints}
    cluster = LocalCluster(
        directory,
        scenario.job,
        hosts=list(sandbox.hosts.values()),
        command_prefixes=prefixes,
        gateway_worker_count=worker_count,
    )
    for name, path in cluster.config_paths.items():
        path.write_bytes(
            msgspec.toml.encode({**read_toml(path), "retained_entry_count": _RETAINED_ENTRY_COUNT})
        )
        sandbox.mount_disk(cluster.configs[name].data_path)
    return cluster


def _inject_fault(injector: Injector, fault_name: str) -> float:
    """Return the seconds that the recovery took."""
    cluster = injector.cluster
    injector.sleep_randomly(2.0)  # any phase of a round
    logger.info("injecting %s", fault_name)
    try:
        FAULTS[fault_name](injector)
        end_time = time.monotonic()
        injector.testbed.wait_for_new_version(cluster.names)
        cluster.wait_until_ready(timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
    except FleetgradError as error:
        states = {name: f"{r.state} {r.detail}" for name, r in cluster.fetch_reports().items()}
        violations = check_history([injector.testbed.history_directory]).list_examples()
        raise FleetgradError(
            f"fault={fault_name}: {error}; replica states: {states}; violations so far: {violations}"
        ) from error
    recovery_seconds = time.monotonic() - end_time
    logger.info("recovered in %.1f s at version=%d", recovery_seconds, injector.testbed.served_version)
    return recovery_seconds


def run_campaign(
    directory: Path,
    fault_names: Sequence[str],
    replica_count: int,
    agent_count: int,
    seed: int,
    gateway_worker_count: int = 1,
    round_trip_seconds: float = 0.0,
) -> CampaignReport:
    """Raises FleetgradError if the cluster stalls or does not recover. Call `enter_sandbox` first."""
    scenario = create_load_scenario(agent_count, seed)
    names = [f"replica-{index}" for index in range(replica_count)]
    sandbox = Sandbox(names)
    failpoints = {name: Failpoints(directory / "failpoints" / name) for name in names}
    cluster = _create_cluster(directory / "cluster", scenario, sandbox, failpoints, gateway_worker_count)
    hostile_count = agent_count // 15
    round_trips = dict.fromkeys(itertools.combinations(sandbox.hosts.values(), 2), round_trip_seconds)
    with (
        delay_packets(round_trips) if round_trip_seconds else contextlib.nullcontext(),
        open_testbed(cluster, directory) as testbed,
    ):
        injector = Injector(testbed, sandbox, failpoints, random.Random(seed))
        with (
            testbed.run_fleet(scenario, worker_count=-(-agent_count // _AGENTS_PER_WORKER)),
            testbed.run_hostile_clients(
                "hostile", hostile_count, hostile_count * _HOSTILE_REQUESTS_PER_CLIENT_SECOND
            ),
        ):
            recovery_seconds = [_inject_fault(injector, fault_name) for fault_name in fault_names]
        return CampaignReport(len(fault_names), max(recovery_seconds), testbed.check_history())
