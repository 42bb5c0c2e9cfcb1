"""Usage: python firmware.py DIRECTORY TIME_SCALE C_PROGRAM

Runs the devices of DIRECTORY/devices.json, records their history, and publishes DIRECTORY/device-status.json.
It is a script, so that it runs on the release under test.
"""

import itertools
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.agent.boot_store import open_boot_store
from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.runtime import encode_blocks
from fleetgrad.agent.store import FileStore
from fleetgrad.agent.transports import UdpTransport
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.messages import DeviceActivity, RefusalReason
from fleetgrad.simulation.history.events import FORMAT_VERSION, ClientHeader
from fleetgrad.simulation.history.recorder import EventListener

DIRECTORY, TIME_SCALE, C_PROGRAM = Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
BYTE_BUDGET = 10**8
ITERATION_SECONDS, STATUS_INTERVAL_SECONDS, C_INTERVAL_SECONDS = 0.04, 0.25, 1.0
C_TIMEOUT_SECONDS = {"fetch": 60, "submit": 2}
START_TIME = time.time()


class Device:
    """`settings` is its row of devices.json. A higher count there restarts, reboots or erases the device."""

    def __init__(self, name, settings, history_file):
        self.name, self.settings, self.history_file = name, settings, history_file
        self.identity = read_identity(Path(settings["provisioning_path"]))
        self.basis, self.rng = BlockBasis(self.identity.spec), np.random.default_rng()
        self.status = {"served_time": 0, "may_act": False, "is_acting": False, "is_revoked": False}

    @property
    def state_directory(self):
        return DIRECTORY / "devices" / f"{self.name}-disk-{self.settings['erase_count']}"

    @property
    def runtime_directory(self):
        directory = DIRECTORY / "devices" / f"{self.name}-boot-{self.settings['reboot_count']}"
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def write_event(self, event):
        self.history_file.write(msgspec.json.encode(event) + b"\n")

    def draw_gradient(self):
        return self.rng.normal(0, 0.05, len(self.basis.initial_parameters)).astype("<f4")


class PythonDevice(Device):
    """The agent and its events use one clock reading, so that a stalled process cannot extend a lease."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.transport, self.send_times, self.acting_version = None, {}, None
        self.start_agent()

    def read_clock(self):
        self.time = time.time()
        return (self.time - START_TIME) * TIME_SCALE

    def start_agent(self):
        if self.transport:
            self.transport.close()
        self.identity = read_identity(Path(self.settings["provisioning_path"]))
        self.agent = Agent(
            self.identity,
            self.read_clock(),
            store=FileStore(self.state_directory),
            boot_store=open_boot_store(self.runtime_directory, self.identity),
            listener=EventListener(self.record_event, lambda: self.time),
            byte_budget=BYTE_BUDGET,
            get_unix_time=lambda: time.time() * TIME_SCALE,
            follows_addresses=True,
        )
        self.replicas = self.identity.replicas
        self.transport, self.has_polled = UdpTransport(self.replicas), False

    def record_event(self, event):
        kind = event.__struct_config__.tag
        if kind == "request":
            self.send_times[event.counter] = event.time
        elif kind == "poll" or (kind == "reply" and event.part):
            send_time = self.send_times[event.counter]
            if send_time >= self.status["served_time"]:
                self.status |= {"served_time": send_time, "may_act": event.may_act}
        elif kind == "policy":
            self.status["version"] = event.version
        self.write_event(event)

    def apply_settings(self, settings):
        changed_keys = {key for key, value in settings.items() if value != self.settings[key]}
        self.settings = settings
        if "reboot_count" in changed_keys:
            self.write_event(["reboot", time.time(), self.name])
        if changed_keys - {"is_online"}:
            self.start_agent()

    def record_action(self, now, is_after_reply):
        policy = self.agent.get_policy(now)
        policy = policy if policy and policy.may_act else None
        version = policy.version if policy else None
        if version != self.acting_version or (policy and is_after_reply):
            self.write_event(
                ["action", self.time, self.name, version, policy and policy.coefficients.digest.hex()]
            )
        self.acting_version = version
        self.agent.report_activity(DeviceActivity.LATEST_VERSION if policy else DeviceActivity.OFF)

    def run_iteration(self):
        agent, is_online = self.agent, self.settings["is_online"]
        while (reply := self.transport.receive_reply(0)) is not None:
            if not isinstance(reply, bytes):
                agent.handle_undelivered(reply.datagram, self.read_clock())
            elif is_online:
                agent.receive(reply, now := self.read_clock())
                self.record_action(now, is_after_reply=True)
        if agent.replicas != self.replicas:
            self.replicas = agent.replicas
            self.transport.set_replicas(self.replicas)
        if agent.next_poll_time <= (now := self.read_clock()) or not self.has_polled:
            self.has_polled = True  # the first poll resumes a saved lease
            for transmission in agent.poll(now, is_online):
                self.transport.send_request(transmission)
            if (request := agent.take_gradient_request()) and self.settings["submits"]:
                agent.submit(
                    request, encode_blocks(self.basis, self.draw_gradient(), request.block_indexes, self.rng)
                )
        self.record_action(now, is_after_reply=False)
        self.status |= {
            "is_acting": self.acting_version is not None,
            "is_revoked": agent.refusal_reason == RefusalReason.REVOKED,
            "hosts": [replica.host for replica in self.replicas],
        }


class CDevice(Device):
    """Follows "Permission to act" in clients/c/README.md. It repeats a `submit` until that has an outcome."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.next_settings, self.expiry_time, self.version = self.settings, 0, None
        self.gradient_count, self.base_version = 0, None
        threading.Thread(target=self.run_commands, daemon=True).start()

    def apply_settings(self, settings):
        self.next_settings = settings

    def run_iteration(self):
        """The device's own thread does everything."""

    def run_command(self, command, *options):
        arguments = [self.settings["provisioning_path"], self.state_directory, *options]
        result = subprocess.run(
            [C_PROGRAM, command, *map(str, arguments), "--timeout-seconds", str(C_TIMEOUT_SECONDS[command])],
            env=os.environ | {"FLEETGRAD_RUNTIME_DIRECTORY": str(self.runtime_directory)},
            capture_output=True,
            text=True,
        )
        documents = list(map(json.loads, result.stdout.splitlines()))
        if any(document.get("may_act") is False for document in documents):
            self.expiry_time = 0
        self.status |= {"is_revoked": "REVOKED" in result.stderr, "error": result.stderr[-300:]}
        return result.returncode, documents

    def fetch_policy(self):
        send_time = time.time()
        exit_code, documents = self.run_command("fetch")
        if not exit_code:
            self.version, digest, may_act = map(documents[-1].get, ("version", "policy_digest", "may_act"))
            self.write_event(["c_fetch", time.time(), self.name, send_time, self.version, digest, may_act])
            self.expiry_time = send_time + documents[-1]["lease_seconds"] / TIME_SCALE if may_act else 0
            self.status |= {"served_time": send_time, "may_act": may_act}
        return not exit_code

    def submit_gradient(self):
        path = DIRECTORY / "devices" / f"{self.name}-gradient.f32"
        if self.base_version is None:
            self.gradient_count, self.base_version = self.gradient_count + 1, self.version
            self.draw_gradient().tofile(path)
            self.write_event(["c_gradient", time.time(), self.name, self.base_version])
        send_time = time.time()
        exit_code, documents = self.run_command(
            "submit", "--gradient", path, "--base-version", self.base_version
        )
        if exit_code != 1:
            fields = send_time, self.base_version, exit_code, documents[-1].get("version")
            self.write_event(["c_outcome", time.time(), self.name, *fields])
        if exit_code != 1 and self.rng.random() < 0.7:
            self.base_version = None

    def record_action(self):
        sample_time = time.time()
        is_acting = (self.state_directory / "permission").exists() and time.time() < self.expiry_time
        self.write_event(["c_action", sample_time, self.name, is_acting])
        self.status |= {"is_acting": is_acting}

    def run_commands(self):
        for index in itertools.count():
            settings = self.next_settings
            if settings["reboot_count"] != self.settings["reboot_count"]:
                self.expiry_time = 0
            if settings["erase_count"] != self.settings["erase_count"]:
                self.base_version = None
            self.settings = settings
            if settings["is_online"] and self.fetch_policy() and settings["submits"] and index % 4 == 3:
                self.submit_gradient()
            self.record_action()
            time.sleep(C_INTERVAL_SECONDS)


def run_devices():
    devices, status_time = {}, 0
    (DIRECTORY / "history").mkdir()
    history_file = (DIRECTORY / "history" / "devices.jsonl").open("ab", buffering=0)
    history_file.write(msgspec.json.encode(ClientHeader(FORMAT_VERSION, "campaign")) + b"\n")
    while True:
        time.sleep(ITERATION_SECONDS)
        for name, settings in json.loads((DIRECTORY / "devices.json").read_bytes()).items():
            if name in devices:
                devices[name].apply_settings(settings)
            else:
                devices[name] = (CDevice if settings["is_c"] else PythonDevice)(name, settings, history_file)
            devices[name].run_iteration()
        if time.time() > status_time + STATUS_INTERVAL_SECONDS:
            status_time, path = time.time(), DIRECTORY / "device-status.tmp"
            path.write_text(json.dumps({name: device.status.copy() for name, device in devices.items()}))
            path.rename(path.with_suffix(".json"))


if __name__ == "__main__":
    run_devices()
