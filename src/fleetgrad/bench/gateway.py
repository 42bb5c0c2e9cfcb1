"""Requests per CPU second of one real gateway worker, under the traffic of a large fleet.

The benchmark takes the learner's place in a real cluster. It seals a burst of requests, sends it to one
worker over loopback, and checks the replies before the next burst. The worker's CPU time includes those
pauses, its time in the kernel, its confirmations of the head, and following the log.
"""

import asyncio
import contextlib
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np

from fleetgrad.bench.gateway_study.devices import BenchmarkDevice, CheckedFleet, Operation
from fleetgrad.bench.gateway_study.history import VERSIONS_PER_HOUR, GeneratedHistory, write_history
from fleetgrad.bench.gateway_study.transport import BurstTransport
from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.server.connections import create_session, fetch_document, open_commit_log
from fleetgrad.server.gateway.key_table import KeyTable
from fleetgrad.server.gateway.peer_api import STATUS_PATH, GatewayStatus
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage.archive import Archive

_HOURLY_COUNTS = {"poll": 18.0, "fetch": 2.0, "submission": 0.24, "return": 0.5}
"""Of an honest device among 1,500,000, with sessions of two hours. Each submission is also queried."""
_HOSTILE_SHARE = 0.2
"""Of the devices, and of the operations."""
_CATCH_UP_LAGS = range(3 * VERSIONS_PER_HOUR, 18 * VERSIONS_PER_HOUR)
"""A longer catch-up has over 64 parts, so it would wait for the device's rate limit."""
_ONLINE_DEVICES_PER_BASE = 40
_MAX_ACTIVITY_RATIO = 4.0
"""Keeps the busiest honest device within its rate limit."""
_BURST_SIZE = 4000
_CATCH_UP_BURST_SIZE = 500
_ROUND_COUNT = 4
_MAX_ATTEMPT_COUNT = 100
_MAX_ONLINE_COUNT = 200_000


async def _fetch_request_counts(config: ReplicaConfig) -> Counter[str]:
    url = f"https://{config.address.host}:{config.address.gateway_ports[0]}{STATUS_PATH}"
    async with create_session(config) as session:
        if (status := await fetch_document(session, url, GatewayStatus, 10.0)) is None:
            raise FleetgradError(f"the worker did not answer at {url=}")
    return Counter(status.request_counts)


async def _append_entry(config: ReplicaConfig, index: int, entry: bytes) -> None:
    async with open_commit_log(config) as log:
        if not await log.append(index, entry):
            raise FleetgradError(f"the log refused the only writer's entry at index={index}")


def _load_devices(config: ReplicaConfig, device_count: int) -> list[BenchmarkDevice]:
    """Complete the replica's table of keys, as its worker would after the enrolment, and use those keys."""
    with (
        contextlib.closing(Archive(config.archive_path, read_only=True)) as archive,
        contextlib.closing(KeyTable(config.session_keys_path, load_server_private_key(config))) as table,
    ):
        records = archive.agents.find_agents("agent_index", list(range(1, device_count + 1))).values()
        return [BenchmarkDevice(r.agent_index, compute_agent_id(r.name), table.get_keys(r)) for r in records]


class _Experiment:
    def __init__(
        self,
        cluster: LocalCluster,
        transport: BurstTransport,
        history: GeneratedHistory,
        devices: list[BenchmarkDevice],
        online_count: int,
        seed: int,
    ) -> None:
        self._config = cluster.configs[cluster.names[0]]
        self._worker = cluster.list_processes(self._config.name)["gateway-0"]
        self._transport, self._history, self._devices = transport, history, devices
        self._online_count = online_count
        self._hostile_count = round(online_count * _HOSTILE_SHARE)
        self._returning_devices = iter(devices[online_count:])
        self._rng = np.random.default_rng(seed)
        weights = np.minimum(
            self._rng.lognormal(size=online_count - self._hostile_count), _MAX_ACTIVITY_RATIO
        )
        self._honest_weights = weights / weights.sum()
        stride = max(len(_CATCH_UP_LAGS) * _ONLINE_DEVICES_PER_BASE // online_count, 1)
        self._base_versions = history.state.version - np.array(_CATCH_UP_LAGS[::stride])
        """Those of the returning devices. A small fleet has fewer, and the default has all."""
        self.fleet = CheckedFleet(history)

    def read_cpu_seconds(self) -> float:
        return float(sum(self._worker.cpu_times()[:2]))

    def read_request_counts(self) -> Counter[str]:
        return asyncio.run(_fetch_request_counts(self._config))

    def complete_operations(self, operations: Iterable[Operation], burst_size: int = _BURST_SIZE) -> None:
        operations, unfinished = iter(operations), list[Operation]()
        while burst := [*unfinished, *islice(operations, burst_size - len(unfinished))]:
            attempts = [self.fleet.seal_operation(operation) for operation in burst]
            replays = [attempt for attempt in attempts if attempt.operation.is_hostile]
            self._transport.exchange_burst(attempts + replays)
            unfinished = [
                attempt.operation
                for attempt in attempts
                if not (self.fleet.check_attempt(attempt) or attempt.operation.is_hostile)
            ]
            for operation in unfinished:
                if operation.attempt_count == _MAX_ATTEMPT_COUNT:
                    raise FleetgradError(f"no answer in {_MAX_ATTEMPT_COUNT} attempts: {operation.request}")

    def measure_microseconds(self, operations: list[Operation], burst_size: int = _BURST_SIZE) -> float:
        """Return the worker's CPU time for each of `operations`, with all of its requests."""
        start_seconds = self.read_cpu_seconds()
        self.complete_operations(operations, burst_size)
        return (self.read_cpu_seconds() - start_seconds) / len(operations) * 1e6

    def measure_polls(self) -> float:
        return self.measure_microseconds(
            list(map(self.fleet.create_poll, self._devices[: self._online_count]))
        )

    def measure_catch_ups(self) -> float:
        """Download the update from each base version."""
        lags = (self._history.state.version - self._rng.permutation(self._base_versions)).tolist()
        devices = [next(self._returning_devices) for _ in lags]
        self.complete_operations(map(self.fleet.create_poll, devices))
        operations = list(map(self.fleet.create_fetch, devices, lags))
        return self.measure_microseconds(operations, _CATCH_UP_BURST_SIZE)

    def commit_round(self) -> list[Operation]:
        """Apply the pending submissions, and return their devices' queries."""
        records, self.fleet.pending_records = self.fleet.pending_records, []
        entry = self._history.decide_submissions(records)
        asyncio.run(_append_entry(self._config, self._history.state.head_index, entry))
        return [self.fleet.create_query(self._devices[r.agent_index - 1], r) for r in records]

    def iterate_operations(self, request_count: int) -> Iterator[Operation]:
        """A hostile operation is sent twice, and a few hostile devices send most of them."""
        rng, fleet = self._rng, self.fleet
        hourly_counts = np.array(list(_HOURLY_COUNTS.values()))
        shares = np.append(hourly_counts / hourly_counts.sum() * (1 - _HOSTILE_SHARE), _HOSTILE_SHARE / 2)
        count = round(request_count * shares.sum())
        kinds = rng.choice([*_HOURLY_COUNTS, "hostile"], count, p=shares / shares.sum()).tolist()
        honest_indexes = self._hostile_count + rng.choice(
            len(self._honest_weights), count, p=self._honest_weights
        )
        hostile_indexes = (self._hostile_count ** rng.random(count)).astype(int) - 1
        lags = rng.integers(1, HORIZON_ROUNDS + 1, count).tolist()
        for kind, honest_index, hostile_index, lag in zip(
            kinds, honest_indexes.tolist(), hostile_indexes.tolist(), lags, strict=True
        ):
            device = self._devices[hostile_index if kind == "hostile" else honest_index]
            if kind == "hostile":
                yield fleet.create_fetch(device, lag, True) if lag % 2 else fleet.create_poll(device, True)
            elif kind == "poll":
                yield fleet.create_poll(device)
            elif kind == "fetch":
                yield fleet.create_fetch(device, lag)
            elif kind == "submission":
                yield fleet.create_submission(device)
            else:
                catch_up_lag = self._history.state.version - int(rng.choice(self._base_versions))
                yield fleet.create_fetch(next(self._returning_devices), catch_up_lag)

    def measure_traffic(self, request_count: int) -> dict[str, Any]:
        start_counts, start_seconds = self.read_request_counts(), self.read_cpu_seconds()
        for _ in range(_ROUND_COUNT):
            self.complete_operations(self.iterate_operations(request_count // _ROUND_COUNT))
            self.complete_operations(self.commit_round())
        cpu_seconds = self.read_cpu_seconds() - start_seconds
        request_counts = self.read_request_counts() - start_counts
        return {
            "requests_per_core_second": request_counts.total() / cpu_seconds,
            "request_count": request_counts.total(),
            "cpu_seconds": cpu_seconds,
            "request_counts": dict(request_counts),
        }


def run_gateway_benchmark(requests: int = 300_000, online: int = 75_000, seed: int = 0) -> dict[str, Any]:
    """Report the requests per CPU second of one gateway worker, and check every reply.

    The `online` devices poll, fetch, submit and query, and a fifth repeat their requests. Others return after
    3 to 18 hours. The default is one of 20 workers with 1,500,000 devices online.
    """
    if not (100 <= online <= _MAX_ONLINE_COUNT and 1000 <= requests <= 10 * online):
        raise InputError(
            f"{online=} must be 100 to {_MAX_ONLINE_COUNT}, and {requests=} must be 1000 to 10 times that"
        )
    device_count = online + 2 * len(_CATCH_UP_LAGS) + requests // 40 + 100
    with tempfile.TemporaryDirectory() as temporary:
        history = write_history(archive_path := Path(temporary) / "history.sqlite", device_count, seed)
        with LocalCluster(Path(temporary) / "cluster", archive_path) as cluster:
            config = cluster.configs[cluster.names[0]]
            with contextlib.closing(Archive(config.archive_path, read_only=True)) as archive:
                history.state = archive.state
            with BurstTransport((config.address.host, config.address.agent_udp_port)) as transport:
                devices = _load_devices(config, device_count)
                experiment = _Experiment(cluster, transport, history, devices, online, seed)
                costs = {
                    "first_contact_microseconds": experiment.measure_polls(),
                    "poll_microseconds": experiment.measure_polls(),
                    "uncached_catch_up_microseconds": experiment.measure_catch_ups(),
                }
                traffic = experiment.measure_traffic(requests)
                costs["catch_up_microseconds"] = experiment.measure_catch_ups()
    return traffic | costs | {"checked_reply_count": experiment.fleet.reply_counts.total()}
