"""The audit's clients, beside `fleetgrad fleet`. Usage: python -m tests.faults.audit.clients --help"""

import json
import os
import shlex
import signal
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
from fleetgrad.config.replica import ClusterLayout
from fleetgrad.deployment.creation import read_repository_url
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.log import open_repository
from fleetgrad.repository.stores import open_store
from fleetgrad.simulation.history.events import FORMAT_VERSION, ClientHeader
from fleetgrad.simulation.history.recorder import EventListener
from tests.faults.audit.campaign import export_logs
from tests.faults.audit.records import ADMINISTRATOR, DEVICE_LEASE_SECONDS, DEVICE_TIME_SCALE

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


def run_command(arguments, directory):
    program = [sys.executable, "-m", "fleetgrad", *arguments, "--json", "--directory", directory]
    start_time = time.time()
    result = subprocess.run(program, capture_output=True, text=True, check=False)
    return {
        "start_time": start_time,
        "end_time": time.time(),
        "arguments": arguments,
        "exit_code": result.returncode,
        "output": json.loads(result.stdout or "null"),
        "error": result.stderr,
    }


@application.command()
def run_commands(schedule_name: str, cluster_directory: Path, output_path: Path, repository_process_id: int):
    """Run an operator's schedule of schedule.toml. Record each command, and then the repository's head."""
    schedule = tomllib.loads(Path(__file__).with_name("schedule.toml").read_text())[schedule_name]
    layout, is_frozen, first_time = ClusterLayout(cluster_directory), False, time.time()
    store = open_store(read_repository_url(layout))
    repository = open_repository(store, read_recovery_key(layout.recovery_key_path))
    with output_path.open("x", buffering=1) as output_file:
        for seconds, command, *operators in schedule:
            time.sleep(max(first_time + seconds - time.time(), 0))
            if command in ("freeze_repository", "thaw_repository"):
                is_frozen = command == "freeze_repository"
                os.kill(repository_process_id, signal.SIGSTOP if is_frozen else signal.SIGCONT)
                continue
            [operator], arguments = operators or [ADMINISTRATOR], shlex.split(command)
            if arguments[:2] == ["operators", "add"]:
                arguments += ["--output-directory", str(cluster_directory / arguments[2])]
            record = run_command(arguments, cluster_directory / operator)
            repository_index = 0 if is_frozen else repository.read_head().head_index
            record |= {"operator": operator, "repository_index": repository_index}
            print(json.dumps(record), file=output_file)


@application.command("export-logs")
def write_logs(cluster_directory: Path, output_directory: Path):
    """Write each replica's whole log, with the rounds that it has pruned, and the current server key."""
    export_logs.export_logs(cluster_directory, output_directory)


if __name__ == "__main__":
    application()
