"""The audit's clients, beside `fleetgrad fleet`. Usage: python -m tests.faults.audit.clients --help"""

import contextlib
import json
import shlex
import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import msgspec
import typer

from benchmarks.testbed.clients import ClientGroup
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.store import FileStore
from fleetgrad.agent.transports import UdpTransport
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation.history.events import FORMAT_VERSION, ClientHeader
from fleetgrad.simulation.history.recorder import EventListener
from fleetgrad.storage.archive import Archive
from tests.faults.audit.permissions import DEVICE_LEASE_SECONDS

DEVICE_TIME_SCALE = 360
"""Devices fetch every 10 s, and their lease of 3 hours expires during an outage."""
application = typer.Typer()


@application.command()
def send_hostile_load(provisioning_directory: Path, history_directory: Path, seconds: float):
    """Send 200 requests per second."""
    identities = list(map(read_identity, sorted(provisioning_directory.glob("hostile-*.json"))))
    end_time = time.monotonic() + seconds
    with ClientGroup(identities, history_directory / "hostile.jsonl") as clients:
        clients.send_load(200, lambda: time.monotonic() > end_time)


@application.command()
def run_devices(provisioning_directory: Path, state_directory: Path, history_directory: Path):
    """Run agents with stored state until the process is killed. The history must outlast a power loss."""
    history_directory.mkdir(parents=True, exist_ok=True)
    history_file = (history_directory / f"devices-{time.time_ns()}.jsonl").open("xb", buffering=0)
    history_file.write(msgspec.json.encode(ClientHeader(FORMAT_VERSION, socket.gethostname())) + b"\n")
    listener = EventListener(lambda event: history_file.write(msgspec.json.encode(event) + b"\n"), time.time)

    def get_time():
        return time.monotonic() * DEVICE_TIME_SCALE

    transports = {
        Agent(
            identity,
            get_time(),
            store=FileStore(state_directory / identity.name),
            listener=listener,
            lease_seconds=DEVICE_LEASE_SECONDS * DEVICE_TIME_SCALE,
            get_unix_time=lambda: time.time() * DEVICE_TIME_SCALE,
        ): UdpTransport(identity.replicas)
        for identity in map(read_identity, provisioning_directory.glob("device-*.json"))
    }
    while True:
        time.sleep(0.005)
        for agent, transport in transports.items():
            while isinstance(reply := transport.receive_reply(0), bytes):
                agent.receive(reply, get_time())
            for transmission in agent.poll(get_time()):
                transport.send_request(transmission)


@application.command()
def run_commands(schedule_name: str, cluster_directory: Path, output_path: Path):
    """Run an operator's schedule of schedule.toml, and record each command's interval and exit code."""
    schedule = tomllib.loads(Path(__file__).with_name("schedule.toml").read_text())[schedule_name]
    first_time = time.time()
    with output_path.open("x", buffering=1) as output_file:
        for seconds, command in schedule:
            time.sleep(max(first_time + seconds - time.time(), 0))
            start_time, arguments = time.time(), shlex.split(command)
            program = [sys.executable, "-m", "fleetgrad", *arguments, "--directory", cluster_directory]
            exit_code = subprocess.run(program, check=False).returncode
            print(json.dumps([start_time, time.time(), arguments, exit_code]), file=output_file)


@application.command()
def export_logs(cluster_directory: Path, output_directory: Path):
    """Write each replica's whole log, with the rounds that it has pruned, as an archive for the checkers."""
    output_directory.mkdir()
    for replica in AdminClient(cluster_directory).replicas:
        with contextlib.closing(Archive(output_directory / f"{replica.name}.sqlite")) as archive:
            for page in AdminClient(cluster_directory, replica_name=replica.name).iterate_entry_pages():
                archive.append_entries(page)


if __name__ == "__main__":
    application()
