"""Generated devices connect to two replicas that have no session keys.

    python experiments/overload.py DIRECTORY   # the first call only enrols
    python experiments/overload.py DIRECTORY [--restore]

The third replica is down. The gateways, archivers and admin processes share one core, and the generator
shares the other two with the remaining processes. By default all devices connect at once, and
know no round trip. With `--restore`, the replicas start without a device table, and the devices know their
round trip, use only the live replicas and connect within 10 s. See journal/decisions/overload.md.
"""

import contextlib
import json
import os
import pickle
import shutil
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import typer

from fleetgrad.bench import scale
from fleetgrad.bench.scale_study import worker
from fleetgrad.bench.scale_study.devices import GeneratedFleet
from fleetgrad.bench.scale_study.measurements import Measurements
from fleetgrad.bench.scale_study.population import DeviceKeys, enrol_population
from fleetgrad.config.scenario import create_scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import EMPTY_COOKIE, AnyReply, Refusal, RefusalReason
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.workers import WorkerPool


class Fleet(GeneratedFleet):
    """Like an agent, a connecting device measures each round trip, and follows a late cookie."""

    def _deliver_reply(self, packet: tuple[Any, AnyReply], now: float) -> None:
        attempt, reply = packet
        operation = attempt.operation
        if operation.device.is_connecting:
            operation.device.link.record_round_trip(now - attempt.sent_time)
            is_cookie = isinstance(reply, Refusal) and reply.reason == RefusalReason.ADDRESS_UNVALIDATED
            if is_cookie and operation.device.cookie == EMPTY_COOKIE:
                attempt.number = operation.attempt_count
        super()._deliver_reply(packet, now)


class Worker(worker.GeneratorWorker):
    def __init__(self, *arguments: Any) -> None:
        worker.GeneratedFleet = Fleet
        super().__init__(*arguments)

    def set_cores(self, cores: list[int]) -> None:
        os.sched_setaffinity(0, cores)

    def restore_round_trips(self) -> None:
        for device in self._fleet._groups[0]:
            device.link.record_round_trip(0.1)


def create_template(directory: Path, enrolled_count: int) -> None:
    job = create_scenario({"fleet.enrolled_count": enrolled_count, "fleet.online_count": enrolled_count // 3})
    with LocalCluster(directory, job.job) as cluster:
        client = AdminClient(directory, 120.0, confirms_writes=False)
        enrol_population(client, DeviceKeys.derive_for_cluster(client), enrolled_count, 3)
        client.set_rollout(1.0)
        cluster.wait_until_ready()


def load_settings(directory: Path) -> Any:
    """Return the fleet's settings, the addresses and the replicas' configurations, which it caches."""
    if not (path := directory / "settings.pickle").exists():
        with LocalCluster(directory) as cluster:
            client = AdminClient(directory, 120.0, confirms_writes=False)
            scenario = scale._create_agent_scenario(100, client)
            trainer, keys = scale.PrecomputedTrainer(scenario), DeviceKeys.derive_for_cluster(client)
            payloads, seconds = (
                trainer.create_payloads(np.random.default_rng(0)),
                scenario.coordinator.round_seconds,
            )
            settings = scale.FleetSettings(keys, trainer.basis.spec, payloads, 3, seconds, 1.0, 0, 0)
            path.write_bytes(
                pickle.dumps((settings, client.list_agent_addresses(), [*cluster.configs.values()]))
            )
    return pickle.loads(path.read_bytes())


def assign_cores(cluster: LocalCluster, cores: list[int]) -> None:
    for name in cluster.running_names:
        for process_name, process in cluster.list_processes(name).items():
            is_measured = process_name in ("gateway-0", "archiver", "admin")
            for member in (process, *(process.children(recursive=True) if is_measured else ())):
                with contextlib.suppress(psutil.Error, OSError):
                    for thread in member.threads():
                        os.sched_setaffinity(thread.id, cores[:1] if is_measured else cores[1:])


def sum_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    totals = Counter[str]()
    for name in cluster.running_names:
        for process_name, process in cluster.list_processes(name).items():
            totals[process_name] += sum(process.cpu_times()[:2])
    return totals


def main(
    directory: Path,
    enrolled_count: int = 600_000,
    online_count: int = 120_000,
    seconds: float = 50.0,
    restore: bool = False,
) -> None:
    if not directory.exists():
        create_template(directory, enrolled_count)
        return
    cores = sorted(os.sched_getaffinity(0))[:3]
    settings, addresses, replicas = load_settings(directory)
    settings, step = settings._replace(replica_count=3 - restore, first_counter=int(time.time())), 2
    parts = [range(offset, enrolled_count, step) for offset in range(step)]
    with WorkerPool(Worker, [(settings, addresses, p, online_count // step, False) for p in parts]) as pool:
        for replica in replicas:
            for path in replica.devices_path.glob("session-keys*"):
                path.unlink()
            if restore:
                shutil.rmtree(replica.devices_path, ignore_errors=True)
        with LocalCluster(directory) as cluster:
            cluster.stop_replicas(cluster.names[2])
            cluster.wait_until_ready()
            load = scale._Load(pool, 1.0, lambda: False)
            load.call_workers("set_cores", cores[1:])
            assign_cores(cluster, cores)
            if restore:
                load.call_workers("restore_round_trips")
            cpu_seconds = sum_cpu_seconds(cluster)
            load.call_workers("connect_next_group", load.get_time(), 10.0 * restore)
            total: Measurements = load.run_phase("storm", seconds)
            cpu_seconds = sum_cpu_seconds(cluster) - cpu_seconds
            cluster.kill_replicas(*cluster.running_names)
    times = np.array(total.connection_seconds)
    result = {f"served_in_{t}": (times <= t).sum() / online_count for t in range(10, int(seconds) + 1, 10)}
    result |= total.summarize_latencies(1.0) | {"wrong_reply_count": total.count_wrong_replies()}
    result |= {f"{name}_cpu_seconds": value for name, value in cpu_seconds.items()} | +total.counts
    print(json.dumps({key: value and round(value, 3) for key, value in result.items()}))


if __name__ == "__main__":
    typer.run(main)
