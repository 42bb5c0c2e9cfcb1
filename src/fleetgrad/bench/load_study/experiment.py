"""A local cluster on a set number of cores under generated load, with every acknowledgement verified."""

import math
import os
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import chain, pairwise
from pathlib import Path

import psutil

from fleetgrad.bench.load_study.generator import Acknowledgement, LoadGenerator
from fleetgrad.bench.load_study.utilization import Utilization, sample_runnable_shares
from fleetgrad.config.scenario import Scenario, create_scenario
from fleetgrad.coordinator.entries import Entry, Round, decode_entry
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.selection import MAX_ROWS_PER_ROUND
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.live import create_provisioning
from fleetgrad.simulation.shard import format_member_name
from fleetgrad.simulation.workers import WorkerPool

_RATE_PER_GENERATOR = 4000
_MIN_WARM_UP_ROUNDS = 5
_MIN_WARM_UP_SECONDS = 10.0
"""Every agent's first request costs a key exchange, however short the rounds are."""


@dataclass(frozen=True)
class DecidedRound:
    """A round that closed after the warm-up and before the load ended."""

    close_unix_time: float
    entry_unix_time: float
    body: Round
    acknowledgements: list[Acknowledgement]


@dataclass(frozen=True)
class Measurement:
    rounds: list[DecidedRound]
    seconds: float
    """From the close before the first round to that of the last, or longer if the next one is overdue."""
    cpu_seconds_by_process: dict[str, float]
    """Over the whole load, without the final queries for outcomes, summed over replicas."""
    utilization: Utilization


def create_load_scenario(submissions_per_round: int, window_rounds: int, round_seconds: float) -> Scenario:
    """The default policy and learner, with as many agents as fill every round's slots."""
    settings = {
        "coordinator.round_seconds": round_seconds,
        # The sample size then exceeds the load, so that every slot counts.
        "coordinator.target_round_size": math.ceil(submissions_per_round / 8),
        "coordinator.min_window_rounds": window_rounds,
        "coordinator.max_window_rounds": window_rounds,
        "fleet.enrolled_count": submissions_per_round * window_rounds,
        "fleet.online_count": submissions_per_round * window_rounds,
    }
    return create_scenario(settings)


class _BusyProcess:
    def __init__(self) -> None:
        os.setsid()  # Linux's autogroup would otherwise give all of them the share of one process

    def spin_for(self, seconds: float) -> None:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            pass


def _format_taskset(cores: Sequence[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def sum_cpu_seconds(cluster: LocalCluster) -> dict[str, float]:
    totals: dict[str, float] = {}
    for name in cluster.names:
        for process_name, process in cluster.list_processes(name).items():
            kind = process_name.partition("-")[0]
            for member in [process, *(process.children() if kind == "learner" else ())]:
                totals[kind] = totals.get(kind, 0.0) + sum(member.cpu_times()[:2])
    return totals


def require_committed_versions(rounds: Sequence[Round]) -> None:
    """Raise FleetgradError if `rounds` is empty or has a pause, whose timing omits the learning step."""
    pause_reasons = [body.pause_reason for body in rounds if body.step is None]
    if pause_reasons or not rounds:
        raise FleetgradError(
            f"committed_versions={len(rounds) - len(pause_reasons)} in round_count={len(rounds)}; "
            f"the first pause reasons are {pause_reasons[:3]}"
        )


def _get_next_close_time(entry: Entry) -> float:
    assert isinstance(entry.body, Round)
    return entry.unix_time + entry.body.next_close_seconds


def _read_round_entries(client: AdminClient) -> list[Entry]:
    return [entry for entry in map(decode_entry, client.read_entries()) if isinstance(entry.body, Round)]


def _match_rounds(
    entries: list[Entry], acknowledgements: list[Acknowledgement], agent_indexes: Sequence[int]
) -> list[DecidedRound]:
    """Give each round its acknowledgements. Raises FleetgradError unless the log confirms every one.

    `agent_indexes` has that of each member, since a large enrolment does not keep the members' order.
    """
    unmatched = {(agent_indexes[item.member_index], item.sequence): item for item in acknowledgements}
    rounds = []
    for previous_entry, entry in pairwise(entries):
        assert isinstance(entry.body, Round)
        rounds.append(DecidedRound(_get_next_close_time(previous_entry), entry.unix_time, entry.body, []))
        for record in decode_manifest(entry.body.manifest):
            if item := unmatched.pop((record.agent_index, record.sequence), None):
                version = entry.step.version if entry.step and record.code == OutcomeCode.APPLIED else 0
                if (item.code, item.version) != (record.code, version) or item.unix_time < entry.unix_time:
                    raise FleetgradError(f"{item} contradicts {record} in entry index={entry.index}")
                rounds[-1].acknowledgements.append(item)
    if unmatched:
        raise FleetgradError(f"{len(unmatched)} acknowledgements are not in the log")
    return rounds


def _sample_processes(
    cluster: LocalCluster, generators: list[psutil.Process], start_unix_time: float, end_unix_time: float
) -> tuple[float, float, float]:
    """Return the cluster's busy core count, and the runnable shares of the busiest gateway and generator."""
    gateways = [
        process
        for name in cluster.names
        for process_name, process in cluster.list_processes(name).items()
        if process_name.startswith("gateway")
    ]
    time.sleep(max(start_unix_time - time.time(), 0))
    start_time, cpu_seconds_before = time.monotonic(), sum(sum_cpu_seconds(cluster).values())
    shares = sample_runnable_shares(gateways + generators, end_unix_time)
    seconds, cpu_seconds = time.monotonic() - start_time, sum(sum_cpu_seconds(cluster).values())
    busy_core_count = (cpu_seconds - cpu_seconds_before) / seconds
    return busy_core_count, max(shares[: len(gateways)]), max(shares[len(gateways) :])


def measure_load(
    scenario: Scenario,
    rate: float,
    round_count: int,
    *,
    replica_count: int,
    gateway_worker_count: int,
    core_count: int,
    shares_cores: bool,
    loaded_replica_count: int | None = None,
    min_generator_count: int = 1,
    allows_pauses: bool = False,
    has_busy_processes: bool = False,
) -> Measurement:
    """Give the cluster `core_count` cores, shared or divided among the replicas, and the load the rest.

    Only the first `loaded_replica_count` replicas get requests. The default is all.
    Unless `allows_pauses` is set, a paused round raises FleetgradError.
    """
    cores, round_seconds = sorted(os.sched_getaffinity(0)), scenario.coordinator.round_seconds
    if len(cores) < core_count:
        raise FleetgradError(f"the cluster needs core_count={core_count}, but {len(cores)} cores are usable")
    prefixes = {
        f"replica-{index}": _format_taskset(
            cores[:core_count] if shares_cores else cores[index:core_count:replica_count]
        )
        for index in range(replica_count)
    }
    member_indexes = range(scenario.fleet.enrolled_count)
    generator_count = max(math.ceil(rate / _RATE_PER_GENERATOR), min_generator_count)
    warm_up_rounds = max(_MIN_WARM_UP_ROUNDS, math.ceil(_MIN_WARM_UP_SECONDS / round_seconds))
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
        provisioning = replace(provisioning, replicas=provisioning.replicas[:loaded_replica_count])
        argument_lists = [
            (scenario, provisioning, member_indexes[i::generator_count]) for i in range(generator_count)
        ]
        busy_cores = [[core] for core in cores[:core_count] if has_busy_processes]
        with (
            WorkerPool(LoadGenerator, argument_lists) as pool,
            WorkerPool(_BusyProcess, [()] * len(busy_cores), busy_cores) as busy_pool,
        ):
            client.enrol_devices(provisioning.create_devices(member_indexes, ["load"] * len(member_indexes)))
            generators = [psutil.Process(pid) for pid in pool.wait_until_started()]
            for generator in generators:
                generator.cpu_affinity(cores[core_count:] or cores)
            while not (entries := _read_round_entries(client)):
                time.sleep(round_seconds)
            # Bursts fill the second half of each round, when the previous one has been acknowledged.
            start_delay = (
                _get_next_close_time(entries[-1]) + 0.4 * round_seconds - time.time()
            ) % round_seconds
            seconds = (round_count + warm_up_rounds + 2) * round_seconds
            first_time = time.time() + start_delay + (warm_up_rounds - 1) * round_seconds
            last_time = first_time + (round_count + 1) * round_seconds
            cpu_seconds_before = sum_cpu_seconds(cluster)
            busy_pool.start_call("spin_for", start_delay + seconds)
            pool.start_call(
                "run", start_time := time.monotonic() + start_delay, seconds, rate / generator_count
            )
            busy_core_count, gateway_share, generator_share = _sample_processes(
                cluster, generators, first_time + round_seconds, last_time
            )
            time.sleep(max(start_time + seconds - time.monotonic(), 0))
            cpu_seconds = {
                kind: total - cpu_seconds_before[kind] for kind, total in sum_cpu_seconds(cluster).items()
            }
            acknowledgements = list(chain(*pool.wait_for_results()))
        records = client.find_devices(names := list(map(format_member_name, member_indexes)))
        agent_indexes = [records[name].agent_index for name in names]
        rounds = _match_rounds(_read_round_entries(client), acknowledgements, agent_indexes)
    rounds = [item for item in rounds if first_time <= item.close_unix_time <= last_time]
    require_committed_versions([item.body for item in rounds[1:] if item.body.step or not allows_pauses])
    learner_seconds = sum(item.entry_unix_time - item.close_unix_time for item in rounds[:-1])
    # A round that is still open when the load ends has taken time too.
    end_time = max(rounds[-1].close_unix_time, last_time - round_seconds)
    rounds, seconds = rounds[1:], end_time - rounds[0].close_unix_time
    utilization = Utilization(
        cores=busy_core_count / core_count,
        learner=learner_seconds / seconds,
        gateways=gateway_share,
        round_size=sum(item.body.row_count for item in rounds) / (len(rounds) * MAX_ROWS_PER_ROUND),
        load_generators=generator_share,
    )
    return Measurement(rounds, seconds, cpu_seconds, utilization)
