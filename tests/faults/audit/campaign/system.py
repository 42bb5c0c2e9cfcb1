"""The processes under test, and the record of what the campaign asked of them."""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

from tests.faults.audit.records import ADMINISTRATOR
from tests.faults.live.sandbox import Sandbox

JOB_PATH = Path(__file__).with_name("job.toml")
_COORDINATOR = tomllib.loads(JOB_PATH.read_text())["coordinator"]
TIME_SCALE, ROUND_SECONDS = _COORDINATOR["time_scale"], _COORDINATOR["round_seconds"]
HOST_COUNT = 16
_DIRECTORY_FREE_COMMANDS = {("repository", "verify")}


class StalledError(Exception):
    """A condition that the promises require did not hold within the timeout, so the campaign ends."""


class System:
    """Each replica runs in its host's network namespace, from its directory in the cluster directory."""

    def __init__(self, directory, checkout, timeout_seconds):
        self.directory, self.checkout, self.timeout_seconds = directory, checkout, timeout_seconds
        self.python = checkout / ".venv/bin/python" if checkout else Path(sys.executable)
        self.sandbox = Sandbox([f"host-{index}" for index in range(HOST_COUNT)])
        self.namespaces = {host: name for name, host in self.sandbox.hosts.items()}
        self.cluster_directory, self.operator_directories = None, {}
        self.replica_hosts, self.supervisors, self.firmware = {}, {}, None
        self.device_settings, self.operator_names = {}, []
        """`operator_names` omits those whose certificates are superseded."""
        self.replica_settings = {"retained_entry_count": 16}
        """Keys of replica.toml. With few entries in etcd, a returning replica needs a peer's archive."""
        self._hosts, self._numbers = itertools.cycle(self.namespaces), itertools.count(1)
        self._lock, self._start_time = threading.RLock(), time.time()
        for name in ("commands", "waits", "epochs", "restores"):
            (directory / f"{name}.jsonl").touch()

    def print_progress(self, text):
        print(f"{time.time() - self._start_time:6.1f} s  {text}", file=sys.stderr, flush=True)

    def append_record(self, file_name, record):
        with self._lock, (self.directory / file_name).open("a") as file:
            print(json.dumps(record, default=str), file=file)

    def create_name(self, prefix):
        return f"{prefix}-{next(self._numbers)}"

    def allocate_host(self):
        return next(host for host in self._hosts if host not in self.replica_hosts.values())

    def wait_until_empty(self, promise, list_pending):
        """Record whether `list_pending` returns nothing within the timeout."""
        deadline = time.monotonic() + self.timeout_seconds
        while (pending := list_pending()) and time.monotonic() < deadline:
            time.sleep(0.3)
        self.append_record("waits.jsonl", {"promise": promise, "time": time.time(), "pending": pending})
        if pending:
            raise StalledError(f"{promise=} does not hold after {self.timeout_seconds=}: {pending}")

    def run_command(self, *arguments, operator=ADMINISTRATOR, interruption=None, directory=None, **fields):
        """`interruption` is a delay in seconds and a signal. The record also gets `fields`."""
        arguments = list(map(str, arguments))
        directory = directory or self.operator_directories.get(operator, self.cluster_directory)
        options = [] if tuple(arguments[:2]) in _DIRECTORY_FREE_COMMANDS else ["--directory", directory]
        start_time, is_interrupted = time.time(), False
        with subprocess.Popen(
            [self.python, "-m", "fleetgrad", *arguments, *options, "--json"],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            delay_seconds, signal_number = interruption or (2 * self.timeout_seconds, signal.SIGKILL)
            try:
                output, error = process.communicate(timeout=delay_seconds)
            except subprocess.TimeoutExpired:
                is_interrupted = bool(interruption)
                process.send_signal(signal_number)
                output, error = process.communicate()
        record = {"start_time": start_time, "end_time": time.time(), "arguments": arguments} | fields
        record |= {"operator": operator, "exit_code": process.returncode, "is_interrupted": is_interrupted}
        record |= {"output": None, "error": error}
        with contextlib.suppress(ValueError):
            record["output"] = json.loads(output)
        self.append_record("commands.jsonl", record)
        if arguments != ["cluster", "status"]:
            error_line = error.strip().rpartition("\n")[2] if process.returncode else ""
            self.print_progress(f"  {operator}: {' '.join(arguments)} -> {process.returncode} {error_line}")
        return record

    def complete_command(self, *arguments, interruption=None, **options):
        """Repeat the command until it exits with 0, as the manual advises. Return its output."""
        records = []

        def list_errors():
            first_interruption = None if records else interruption
            records.append(self.run_command(*arguments, interruption=first_interruption, **options))
            return [arguments, records[-1]["error"]] if records[-1]["exit_code"] else []

        self.wait_until_empty("command_completes", list_errors)
        return records[-1]["output"]

    def has_option(self, *words):
        """The last of `words` is the option, which an earlier release may lack."""
        command = [self.python, "-m", "fleetgrad", *words[:-1], "--help"]
        return words[-1] in subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def get_status(self):
        return self.complete_command("cluster", "status")

    def read_replica_address(self, name):
        config = tomllib.loads((self.cluster_directory / name / "replica.toml").read_text())
        return next(replica for replica in config["replicas"] if replica["name"] == name)

    def start_replica(self, name):
        self.replica_hosts[name] = host = self.read_replica_address(name)["host"]
        prefix = self.sandbox.build_command_prefix(self.namespaces[host])
        config_path = self.cluster_directory / name / "replica.toml"
        for key, value in self.replica_settings.items():
            if (line := f"{key} = {value}\n") not in (text := config_path.read_text()):
                temporary_path = config_path.with_suffix(".campaign")
                temporary_path.write_text(line + re.sub(rf"(?m)^{key} = .*\n", "", text))
                temporary_path.rename(config_path)
        with (self.directory / f"{self.cluster_directory.name}-{name}.log").open("ab") as log_file:
            self.supervisors[name] = subprocess.Popen(
                [*prefix, self.python, "-m", "fleetgrad", "replica", "--config", config_path],
                cwd=self.directory,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def start_cluster(self, cluster_directory):
        self.cluster_directory, self.operator_names = cluster_directory, []
        for path in sorted(cluster_directory.glob("replica-*")):
            self.start_replica(path.name)
        self.wait_for_replicas()

    def list_process_ids(self, name):
        """Only this campaign's replica runs in that namespace."""
        command = ["ip", "netns", "pids", self.namespaces[self.replica_hosts[name]]]
        return list(map(int, subprocess.run(command, capture_output=True, check=True).stdout.split()))

    def send_signal(self, process_ids, signal_number):
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def kill_replica(self, name):
        self.supervisors[name].kill()
        self.supervisors[name].wait()
        while process_ids := self.list_process_ids(name):
            self.send_signal(process_ids, signal.SIGKILL)
            time.sleep(0.02)

    def discard_replica(self, name):
        self.kill_replica(name)
        del self.replica_hosts[name]
        shutil.rmtree(self.cluster_directory / name / "data", ignore_errors=True)

    def is_ready(self, name):
        address = self.read_replica_address(name)
        connection = http.client.HTTPConnection(address["host"], address["metrics_port"], timeout=5)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        return False

    def wait_for_replicas(self):
        self.wait_until_empty(
            "replica_recovers", lambda: [name for name in self.replica_hosts if not self.is_ready(name)]
        )

    def wait_for_votes(self):
        """A replica is ready before its addition or its rejoin has ended."""

        def list_inactive_replicas():
            replicas = (self.run_command("cluster", "status")["output"] or {}).get("replicas", [])
            names = {r["name"] for r in replicas if (r["state"], r["phase"]) == ("serving", "active")}
            return [] if names == set(self.replica_hosts) else replicas or ["no status"]

        self.wait_for_replicas()
        self.wait_until_empty("replica_recovers", list_inactive_replicas)

    def start_firmware(self):
        checkout, build_directory = self.checkout or Path(__file__).parents[4], self.directory / "c-client"
        command = ["make", "-s", "-j4", "-C", checkout / "clients/c", f"BUILD_DIRECTORY={build_directory}"]
        subprocess.run([*command, "CFLAGS=-O0"], check=True)
        self.update_devices([])
        arguments = [self.directory, str(TIME_SCALE), build_directory / "fleetgrad-client"]
        with (self.directory / "firmware.log").open("ab") as log_file:
            self.firmware = subprocess.Popen(
                [self.python, Path(__file__).with_name("firmware.py"), *arguments],
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def update_devices(self, names, *count_keys, **values):
        """Increment `count_keys` and assign `values` in the settings that firmware.py follows."""
        with self._lock:
            for name in names:
                counts = dict.fromkeys(("restart_count", "reboot_count", "erase_count"), 0)
                settings = self.device_settings.setdefault(name, counts | {"is_online": True})
                settings |= values | {key: settings[key] + 1 for key in count_keys}
            (path := self.directory / "devices.tmp").write_text(json.dumps(self.device_settings))
            path.rename(path.with_suffix(".json"))

    def read_device_statuses(self):
        if self.firmware.poll() is not None:
            raise RuntimeError(f"the firmware has exited; read {self.directory / 'firmware.log'}")
        path = self.directory / "device-status.json"
        return json.loads(path.read_text()) if path.exists() else {}

    def read_device_version(self):
        """It costs far less than `cluster status`."""
        return max((status.get("version", 0) for status in self.read_device_statuses().values()), default=0)

    def export_logs(self):
        """End an epoch, which is the part of the history that one cluster's log explains."""
        end_time, output_directory = time.time(), self.directory / self.create_name("logs")

        def list_errors():
            shutil.rmtree(output_directory, ignore_errors=True)
            names = list(filter(self.is_ready, self.replica_hosts))
            script_path = Path(__file__).with_name("export_logs.py")
            command = [self.python, script_path, self.cluster_directory, output_directory, *names]
            result = subprocess.run(command, capture_output=True, text=True)
            return [result.stderr[-1000:]] if result.returncode else []

        self.wait_until_empty("command_completes", list_errors)
        self.append_record("epochs.jsonl", {"end_time": end_time, "log_directory": output_directory.name})

    def stop_processes(self):
        if self.firmware:
            os.killpg(self.firmware.pid, signal.SIGKILL)
            self.firmware.wait()
        for name in list(self.replica_hosts):
            self.discard_replica(name)
