"""Draws a campaign's steps from its seed.

A step runs commands of up to three operators at once, perhaps an operation, and perhaps a fault. Each seed
favours a few features, because a bug of two features needs many steps of both.
"""

import contextlib
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.audit.campaign import commands, faults, operations
from tests.faults.audit.campaign.system import JOB_PATH
from tests.faults.audit.convergence import list_unconverged_devices
from tests.faults.audit.records import ADMINISTRATOR

FEATURES = {
    "stops": (
        {commands.draw_stop: 5, commands.draw_share: 3, commands.draw_ramp: 2, commands.draw_rollout_read: 2},
        {},
    ),
    "promotion": (
        {
            commands.draw_promotion: 4,
            commands.draw_canary: 3,
            commands.draw_job_update: 4,
            commands.draw_rollback: 1,
            commands.draw_share: 1,
        },
        {},
    ),
    "training": (
        {
            commands.draw_rollback: 2,
            commands.draw_pause: 2,
            commands.draw_setting: 2,
            commands.draw_other_read: 2,
        },
        {operations.verify_versions: 1},
    ),
    "devices": (
        {
            commands.draw_revocation: 1,
            commands.draw_quarantine: 3,
            commands.draw_relabelling: 3,
            commands.draw_other_read: 2,
        },
        {operations.enrol_devices: 2, operations.rotate_device_key: 2},
    ),
    "keys": (
        {commands.draw_operator_revocation: 1, commands.draw_token_replacement: 1},
        {
            operations.add_operator: 3,
            operations.replace_server_key: 2,
            operations.update_provisioning_files: 1,
            operations.rotate_certificates: 0.3,
        },
    ),
    "membership": (
        {},
        {
            operations.replace_replica: 4,
            operations.add_replica: 0.5,
            operations.remove_replica: 0.5,
            operations.take_disk_images: 0.5,
            operations.replace_disk: 3,
        },
    ),
    "restores": (
        {},
        {
            operations.take_over: 3,
            operations.fork_cluster: 1,
            operations.create_backup: 1,
            operations.move_repository: 1,
            operations.rehearse_restore: 0.5,
            operations.verify_repository: 0.5,
        },
    ),
    "pruning": ({commands.draw_rollback: 1, commands.draw_promotion: 1}, {operations.prune_history: 4}),
}
"""The weights of each feature's commands, and of its operations."""
FAVOURED_FEATURE_COUNT, OTHER_FEATURE_WEIGHT = 2, 0.05
STEP_WEIGHT_WITHOUT_OPERATION = 6
FAULT_PROBABILITY, DEVICE_FAULT_PROBABILITY, CONVERGENCE_PROBABILITY = 0.2, 0.5, 0.1
COMMANDS_PER_OPERATOR = 4
COMMANDS_WITH_REASON = {("rollout", word) for word in ("set", "promote", "canary")} | {
    *(("training", word) for word in ("rollback", "update", "pause")),
    *(("agents", word) for word in ("revoke", "quarantine", "release")),
}
DEVICE_COUNT, C_DEVICE_COUNT, TRAINER_COUNT = 24, 3, 3


def draw_weighted(rng, weights):
    return rng.choices(list(weights), list(weights.values()))[0]


class Campaign:
    def __init__(self, system, seed, favoured_features=()):
        self.system, self.rng = system, random.Random(seed)
        drawn_features = self.rng.sample(list(FEATURES), FAVOURED_FEATURE_COUNT)
        self.features = list(favoured_features or drawn_features)
        self.command_weights, self.operation_weights = {}, {None: STEP_WEIGHT_WITHOUT_OPERATION}
        for name, tables in FEATURES.items():
            factor = 1 if name in self.features else OTHER_FEATURE_WEIGHT * (name != "pruning")
            for weights, table in zip((self.command_weights, self.operation_weights), tables, strict=True):
                weights |= {key: weights.get(key, 0) + factor * weight for key, weight in table.items()}
        self.pool, self.fault_lock = ThreadPoolExecutor(8), threading.RLock()
        """`fault_lock` is held during a fault, and while the set of replicas or the repository changes."""
        self.revocation_lock = threading.Lock()
        """A device that is revoked during its key's rotation could not get the new key."""
        self.repository_path, self.restore_sources = system.directory / "repository", []
        authority_directory = system.directory / "cluster/authority"
        self.root_key_path = authority_directory / "root.key"
        self.recovery_key_path = authority_directory / "recovery.key"
        self.has_retention = "pruning" in self.features and self.rng.random() < 0.7
        self.versions, self.disk_images = [0], {}
        self.device_batches, self.device_hosts = {}, {}
        """`device_hosts` has the hosts that each device is known to have learned."""

    def fork_rng(self, rng):
        """Each thread and step has its own generator, so that timing changes no other's draws."""
        return random.Random(rng.getrandbits(64))

    def list_target_names(self):
        return [name for name in list(self.device_batches) if not name.startswith(commands.TRAINER_PREFIX)]

    def forget_hosts(self, name):
        path = Path(self.system.device_settings[name]["provisioning_path"])
        self.device_hosts[name] = [replica["host"] for replica in json.loads(path.read_text())["replicas"]]

    def start_system(self):
        system, rng = self.system, self.fork_rng(self.rng)
        system.print_progress(f"features={self.features}, has_retention={self.has_retention}")
        directory, hosts = system.directory / "cluster", [system.allocate_host() for _ in range(3)]
        options = ["--scenario", JOB_PATH, "--hosts", ",".join(hosts), "--repository", self.repository_path]
        options += ["--retention-days", 0, "--trust-directory-repository"] * self.has_retention
        options += ["--gateway-workers", rng.choice([1, 1, 1, 2])]
        firmware = self.pool.submit(system.start_firmware)
        system.complete_command("cluster", "init", *options, directory=directory)
        system.start_cluster(directory)
        firmware.result()
        operations.enrol_devices(self, rng, commands.TRAINER_PREFIX, TRAINER_COUNT, has_labels=False)
        operations.enrol_devices(self, rng, count=DEVICE_COUNT, c_count=C_DEVICE_COUNT)
        self.wait_for_convergence()

    def run_command(self, rng, draw_command):
        """An interrupted command is repeated, and so are a few others."""
        arguments, fields = draw_command(self, rng)
        operators = [ADMINISTRATOR, ADMINISTRATOR, *self.system.operator_names]
        operator, interruption = (
            operators[int(rng.random() * len(operators))],
            operations.draw_interruption(rng, 0.1),
        )
        for attempt_interruption in [interruption] + [None] * (
            rng.random() < (0.7 if interruption else 0.05)
        ):
            options = ["--reason", self.system.create_name("command")] * (
                tuple(arguments[:2]) in COMMANDS_WITH_REASON
            )
            self.system.run_command(
                *arguments, *options, operator=operator, interruption=attempt_interruption, **fields
            )

    def run_commands(self, rng, weights, count):
        for _ in range(count):
            if rng.random() < DEVICE_FAULT_PROBABILITY:
                self.inject_device_fault(self.fork_rng(rng))
            time.sleep(rng.uniform(0, 0.2))
            command_rng, draw_command = self.fork_rng(rng), draw_weighted(rng, weights)
            with (
                self.revocation_lock if draw_command is commands.draw_revocation else contextlib.nullcontext()
            ):
                self.run_command(command_rng, draw_command)

    def run_share_commands(self, rng):
        self.run_commands(rng, {commands.draw_share: 1, commands.draw_stop: 1}, 2)

    def inject_fault(self, rng):
        time.sleep(rng.uniform(0, 1.5))
        with self.fault_lock:
            description, fault = faults.draw_fault(self.system, self.fork_rng(rng), self.repository_path)
            self.system.print_progress(f"  fault: {description}")
            with fault:
                time.sleep(rng.uniform(0.5, 4))

    def inject_device_fault(self, rng):
        """Offline devices stay so until a later fault or `wait_for_convergence` reconnects them."""
        names = self.list_target_names()
        selected_names = rng.sample(names, rng.randint(2, len(names) // 3))
        count_keys = rng.choice(
            [[], [], [], ["restart_count"], ["reboot_count"], ["reboot_count", "erase_count"]]
        )
        is_online = rng.random() < 0.3
        self.system.print_progress(f"  devices: {is_online=} {count_keys} {selected_names}")
        self.system.update_devices(rng.sample(names, len(names) // 3), is_online=True)
        self.system.update_devices(selected_names, *count_keys, is_online=is_online)
        for name in selected_names if "erase_count" in count_keys else ():
            self.forget_hosts(name)

    def run_step(self, index):
        rng = self.fork_rng(self.rng)
        operation, operator_count = draw_weighted(rng, self.operation_weights), rng.choice([1, 2, 2, 3])
        operator_count = 1 if operation else operator_count
        self.system.print_progress(f"step {index}: {operation.__name__ if operation else 'commands'}")
        if operation in (operations.take_over, operations.fork_cluster):
            self.confirm_changes()
            operation(self, self.fork_rng(rng))
            self.wait_for_convergence()
            return
        tasks = [
            (self.run_commands, self.fork_rng(rng), self.command_weights, COMMANDS_PER_OPERATOR)
            for _ in range(operator_count)
        ]
        tasks += [(operation, self, self.fork_rng(rng))] * bool(operation)
        tasks += [(self.inject_fault, self.fork_rng(rng))] * (has_fault := rng.random() < FAULT_PROBABILITY)
        futures = [self.pool.submit(*task) for task in tasks]
        for error in filter(None, [future.exception() for future in futures]):
            raise error
        if has_fault or operation:
            self.system.wait_for_replicas()
        self.versions = sorted({*self.versions, self.system.read_device_version()})
        if rng.random() < CONVERGENCE_PROBABILITY:
            self.wait_for_convergence()

    def confirm_changes(self):
        """A write that exits with 0 also confirms every earlier one."""
        self.system.complete_command("training", "resume")

    def wait_for_convergence(self):
        """Without faults, every device must follow the cluster, and training must continue."""
        system = self.system
        system.print_progress("convergence")
        system.update_devices(system.device_settings, is_online=True)
        self.confirm_changes()
        devices = system.complete_command("agents", "list", "--limit", 1000)
        first_version, start_time = system.get_status()["version"], time.time()
        self.versions = sorted({*self.versions, first_version})
        hosts = list(system.replica_hosts.values())

        def list_pending_devices():
            statuses = system.read_device_statuses()
            return list_unconverged_devices(devices, statuses, self.device_hosts, hosts, start_time)

        def list_pauses():
            if system.read_device_version() > first_version:
                return []
            time.sleep(2)
            if "rollback" in (pause_reason := system.get_status()["pause_reason"]):
                self.confirm_changes()
            return [pause_reason]

        system.wait_until_empty("device_converges", list_pending_devices)
        system.wait_until_empty("training_continues", list_pauses)
        statuses = system.read_device_statuses()
        served_names = {name for name, status in statuses.items() if status["served_time"] > start_time}
        self.device_hosts |= dict.fromkeys(served_names, hosts)

        def list_unstopped_devices():
            rows = system.complete_command("rollout", "devices", "--unstopped")
            return [row for row in rows if row["name"] in served_names]

        system.wait_until_empty("stop_acknowledged", list_unstopped_devices)

    def run_steps(self, step_count):
        self.start_system()
        for index in range(step_count):
            self.run_step(index)
        self.wait_for_convergence()
        self.system.complete_command("rollout", "show")
        operations.verify_versions(self, self.rng)
        operations.verify_repository(self, self.rng)
