"""The C program or the Python agent against an in-memory gateway, whose exchanges a test scripts."""

import json
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import time
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import numpy as np

from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import Identity, ReplicaAddress, write_identity
from fleetgrad.coordinator.entries import Device, Enrolment, Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol.codec import decode_reply
from fleetgrad.protocol.envelope import SessionKeys, derive_public_key
from fleetgrad.protocol.messages import Reply
from tests.agent.harness import SERVER_PRIVATE_KEY, SMALL_SPEC, MemoryStore, World
from tests.coordinator.harness import collect_contacts

PRIVATE_KEY = bytes(range(1, 33))
KEYS = SessionKeys.derive_for_agent(PRIVATE_KEY, derive_public_key(SERVER_PRIVATE_KEY))
TIMEOUT_SECONDS = 60
EVENT_STOP = 2
OPERATION_NAMES = ["fetch", "probe", "submission", "acknowledgement", "poll", "addresses", "certificate"]
STOP_LINE = {"may_act": False, "lease_seconds": 0}
ROLLBACK_LINE = {"is_rolled_back": True} | STOP_LINE


def create_identity(world, udp_port=0):
    replicas = (ReplicaAddress("127.0.0.1", udp_port, udp_port),)
    return Identity("device", PRIVATE_KEY, derive_public_key(SERVER_PRIVATE_KEY), replicas, world.spec)


class ScriptedGateway:
    """Each request takes the next of `steps`, which is a string of these words:

    commit      a version is committed before the request is served
    rollback    so is a rollback
    delay       its replies arrive after those of the next request
    drop_last   its last reply is lost
    disconnect  all later requests are lost
    """

    def __init__(self, world):
        world.commit_entry(Enrolment([Device("device", derive_public_key(PRIVATE_KEY))]))
        self.world, self.steps, self.is_connected = world, [], True
        self.reported_rollback_version = self.served_reply_count = 0
        self.contacts = []
        collect_contacts(world.gateways[0], self.contacts)
        self._delayed_replies = []

    def exchange_datagram(self, datagram):
        """Yield the replies that arrive next."""
        if not self.is_connected:
            return
        world, words, datagrams = self.world, self.steps.pop(0).split() if self.steps else [], []
        if "commit" in words:
            world.commit_round()
        if "rollback" in words:
            world.commit_entry(create_rollback(world.archive, 1, "test"))
        world.now += 1000  # refills the rate limit
        gateway = world.gateways[0]
        gateway.receive_datagram(datagram, "host", datagrams.extend, world.now, has_connection=True)
        gateway.round_close_time = world.now + world.config.round_seconds
        gateway.answer_exchanges(gateway.take_unconfirmed(), world.now)
        self.is_connected = "disconnect" not in words
        replies = [(reply, world.archive.find_rollback_version()) for reply in datagrams]
        if "drop_last" in words:
            replies.pop()
        if "delay" in words:
            self._delayed_replies += replies
            return
        replies, self._delayed_replies = replies + self._delayed_replies, []
        for reply, rollback_version in replies:
            message = decode_reply(KEYS.open_reply(reply))
            self.served_reply_count += isinstance(message, Reply)
            if getattr(message, "is_rolled_back", False):
                self.reported_rollback_version = max(self.reported_rollback_version, rollback_version)
            yield reply

    def get_report(self):
        """Return the fault and the activity that the cluster lists for the device."""
        contact = next(contact for contact in reversed(self.contacts) if contact.has_report)
        return contact.fault, contact.activity

    def has_acknowledgement(self):
        return any(contact.acknowledged_index for contact in self.contacts)

    def count_pending_submissions(self):
        return len(self.world.gateways[0].pending.list_sequences(2))


class CStateMachine:
    def __init__(self, process):
        self._process = process

    def handle_event(self, now, name, datagram=b""):
        print(round(1000 * now), name, datagram.hex(), file=self._process.stdin, flush=True)
        words = self._process.stdout.readline().split()
        self.events, self.lease_seconds, self.version, timer, self.outcome_code = map(int, words[:5])
        self.timer_time, self.slot_time = timer / 1000, int(words[5]) / 1000
        requests = [
            (OPERATION_NAMES[int(name)], int(index), text)
            for name, index, text in (w.split(":") for w in words[6:])
        ]
        self.replica_indexes = {name: index for name, index, _ in requests}
        return {name: bytes.fromhex(text) for name, _, text in requests}

    def receive_datagram(self, now, datagram):
        self.handle_event(now, "datagram", datagram)
        if self.events & EVENT_STOP:
            self.handle_event(now, "confirm")

    def start_operation(self, now, name):
        """Return the operation's first request."""
        self.handle_event(now, name)
        return self.handle_event(now, "timer")[name]


class PythonDevice:
    def __init__(self, gateway):
        self._gateway, self._store, self._now = gateway, MemoryStore(), 0.0

    def iterate_permitted_versions(self):
        """Run a new process. After each reply, yield the version that may act, or None."""
        agent = Agent(create_identity(self._gateway.world), self._now, store=self._store)
        for _ in range(60):
            self._now = max(self._now, agent.next_poll_time) + 0.1
            for transmission in agent.poll(self._now):
                for reply in self._gateway.exchange_datagram(transmission.datagram):
                    self._now += 0.1
                    agent.receive(reply, self._now)
                    yield agent.policy.version if agent.policy and agent.policy.may_act else None


class CDevice(ExitStack):
    def __init__(self, program, directory, gateway):
        super().__init__()
        self.gateway, self.world, self.state_directory = gateway, gateway.world, directory / "state"
        self._program, self._directory = program, directory
        self._socket = self.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        self._socket.bind(("127.0.0.1", 0))
        self._socket.settimeout(TIMEOUT_SECONDS)
        self.identity = create_identity(self.world, self._socket.getsockname()[1])
        write_identity(directory / "device.json", self.identity)
        self.callback(self.stop_daemon)

    def find_daemon_pid(self):
        with socket.socket(socket.AF_UNIX) as connection, suppress(OSError):
            self.callback(os.close, descriptor := os.open(self.state_directory, os.O_RDONLY))
            connection.connect(f"/proc/self/fd/{descriptor}/socket")
            return struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]

    def stop_daemon(self):
        """End the daemon of this device's commands, if it still runs."""
        if pid := self.find_daemon_pid():
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def wait_for_daemon_exit(self):
        self.serve_until(lambda: not (self.state_directory / "socket").exists())

    def start_command(self, name, *options, **process_options):
        command = [self._program, name, self._directory / "device.json", self.state_directory]
        command += [*["--timeout-seconds", str(TIMEOUT_SECONDS // 2)] * (name != "daemon"), *options]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = self.enter_context(subprocess.Popen(command, bufsize=0, **pipes | process_options))
        self.callback(process.kill)
        return process

    def serve_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            assert time.monotonic() < deadline
            if select.select([self._socket], [], [], 0.005)[0]:
                self.send_replies(*self.take_replies())

    def take_replies(self):
        """Serve the next request. Return the replies and their address."""
        datagram, address = self._socket.recvfrom(2048)
        return list(self.gateway.exchange_datagram(datagram)), address

    def wait_for_request(self):
        assert select.select([self._socket], [], [], TIMEOUT_SECONDS)[0]

    def discard_requests(self):
        while select.select([self._socket], [], [], 0)[0]:
            self._socket.recv(2048)

    def send_replies(self, replies, address):
        for reply in replies:
            self._socket.sendto(reply, address)

    def read_line(self, process):
        self.serve_until(lambda: select.select([process.stdout], [], [], 0)[0])
        return json.loads(process.stdout.readline())

    def wait_for_result(self, process):
        self.serve_until(lambda: process.poll() is not None)
        output, error = process.communicate()
        assert b"Sanitizer" not in error and b"runtime error" not in error, error
        lines = list(map(json.loads, (output or b"").splitlines()))
        return SimpleNamespace(status=process.returncode, lines=lines, error=error.decode())

    def run_command(self, name, *options, **process_options):
        return self.wait_for_result(self.start_command(name, *options, **process_options))

    def write_gradient(self, seed, base_version):
        """Return the options that submit it."""
        path = self._directory / f"gradient-{seed}"
        np.random.default_rng(seed).normal(size=self.world.spec.parameter_count).astype("<f4").tofile(path)
        return "--gradient", path, "--base-version", str(base_version)

    def submit_gradient(self, options):
        """Run `submit`, and commit a round whenever the gateway holds a submission."""
        process = self.start_command("submit", *options)
        while process.poll() is None:
            if self.gateway.count_pending_submissions():
                self.world.commit_round()
            self.serve_until(lambda: process.poll() is not None or self.gateway.count_pending_submissions())
        return self.wait_for_result(process)

    def iterate_permitted_versions(self):
        """Run `fetch`. For each of its lines, yield the version that may act, or None."""
        is_disconnecting = any("disconnect" in step for step in self.gateway.steps)
        for line in self.run_command("fetch", *["--timeout-seconds", "4"] * is_disconnecting).lines:
            yield line["version"] if line["may_act"] else None


def create_gateway():
    settings = {"max_version_lag": 300, "rotation_versions": 300}
    return ScriptedGateway(World(SMALL_SPEC, round_seconds=0.02, min_window_rounds=1, **settings))


def fetch_policy(device, *arguments, **process_options):
    result = device.run_command("fetch", *arguments, **process_options)
    assert result.status == 0, result.error
    (line,) = result.lines
    return line


def has_permission_file(device):
    return (device.state_directory / "permission").exists()


def roll_back_policy(device):
    device.world.commit_entry(create_rollback(device.world.archive, 0, "test"))


def start_waiting_submit(device, options):
    process = device.start_command("submit", *options)
    device.serve_until(device.gateway.count_pending_submissions)
    return process


def limit_file_size(byte_count):
    """Return the options of a process whose writes fail after `byte_count` bytes, as on a full disk."""

    def set_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, byte_count))

    return {"preexec_fn": set_limit}


def commit_command(device, command):
    if command == "rollback":
        roll_back_policy(device)
    else:
        device.world.commit_entry(create_rollout(0.0) if command == "stop" else Revocation([2]))


def make_unopenable(device, *names):
    """Unlike a file mode, a symlink loop also fails the writes of root."""
    for name in names:
        (device.state_directory / name).unlink(missing_ok=True)
        (device.state_directory / name).symlink_to(name)
