"""A local cluster on a set number of cores under generated load, with every acknowledgement verified."""

import os
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain, pairwise
from pathlib import Path

import psutil

from fleetgrad.bench.load_study.generator import Acknowledgement, LoadGenerator
from fleetgrad.config.scenario import Scenario, create_scenario
from fleetgrad.coordinator.entries import Entry, Round, decode_entry
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.cluster.local import LocalCluster
from fleetgrad.simulation.live import create_provisioning
from fleetgrad.simulation.workers import WorkerPool

_RATE_PER_GENERATOR = 4000
_WARM_UP_ROUNDS = 5


@dataclass(frozen=True)
class DecidedRound:
    """A round that closed after the warm-up and was acknowledged before the load ended."""

    close_unix_time: float
    body: Round
    acknowledgements: list[Acknowledgement]


@dataclass(frozen=True)
class Measurement:
    rounds: list[DecidedRound]
    seconds: float
    """From the close of the round before the first to the close of the last."""
    cpu_seconds_by_process: dict[str, float]
    """Over the whole load, summed over replicas."""


def create_load_scenario(submissions_per_round: int, window_rounds: int, round_seconds: float) -> Scenario:
    """The default policy and learner, with as many agents as fill every round's slots."""
    settings = {
        "coordinator.round_seconds": round_seconds,
        "coordinator.min_window_rounds": window_rounds,
        "coordinator.max_window_rounds": window_rounds,
        "fleet.enrolled_count": submissions_per_round * window_rounds,
        "fleet.online_count": submissions_per_round * window_rounds,
    }
    return create_scenario(settings)


def _format_taskset(cores: Sequence[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def sum_cpu_seconds(cluster: LocalCluster) -> dict[str, float]:
    totals: dict[str, float] = {}
    for name in cluster.names:
        for process_name, process in cluster.list_processes(name).items():
            kind = process_name.partition("-")[0]
            totals[kind] = totals.get(kind, 0.0) + sum(process.cpu_times()[:2])
    return totals


def _get_next_close_time(entry: Entry) -> float:
    assert isinstance(entry.body, Round)
    return entry.unix_time + entry.body.next_close_seconds


def _read_round_entries(client: AdminClient) -> list[Entry]:
    return [entry for entry in map(decode_entry, client.read_entries()) if isinstance(entry.body, Round)]


def _match_rounds(entries: list[Entry], acknowledgements: list[Acknowledgement]) -> list[DecidedRound]:
    """Give each round its acknowledgements. Raises FleetgradError unless the log confirms every one."""
    unmatched = {(item.member_index + 1, item.sequence): item for item in acknowledgements}
    rounds = []
    for previous_entry, entry in pairwise(entries):
        assert isinstance(entry.body, Round)
        rounds.append(DecidedRound(_get_next_close_time(previous_entry), entry.body, []))
        for record in decode_manifest(entry.body.manifest):
            if item := unmatched.pop((record.agent_index, record.sequence), None):
                version = entry.step.version if entry.step and record.code == OutcomeCode.APPLIED else 0
                if (item.code, item.version) != (record.code, version) or item.unix_time < entry.unix_time:
                    raise FleetgradError(f"{item} contradicts {record} in entry index={entry.index}")
                rounds[-1].acknowledgements.append(item)
    if unmatched:
        raise FleetgradError(f"{len(unmatched)} acknowledgements are not in the log")
    return rounds


def measure_load(
    scenario: Scenario,
    rate: float,
    round_count: int,
    *,
    replica_count: int,
    gateway_worker_count: int,
    core_count: int,
    shares_cores: bool,
) -> Measurement:
    """Give the cluster `core_count` cores, shared or divided among the replicas, and the load the rest."""
    cores, round_seconds = sorted(os.sched_getaffinity(0)), scenario.coordinator.round_seconds
    if len(cores) < core_count:
        raise FleetgradError(f"the cluster needs core_count={core_count}, but {len(cores)} cores are usable")
    prefixes = {
        f"replica-{index}": _format_taskset(
            cores[:core_count] if shares_cores else cores[index:core_count:replica_count]
        )
        for index in range(replica_count)
    }
    member_indexes, generator_count = range(scenario.fleet.enrolled_count), -int(-rate // _RATE_PER_GENERATOR)
    with (
        tempfile.TemporaryDirectory(prefix="fleetgrad-") as directory,
        LocalCluster(
            Path(directory) / "cluster",
            scenario.job,
            replica_count=replica_count,
            gateway_worker_count=gateway_worker_count,
            command_prefixes=prefixes,
        ) as cluster,
    ):
        client = AdminClient(cluster.layout.directory)
        provisioning = create_provisioning(scenario, client)
        argument_lists = [
            (scenario, provisioning, member_indexes[i::generator_count]) for i in range(generator_count)
        ]
        with WorkerPool(LoadGenerator, argument_lists) as pool:
            client.enrol_devices(provisioning.create_devices(member_indexes, ["load"] * len(member_indexes)))
            for pid in pool.wait_until_started():
                psutil.Process(pid).cpu_affinity(cores[core_count:] or cores)
            while not (entries := _read_round_entries(client)):
                time.sleep(round_seconds)
            # Bursts fill the second half of each round, when the previous one has been acknowledged.
            start_delay = (
                _get_next_close_time(entries[-1]) + 0.4 * round_seconds - time.time()
            ) % round_seconds
            start_unix_time, seconds = (
                time.time() + start_delay,
                (round_count + _WARM_UP_ROUNDS + 2) * round_seconds,
            )
            cpu_seconds_before = sum_cpu_seconds(cluster)
            pool.start_call("run", time.monotonic() + start_delay, seconds, rate / generator_count)
            acknowledgements = list(chain(*pool.wait_for_results()))
            cpu_seconds = {
                kind: total - cpu_seconds_before[kind] for kind, total in sum_cpu_seconds(cluster).items()
            }
        rounds = _match_rounds(_read_round_entries(client), acknowledgements)
    first_time = start_unix_time + (_WARM_UP_ROUNDS - 1) * round_seconds
    last_time = start_unix_time + seconds - 2 * round_seconds
    rounds = [item for item in rounds if first_time <= item.close_unix_time <= last_time]
    if len(rounds) < 2 or not any(item.body.step for item in rounds):
        raise FleetgradError(f"no version was committed: {[item.body.pause_reason for item in rounds][-3:]}")
    return Measurement(rounds[1:], rounds[-1].close_unix_time - rounds[0].close_unix_time, cpu_seconds)
