"""Measures how long a stop, a revocation and a rollback take while two of five replicas are lost.

Run it from the root of the checkout. Each trial prints one JSON line.

    python -m experiments.stop_latency virtual DEVICE_COUNT SEED...
    python -m experiments.stop_latency live DEVICE_COUNT TIME_SCALE COMMAND

Links are those of `tests.agent.stop_latency`. Rounds last a day, so devices only fetch hourly.
The live agents exchange UDP datagrams with a local cluster, and their clocks run at TIME_SCALE.
"""

import json
import socket
import sys
import tempfile
import threading
import time
from dataclasses import replace
from pathlib import Path
from selectors import EVENT_READ, DefaultSelector

import numpy as np

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import Enrolment
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.agent.harness import HOUR, SMALL_SPEC, World
from tests.agent.stop_latency import (
    NatController,
    compute_timely_shares,
    create_devices,
    list_stop_delays,
    measure_stop,
)


def print_trial(delays, **fields):
    seconds = np.sort([delay.seconds for delay in delays])
    timely_share, eventual_share = compute_timely_shares(delays)
    fields |= {f"p{p}_seconds": round(seconds[len(seconds) * p // 100]) for p in (50, 95, 99)}
    shares = {"within_300_s": timely_share, "within_300_s_and_round_trip": eventual_share}
    print(json.dumps({"device_count": len(delays), **fields, **shares}), flush=True)


def run_virtual_trial(device_count, seed, command):
    world = World(SMALL_SPEC, replica_count=5, round_seconds=86_400)
    world.commit_round()
    devices = create_devices(world, device_count, seed)
    world.run_for(1.5 * HOUR)
    world.dead_replicas = {0, 1}
    print_trial(measure_stop(world, devices, command), command=command, seed=seed)


class LiveWorld(World):
    """Runs the devices' events on a scaled wall clock, and carries their datagrams to a real cluster."""

    def __init__(self, client, time_scale):
        self.devices, self.selector, self.sockets = [], DefaultSelector(), {}
        super().__init__(client.get_job().spec, replica_count=5, round_seconds=86_400)
        self.devices.clear()
        self.addresses, self.time_scale = client.list_agent_addresses(), time_scale

    def commit_entry(self, body):
        super().commit_entry(body)
        self.devices += body.devices if isinstance(body, Enrolment) else []

    def deliver_request(self, replica_index, datagram, host, send):
        """The socket is not connected, so a dead replica is silent, as a lost site is."""
        if send not in self.sockets:
            self.sockets[send] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            self.selector.register(self.sockets[send], EVENT_READ, send)
        address = self.addresses[replica_index]
        self.sockets[send].sendto(datagram, (address.host, address.udp_port))

    def run_live(self, seconds):
        start_time, end_time = time.monotonic() - self.now / self.time_scale, self.now + seconds
        while self.now < end_time:
            ready = self.selector.select(0.005)
            self.run_for((time.monotonic() - start_time) * self.time_scale - self.now)
            for key, _ in ready:
                key.data([key.fileobj.recv(2048)])


def run_live_trial(device_count, time_scale, command):
    NatController.record_policy = lambda *arguments: None
    job = JobConfig(coordinator=CoordinatorConfig(round_seconds=86_400, time_scale=time_scale))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster", job, replica_count=5) as cluster,
    ):
        client = AdminClient(cluster.layout.directory)
        world = LiveWorld(client, time_scale)
        devices = create_devices(world, device_count, seed=0)
        server_public_key = client.get_server_key().public_key
        for device in devices:
            device.identity = replace(device.identity, server_public_key=server_public_key)
            device.has_gradients = False
            device.start_agent()
        client.enrol_devices(world.devices)
        client.set_rollout(1.0)
        world.run_live(2400)
        devices, commit_times = [device for device in devices if device.permission_changes[-1][1]], []

        def commit_command():
            cluster.kill_replicas(*cluster.names[3:])
            if command == "stop":
                client.set_rollout(0.0)
            else:
                client.revoke_devices([device.identity.name for device in devices])
            entry = client.read_entry(client.list_admin_entries(1)[0].index)
            commit_times.append(world.now - (time.time() - entry.unix_time) * time_scale)

        threading.Thread(target=commit_command).start()
        world.run_live(1800)
        print_trial(list_stop_delays(devices, commit_times[0]), command=command, time_scale=time_scale)
        print(json.dumps({"unstopped_count": client.summarize_rollout().unstopped_count}))


def main():
    mode, device_count, *arguments = sys.argv[1:]
    if mode == "live":
        run_live_trial(int(device_count), float(arguments[0]), arguments[1])
        return
    for seed in arguments:
        for command in ("stop", "revoke", "rollback"):
            run_virtual_trial(int(device_count), int(seed), command)


if __name__ == "__main__":
    main()
