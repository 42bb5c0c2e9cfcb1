"""A replacement of the server key under the load of `bench scale`, with a replica killed part-way.

    python -m experiments.key_replacement DIRECTORY --enrolled 10000000 --online 150000

The cluster in DIRECTORY is created and enrolled once. The generated devices ask for the certificate as agents
do. Each line of output is JSON. See journal/decisions/offline-root-key.md.
"""

import argparse
import contextlib
import json
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from fleetgrad.agent.link import Link
from fleetgrad.agent.planner import SlotPlanner
from fleetgrad.bench import scale
from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.bench.scale_study import devices, worker
from fleetgrad.bench.scale_study.population import DeviceKeys, create_labels, format_device_name
from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator.entries import Device, KeyAction, KeyChange, Round, decode_entry
from fleetgrad.deployment.key_replacement import replace_server_key, set_root_key
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.root_key import read_root_key
from fleetgrad.protocol import certificates
from fleetgrad.protocol.envelope import read_request_nonce
from fleetgrad.protocol.messages import EMPTY_COOKIE
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.workers import WorkerPool


class FollowingFleet(devices.GeneratedFleet):
    """Sessions do not end, so that every device that had the old key is measured."""

    def start_following(self, root, generation):
        self._root, self._generation, self._new_keys = root, generation, None
        self._silent_devices, self._certificate_requests = {}, {}
        self._key_times, self.follow_times = {}, []

    def _replace_device(self, device, now):
        pass

    def _create_request(self, device):
        request = super()._create_request(device)
        if device.download:
            request.root_fingerprint = self._root.fingerprint
        return request

    def _send_attempt(self, operation, now):
        device = operation.device
        if device.is_online and not operation.is_complete and device not in self._silent_devices:
            self._silent_devices[device] = now
            seconds = device.link.timeout_seconds
            self.timers.add_timer(now + 2 * seconds, self._ask_for_certificate, (device, now, seconds))
        super()._send_attempt(operation, now)

    def _ask_for_certificate(self, arguments, now):
        device, start_time, seconds = arguments
        if self._silent_devices.get(device) == start_time:
            next_arguments = device, start_time, max(min(2 * seconds, 240), seconds)
            self.timers.add_timer(now + seconds, self._ask_for_certificate, next_arguments)
            self._cross_link(device, self._transmit_certificate_request, device, now)

    def _transmit_certificate_request(self, device, now):
        self._certificate_requests[nonce := os.urandom(12)] = device
        self.measurements.counts["certificate_request"] += 1
        datagram = certificates.encode_certificate_request(self._generation, nonce)
        self._transmit(device.index, self._rng.randrange(self._settings.replica_count), datagram)

    def receive_datagram(self, datagram, now):
        if not datagram.startswith(certificates.CERTIFICATE_TYPE):
            super().receive_datagram(datagram, now)
        elif data := certificates.read_certificate_data(datagram):
            if self._new_keys is None:
                public_key = self._root.verify_certificate(data, self._generation).server_public_key
                self._new_keys = replace(self._settings.keys, server_public_key=public_key)
            if device := self._certificate_requests.pop(read_request_nonce(datagram), None):
                self._cross_link(device, self._follow_certificate, device, now)

    def _follow_certificate(self, old_device, now):
        """A new object stands for the agent's new state, so replies to the old one are discarded."""
        if not old_device.is_online or old_device.index in self._key_times:
            return
        old_device.is_online, self._key_times[old_device.index] = False, now
        self._silent_devices.pop(old_device, None)
        link = Link(self._settings.replica_count, self._rng)
        device = replace(
            old_device,
            keys=self._new_keys.derive_session_keys(old_device.index),
            link=link,
            planner=SlotPlanner(link, 0.4, self._rng),
            is_online=True,
            is_connecting=True,
            cookie=EMPTY_COOKIE,
            sequence=0,
            plan_time=math.inf,
            download=None,
        )
        self._online_devices.discard(old_device)
        self._online_devices.add(device)
        self._start_download(device, now)

    def _deliver_reply(self, packet, now):
        self._silent_devices.pop(packet[0].operation.device, None)
        super()._deliver_reply(packet, now)

    def _complete_download(self, attempt, reply, version, now):
        device = attempt.operation.device
        if device.is_connecting and device.index in self._key_times:
            self.follow_times.append((self._key_times[device.index], now, 2 * device.delay))
            self.measurements.counts["followed"] += 1
        super()._complete_download(attempt, reply, version, now)


class FollowingWorker(worker.GeneratorWorker):
    fleet_type = FollowingFleet

    def __init__(self, root, generation, *arguments):
        worker.GeneratedFleet = self.fleet_type
        super().__init__(*arguments)
        self._fleet.start_following(root, generation)

    def list_follow_times(self):
        return self._fleet.follow_times


def print_line(**fields):
    print(json.dumps({"unix_time": round(time.time(), 1), **fields}), flush=True)


def enrol_devices(client, keys, enrolled_count, keyed_count):
    """Only the first `keyed_count` can connect. The others' random public keys cost a replica the same."""

    def create_device(index):
        public_key = keys.derive_public_keys([index]) if index < keyed_count else os.urandom(31) + b"\1"
        return Device(format_device_name(index), public_key, create_labels(index))

    if not client.find_devices([format_device_name(0)]):
        client.enrol_devices(map(create_device, range(enrolled_count)))
        print_line(event="enrolled")


def replace_key(cluster, client, arguments):
    start_time = time.monotonic()
    reach = client.count_key_reach()
    print_line(event="preview", seconds=time.monotonic() - start_time, reach=repr(reach))
    with ThreadPoolExecutor(1) as executor:
        root_key, generation = (
            read_root_key(cluster.layout.root_key_path),
            client.get_key_status().key_generation,
        )
        command = executor.submit(replace_server_key, client, root_key, not arguments.now)
        while (status := client.get_key_status()).key_generation == generation:
            if "preparing" in status.replicas.values():
                break
        cluster.kill_replicas(victim := cluster.find_learner_leader())
        print_line(event="killed", name=victim)
        print_line(event="replaced", status=repr(command.result()), seconds=time.monotonic() - start_time)
    return victim


def summarize_run(client, load, first_index, online_count):
    entries = list(map(decode_entry, client.read_entries(first_index)))
    [switch_time] = [
        entry.unix_time
        for entry in entries
        if isinstance(entry.body, KeyChange) and entry.body.action is KeyAction.REPLACEMENT
    ]
    for entry in entries:
        if isinstance(body := entry.body, Round):
            seconds = round(entry.unix_time - switch_time)
            print_line(event="round", seconds=seconds, row_count=body.row_count, pause=body.pause_reason)
    times = np.array([row for rows in load.call_workers("list_follow_times") for row in rows]).reshape(-1, 3)
    is_fast = times[:, 2] <= 20
    served_seconds = times[:, 1] - (switch_time - load.start_unix_time)
    for name, values in [
        ("served_seconds", served_seconds[is_fast]),
        ("leaseless_seconds", (times[:, 1] - times[:, 0])[is_fast]),
        ("leaseless_seconds_without_delay", (times[:, 1] - times[:, 0])[times[:, 2] == 0]),
    ]:
        print_line(event=name, count=len(values), quantiles=np.quantile(values, [0.5, 0.95, 0.99]).tolist())
    print_line(
        event="end",
        followed_share=len(times) / online_count,
        wrong_reply_count=load.total.count_wrong_replies(),
        reach=repr(client.count_key_reach()),
        replicas=client.get_key_status().replicas,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--enrolled", type=int, default=1_000_000)
    parser.add_argument("--online", type=int, default=50_000)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--gateway-workers", type=int, default=2)
    parser.add_argument("--now", action="store_true", help="as in `keys replace`")
    parser.add_argument("--enrol-only", action="store_true")
    arguments = parser.parse_args()
    settings = {"fleet.enrolled_count": arguments.enrolled, "fleet.online_count": arguments.online}
    job = create_scenario(settings).job
    with contextlib.ExitStack() as stack:
        cluster = LocalCluster(arguments.directory, job, gateway_worker_count=arguments.gateway_workers)
        stack.enter_context(cluster)
        client = AdminClient(arguments.directory, 120.0, confirms_writes=False)
        set_root_key(client, cluster.layout.root_key_path)
        keys, status = DeviceKeys.derive_for_cluster(client), client.get_key_status()
        enrol_devices(client, keys, arguments.enrolled, arguments.enrolled // 20)
        if arguments.enrol_only:
            return
        client.set_rollout(1.0)
        client.configure_training({"min_active_agents": job.coordinator.min_active_agents})
        scenario = scale._create_agent_scenario(1, client)
        trainer, config = PrecomputedTrainer(scenario), scenario.coordinator
        payloads, version = trainer.create_payloads(np.random.default_rng(0)), client.get_status().version
        fleet_settings = devices.FleetSettings(
            keys, trainer.basis.spec, payloads, 3, config.round_seconds, 1.0, version, int(time.time())
        )
        shared = status.root, status.key_generation, fleet_settings, client.list_agent_addresses()
        shards = [
            range(offset, arguments.online, arguments.processes) for offset in range(arguments.processes)
        ]
        pool = stack.enter_context(WorkerPool(FollowingWorker, [(*shared, s, len(s), False) for s in shards]))
        load, first_index = scale._Load(pool, 1.0, lambda: False), client.get_head_index() + 1
        load.call_workers("connect_next_group", 0.0, 90.0)
        load.run_phase("ramp", 180)
        executor = stack.enter_context(ThreadPoolExecutor(1))
        command = executor.submit(replace_key, cluster, client, arguments)
        while not command.done():
            load.run_phase("preparation", 5)
        load.run_phase("following", 120)
        cluster.start_replica(command.result())
        load.run_phase("restart", 210)
        summarize_run(client, load, first_index, arguments.online)


if __name__ == "__main__":
    main()
