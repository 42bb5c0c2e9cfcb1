"""Millions of devices against a live cluster: steady load, a failure, a stop and a reconnection storm."""

import contextlib
import ctypes
import json
import math
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.bench.scale_study import observations
from fleetgrad.bench.scale_study.agents import RecordingAgents
from fleetgrad.bench.scale_study.devices import FleetSettings
from fleetgrad.bench.scale_study.measurements import (
    SESSION_FIELDS,
    STOP_SECONDS,
    Measurements,
    compute_quantile,
    summarize_stop,
)
from fleetgrad.bench.scale_study.population import DeviceKeys, enrol_population
from fleetgrad.bench.scale_study.worker import GeneratorWorker
from fleetgrad.config.scenario import MAX_HOURS, Scenario, create_scenario
from fleetgrad.coordinator.entries import decode_entry
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.history.checker import check_history
from fleetgrad.simulation.live import adopt_cluster_job
from fleetgrad.simulation.workers import CONTEXT, WorkerPool, count_usable_cores

_PERIOD_SECONDS = 10.0
_SETTLING_ROUNDS = 2
"""After the ramp, until the devices that connected last can reach their slots."""
_DEVICES_PER_PROCESS = 500_000
_CLIENT_TIMEOUT_SECONDS = 120.0


class _Load:
    """The generator's processes, which run in periods. Each period prints one line of JSON to stderr."""

    def __init__(self, pool: WorkerPool, time_scale: float, is_ended: Callable[[], bool]) -> None:
        self._pool, self._time_scale, self._is_ended = pool, time_scale, is_ended
        pool.wait_until_started()
        self._start_time, self.start_unix_time = time.monotonic(), time.time()
        self.call_workers("start_clock", self._start_time)
        self.total = Measurements()

    def get_time(self) -> float:
        return (time.monotonic() - self._start_time) * self._time_scale

    def call_workers(self, method_name: str, *arguments: Any) -> list[Any]:
        self._pool.start_call(method_name, *arguments)
        return self._pool.wait_for_results()

    def run_phase(self, name: str, seconds: float) -> Measurements:
        phase, end_time = Measurements(), self.get_time() + seconds
        while (now := self.get_time()) < end_time and not self._is_ended():
            period = Measurements().add_measurements(
                self.call_workers("run_until", min(now + _PERIOD_SECONDS * self._time_scale, end_time))
            )
            phase.add_measurements([period])
            line = {"phase": name, "unix_time": time.time(), **period.summarize_latencies(self._time_scale)}
            line |= {"version": max(period.policy_digests, default=(None,))[0], **+period.counts}
            line = {key: round(value, 3) if type(value) is float else value for key, value in line.items()}
            print(json.dumps(line), file=sys.stderr, flush=True)
        self.total.add_measurements([phase])
        return phase


def _create_agent_scenario(agent_count: int, client: AdminClient) -> Scenario:
    scenario = create_scenario(
        {
            "hours": MAX_HOURS,
            "fleet.enrolled_count": 3 * agent_count,
            "fleet.online_count": agent_count,
            "fleet.attack": "none",
            "fleet.adversary_fraction": 0,
            "evaluation.episode_count": 1,
            "evaluation.interval_rounds": 1000,
        }
    )
    job = client.get_job().config
    scenario = replace(scenario, environment=job.environment, policy=job.policy)
    return adopt_cluster_job(scenario, client).scenario


def _fail_leader(cluster: LocalCluster, is_silent: bool, stack: contextlib.ExitStack) -> str:
    name = cluster.find_learner_leader() or cluster.find_etcd_leader()
    if is_silent:
        cluster.signal_replica(name, signal.SIGSTOP)
        stack.callback(cluster.kill_replicas, name)
    else:
        cluster.kill_replicas(name)
    return name


def _summarize_storm(storm: Measurements, device_count: int, time_scale: float) -> dict[str, Any]:
    unserved_count = device_count - len(storm.connection_seconds)
    storm.connection_seconds.extend([math.inf] * unserved_count)
    seconds = [compute_quantile(storm.connection_seconds, share, time_scale) for share in (0.5, 0.99, 1)]
    names = "storm_median_seconds", "storm_p99_seconds", "storm_served_seconds"
    return {"storm_agent_count": device_count, "storm_unserved_count": unserved_count} | {
        name: None if value == math.inf else value for name, value in zip(names, seconds, strict=True)
    }


def run_scale_benchmark(
    enrolled: int = 1_000_000,
    online: int = 150_000,
    agents: int = 3000,
    ramp_seconds: float = 120.0,
    steady_seconds: float = 210.0,
    failure_seconds: float = STOP_SECONDS + 60,
    storm_seconds: float = 90.0,
    replicas: int = 5,
    gateway_workers: int = 2,
    silent_failure: bool = False,
    target_round_size: int = 250,
    directory: Path | None = None,
    history: Path | None = None,
    processes: int | None = None,
    shard_index: int = 0,
    shard_count: int = 1,
    enrol_only: bool = False,
) -> dict[str, Any]:
    """Run `online` generated devices with uneven traffic, and `agents` real ones whose history is checked.

    The phases are a ramp, steady load, the leader's failure with a stop of the fleet, and a storm in which
    other devices replace all online ones. A duration of 0 omits a phase. SIGTERM ends the run with a report.
    With `silent_failure` the leader is frozen instead of killed.

    The cluster is local, unless `directory` names a running one that was created with
    `--set fleet.enrolled_count=ENROLLED --set fleet.online_count=ONLINE`. Failures are then up to you.
    To split the load over `shard_count` machines, run it once with `enrol_only`, and then on each machine
    with its `shard_index`. Each reports its share of the devices, and shard 0 sends the stop.
    `history` keeps the real agents' history for `fleetgrad check`.
    """
    if not 0 <= shard_index < shard_count <= online or (shard_count > 1 and directory is None):
        raise InputError(f"{shard_index=} must be below {shard_count=}, and several shards need a directory")
    if enrolled < (2 if storm_seconds else 1) * online:
        raise InputError(f"{enrolled=} is below {online=}, or below twice that, which the storm needs")
    if min(ramp_seconds, steady_seconds, failure_seconds, storm_seconds) < 0:
        raise InputError(f"{ramp_seconds=}, {steady_seconds=}, {failure_seconds=} or {storm_seconds=} is < 0")
    if agents < shard_count or (processes is not None and processes < 1):
        raise InputError(f"{agents=} and {processes=} must be at least 1 for each shard")
    with tempfile.TemporaryDirectory(prefix="fleetgrad-") as temporary, contextlib.ExitStack() as stack:
        history, cluster = history or Path(temporary) / "history", None
        if directory is None:
            settings = {"fleet.enrolled_count": enrolled, "fleet.online_count": online}
            job = create_scenario(settings | {"coordinator.target_round_size": target_round_size}).job
            directory = Path(temporary) / "cluster"
            cluster = LocalCluster(
                directory, job, replica_count=replicas, gateway_worker_count=gateway_workers
            )
            stack.enter_context(cluster)
        client = AdminClient(directory, _CLIENT_TIMEOUT_SECONDS, confirms_writes=False)
        keys, result = DeviceKeys.derive_for_cluster(client), dict[str, Any]()
        if shard_count == 1 or enrol_only:
            result["enrolments_per_second"] = enrol_population(client, keys, enrolled, count_usable_cores())
        if enrol_only:
            return result
        if shard_index == 0:
            client.set_rollout(1.0)
            client.set_rollout(0.5, {"region": "r3"})

        scenario = _create_agent_scenario(agents, client)
        trainer, config = PrecomputedTrainer(scenario), scenario.coordinator
        fleet_settings = FleetSettings(
            keys,
            trainer.basis.spec,
            trainer.create_payloads(np.random.default_rng(shard_index)),
            len(client.replicas),
            config.round_seconds,
            config.time_scale,
            client.get_status().version,
            first_counter=int(time.time()),
        )
        indexes, online_indexes = (range(shard_index, count, shard_count) for count in (enrolled, online))
        step = processes or min(math.ceil(len(online_indexes) / _DEVICES_PER_PROCESS), count_usable_cores())
        shared_arguments = fleet_settings, client.list_agent_addresses()
        argument_lists = [
            (*shared_arguments, indexes[offset::step], len(online_indexes[offset::step]), storm_seconds > 0)
            for offset in range(step)
        ]
        pool = stack.enter_context(WorkerPool(GeneratorWorker, argument_lists))
        has_started, must_end = CONTEXT.RawValue(ctypes.c_bool), CONTEXT.RawValue(ctypes.c_bool)
        agent_pool = stack.enter_context(WorkerPool(RecordingAgents, [(has_started, must_end)]))
        agent_pool.start_call("run_agents", scenario, directory, history, shard_index, shard_count)
        while not has_started.value:
            agent_pool.raise_if_failed()
            time.sleep(0.1)
        first_index = client.get_head_index() + 1
        load = _Load(pool, config.time_scale, lambda: must_end.value)
        handler = signal.signal(signal.SIGTERM, lambda *_: setattr(must_end, "value", True))
        stack.callback(signal.signal, signal.SIGTERM, handler)
        executor = stack.enter_context(ThreadPoolExecutor(1))

        load.call_workers("connect_next_group", 0.0, ramp_seconds)
        load.run_phase("ramp", ramp_seconds + _SETTLING_ROUNDS * config.round_seconds)
        steady_unix_time = time.time()
        resources = [observations.sample_resources(cluster)] if cluster else []
        queries = executor.submit(observations.measure_queries, directory) if shard_index == 0 else None
        result |= load.run_phase("steady", steady_seconds).summarize_latencies(config.time_scale)
        failure_unix_time, stop_command = time.time(), None
        if cluster:
            resources.append(observations.sample_resources(cluster))
            milliseconds = 1000 * (failure_unix_time - steady_unix_time)
            core_counts = {k: v / milliseconds for k, v in (resources[1][0] - resources[0][0]).items()}
            result |= {"steady_core_count": sum(core_counts.values()), "steady_core_counts": core_counts}
            result["max_replica_resident_bytes"] = resources[1][1]
        if failure_seconds and not must_end.value:
            if cluster:
                result["killed_replica"] = executor.submit(_fail_leader, cluster, silent_failure, stack)
            failure = load.run_phase("failure", failure_seconds / 10)
            if shard_index == 0:
                stop_command = executor.submit(observations.measure_command, directory, "rollout set 0")
            failure.add_measurements([load.run_phase("stop", failure_seconds * 9 / 10)])
            result |= {f"failure_{k}": v for k, v in failure.summarize_latencies(config.time_scale).items()}
        storm_unix_time = time.time()
        sessions = np.concatenate(load.call_workers("end_sessions")).reshape(-1, len(SESSION_FIELDS))
        if storm_seconds and not must_end.value:
            load.call_workers("connect_next_group", load.get_time(), 0.0)
            storm = load.run_phase("storm", storm_seconds)
            result |= _summarize_storm(storm, len(online_indexes), config.time_scale)
        end_unix_time, must_end.value = time.time(), True
        [agent_report] = agent_pool.wait_for_results()

        entries = list(map(decode_entry, client.read_entries(first_index)))
        for prefix, start, end in (
            ("", steady_unix_time, failure_unix_time),
            ("failure_", failure_unix_time, storm_unix_time),
            ("storm_", storm_unix_time, end_unix_time),
        ):
            rounds = observations.list_timed_rounds(entries, start, end, config.time_scale)
            summary = observations.summarize_rounds(rounds, end - start)
            if prefix != "storm_":  # its devices replace those that would learn the outcomes
                summary |= load.total.summarize_missed_slots(b.round_index for _, b in rounds if b.step)
            result |= {prefix + key: value for key, value in summary.items() if rounds or not prefix}
        if stop_unix_time := observations.find_stop_unix_time(entries):
            result |= summarize_stop(sessions, (stop_unix_time - load.start_unix_time) * config.time_scale)
        archive_paths = [replica.archive_path for replica in cluster.configs.values()] if cluster else []
        violation_count = check_history([history], archive_paths).violation_count
        result |= {
            "killed_replica": result["killed_replica"].result() if "killed_replica" in result else None,
            "command_seconds": queries and queries.result(),
            "stop_command_seconds": stop_command and stop_command.result(),
            "request_count": load.total.counts["sent"] + agent_report.request_count,
            "mean_bytes_per_online_hour": agent_report.mean_bytes_per_online_hour,
            "counts": dict(sorted((+load.total.counts).items())),
        }
        if (wrong_reply_count := load.total.count_wrong_replies()) or violation_count:
            raise FleetgradError(f"the clients saw {violation_count=} and {wrong_reply_count=}: {result}")
        return result
