"""The procedures of the manual that take several steps. One runs at a time, beside commands and faults."""

import contextlib
import shutil
import signal
import subprocess
import time

from tests.faults.audit.campaign import faults
from tests.faults.audit.campaign.commands import BATCH_SIZE, draw_labels, draw_names, write_table
from tests.faults.audit.campaign.system import ROUND_SECONDS

BASE_PORT = 7400
PRUNING_ROUND_COUNT = 2100
"""An archive with a retention then prunes its first partition."""


def draw_interruption(rng, probability=0.3):
    interruption = rng.uniform(0.3, 1.2), rng.choice([signal.SIGKILL, signal.SIGINT])
    return interruption if rng.random() < probability else None


def enrol_devices(campaign, rng, prefix="building", count=BATCH_SIZE, c_count=0, has_labels=True):
    system, rows = campaign.system, []
    for index in range(count):
        if index % BATCH_SIZE == 0:
            batch = system.create_name("batch")
        labels = draw_labels(rng) | {"batch": batch} if has_labels else {}
        rows.append({"name": system.create_name(prefix)} | labels)
    output_directory = system.directory / "provisioning"
    arguments = ["agents", "enrol", write_table(campaign, rows), "--output-directory", output_directory]
    system.complete_command(*arguments, "--new-devices", rows=rows, interruption=draw_interruption(rng))
    for index, row in enumerate(rows):
        name, is_c = row["name"], index < c_count
        submits = not has_labels or is_c or rng.random() < 0.2
        path = str(output_directory / f"{name}.json")
        system.update_devices([name], provisioning_path=path, is_c=is_c, submits=submits)
        campaign.forget_hosts(name)
        campaign.device_batches[name] = row.get("batch")


def rotate_device_key(campaign, rng):
    system, [name] = campaign.system, draw_names(campaign, rng, 1)
    with campaign.revocation_lock:
        if not system.complete_command("agents", "show", name)["is_revoked"]:
            directory = system.directory / system.create_name("provisioning")
            system.complete_command("agents", "rotate-key", name, "--output-directory", directory)
            system.update_devices([name], provisioning_path=str(directory / f"{name}.json"))
            campaign.forget_hosts(name)


def add_operator(campaign, rng):
    system, role = campaign.system, rng.choice(["viewer", "operator", "operator", "administrator"])
    directory = system.directory / system.create_name(role)
    record = system.run_command(
        "operators", "add", directory.name, "--role", role, "--output-directory", directory
    )
    if not record["exit_code"]:
        system.operator_directories[directory.name] = directory
        system.operator_names.append(directory.name)


def replace_server_key(campaign, rng):
    options = ["--root-key", campaign.root_key_path, "--strand-devices", *["--now"] * rng.randrange(2)]
    campaign.system.complete_command("keys", "replace", *options, interruption=draw_interruption(rng))


def update_provisioning_files(campaign, rng):
    system, names = campaign.system, draw_names(campaign, rng, 6)
    system.complete_command(
        "keys", "update-files", *(system.device_settings[name]["provisioning_path"] for name in names)
    )
    system.update_devices(names, "restart_count")


def restart_replicas(campaign):
    system = campaign.system
    for name in sorted(system.replica_hosts):
        with campaign.fault_lock:
            system.wait_for_replicas()
            system.kill_replica(name)
            system.start_replica(name)
            system.wait_for_replicas()


def rotate_certificates(campaign, rng):
    campaign.system.operator_names = []
    for options in ([], ["--finish"]):
        campaign.system.complete_command("cluster", "rotate-certificates", *options)
        restart_replicas(campaign)


def distribute_addresses(system):
    for directory in map(system.operator_directories.get, system.operator_names):
        source_path = system.cluster_directory / "administrator/administrator.toml"
        shutil.copy(source_path, next(directory.glob("**/administrator.toml")))


def add_replica(campaign, rng):
    system = campaign.system
    if len(system.replica_hosts) < 5:
        arguments = ["cluster", "add", "--host", system.allocate_host()]
        name = system.complete_command(*arguments, interruption=draw_interruption(rng))["name"]
        with campaign.fault_lock:
            system.start_replica(name)
        system.wait_for_votes()


def remove_replica(campaign, rng):
    """It may be lost before its removal."""
    system = campaign.system
    if len(system.replica_hosts) > 3:
        name = rng.choice(list(system.replica_hosts)[:-1])
        if is_lost := rng.random() < 0.3:
            with campaign.fault_lock:
                system.discard_replica(name)
        system.complete_command("cluster", "remove", name, interruption=draw_interruption(rng))
        with campaign.fault_lock:
            if not is_lost:
                system.discard_replica(name)
        distribute_addresses(system)


def replace_replica(campaign, rng):
    for _ in range(rng.choice([1, 2])):
        add_replica(campaign, rng)
        remove_replica(campaign, rng)
        take_disk_images(campaign, rng)


def copy_directory(source, destination):
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def save_disks(campaign):
    """Keep the first image of each disk, and the latest."""
    system = campaign.system
    for name in system.replica_hosts:
        image_paths = campaign.disk_images.setdefault(system.cluster_directory / name, [])
        if len(image_paths) == 2:
            shutil.rmtree(image_paths.pop())
        image_paths.append(system.directory / "images" / system.create_name(name))
        image_paths[-1].parent.mkdir(exist_ok=True)
        with faults.pause_replicas(system, [name]):
            copy_directory(system.cluster_directory / name / "data", image_paths[-1])


def take_disk_images(campaign, rng):
    with campaign.fault_lock:
        save_disks(campaign)


def replace_disk(campaign, rng):
    """The replica with the oldest disk returns with an earlier image of it, or with an empty one."""
    system = campaign.system
    with campaign.fault_lock:
        system.wait_for_votes()
        name = next(iter(system.replica_hosts))
        directory = system.cluster_directory / name
        image_paths = campaign.disk_images.get(directory, [None])
        image_path = rng.choice([None, image_paths[-1], *image_paths[:1] * 3])
        system.print_progress(f"  {name} gets the disk {image_path and image_path.name}")
        with faults.kill_replicas(system, [name]):
            shutil.rmtree(directory / "data")
            if image_path:
                copy_directory(image_path, directory / "data")
        system.wait_for_votes()


def advance_rounds(campaign, round_count):
    """Run `round_count` rounds as fast as the cluster can, which is far faster without devices."""
    system = campaign.system
    system.update_devices(system.device_settings, is_online=False)
    end_index = system.get_status()["round_index"] + round_count
    system.complete_command("training", "configure", "round_seconds=0.5")
    while (index := system.get_status()["round_index"]) < end_index:
        time.sleep(3)
        system.wait_until_empty(
            "training_continues", lambda index=index: [index] * (system.get_status()["round_index"] <= index)
        )
    system.complete_command("training", "configure", f"round_seconds={ROUND_SECONDS}")
    system.update_devices(system.device_settings, is_online=True)


def prune_history(campaign, rng):
    """Set a retention if there is none, and age the log beyond it."""
    if not campaign.has_retention:
        campaign.system.replica_settings |= {"retention_days": "0.0", "trusts_directory_repository": "true"}
        restart_replicas(campaign)
        campaign.has_retention = True
    if campaign.system.get_status()["round_index"] < PRUNING_ROUND_COUNT:
        advance_rounds(campaign, PRUNING_ROUND_COUNT)


def verify_versions(campaign, rng):
    campaign.system.complete_command("versions", "verify")


def verify_repository(campaign, rng):
    options = ["--recovery-key", campaign.recovery_key_path]
    return campaign.system.complete_command("repository", "verify", campaign.repository_path, *options)


def lose_repository(campaign):
    campaign.repository_path.rename(campaign.repository_path.with_suffix(".lost"))
    campaign.restore_sources.clear()


def move_repository(campaign, rng):
    """The current one may be lost, unless it has the only copy of pruned rounds."""
    system, is_lost = campaign.system, rng.random() < 0.3 and not campaign.has_retention
    path, interruption = system.directory / system.create_name("repository"), draw_interruption(rng)
    if is_lost:
        with campaign.fault_lock:
            lose_repository(campaign)
            system.complete_command(
                "repository", "init", path, "--abandon-current", interruption=interruption
            )
            campaign.repository_path = path
    else:
        system.complete_command("repository", "init", path, interruption=interruption)
        campaign.restore_sources.append(campaign.repository_path)
        campaign.repository_path = path


def create_backup(campaign, rng):
    system = campaign.system
    path = system.directory / f"backup-of-{system.cluster_directory.name}"
    system.complete_command("backup", "create", path, interruption=draw_interruption(rng))
    campaign.restore_sources.append(path)
    return path


def run_restore(campaign, rng, *options, source=None):
    system = campaign.system
    source = source or rng.choice([campaign.repository_path, *campaign.restore_sources[-1:]])
    directory = system.directory / system.create_name("cluster")
    arguments = ["backup", "restore", source, "--recovery-key", campaign.recovery_key_path, *options]
    system.complete_command(*arguments, directory=directory, interruption=draw_interruption(rng))
    return directory


def rehearse_restore(campaign, rng):
    shutil.rmtree(run_restore(campaign, rng, "--allow-running-original"))


def take_over(campaign, rng):
    """The old cluster runs on, or is lost, perhaps with changes that it could not upload."""
    system = campaign.system
    system.export_logs()
    hosts, old_names = list(system.replica_hosts.values()), list(system.replica_hosts)
    options = ["--take-over"]
    if len(hosts) == 4 or rng.random() < 0.7:
        hosts = [*rng.sample(hosts, 2), system.allocate_host()]
        options += ["--hosts", ",".join(hosts), "--base-port", BASE_PORT]
    is_lost, lacks_repository = rng.choice([(False, False), (True, False), (True, True)])
    if is_lost:
        with (
            faults.unmount_repository(campaign.repository_path)
            if lacks_repository
            else contextlib.nullcontext()
        ):
            campaign.run_share_commands(rng)
            for name in old_names:
                system.discard_replica(name)
        directory = run_restore(campaign, rng, *options)
    else:
        future = campaign.pool.submit(campaign.run_share_commands, campaign.fork_rng(rng))
        directory = run_restore(campaign, rng, *options)
        future.result()
        system.run_command("training", "pause", is_fenced=True)
        for name in old_names:
            system.discard_replica(name)
    start_restored_cluster(campaign, rng, directory)


def fork_cluster(campaign, rng):
    """The cluster and its repository are lost just after a backup. A backup lacks pruned rounds."""
    system = campaign.system
    if campaign.has_retention or not system.has_option("backup", "restore", "--fork"):
        return
    system.export_logs()
    backup_path, hosts = create_backup(campaign, rng), list(system.replica_hosts.values())[:3]
    for name in list(system.replica_hosts):
        system.discard_replica(name)
    lose_repository(campaign)
    campaign.repository_path = system.directory / system.create_name("repository")
    options = ["--repository", campaign.repository_path, "--hosts", ",".join(hosts), "--base-port", BASE_PORT]
    directory = run_restore(campaign, rng, "--fork", *options, source=backup_path)
    campaign.recovery_key_path = directory / "authority/recovery.key"
    start_restored_cluster(campaign, rng, directory)


def start_restored_cluster(campaign, rng, directory):
    system = campaign.system
    system.append_record("restores.jsonl", {"time": time.time()})
    campaign.restore_sources.clear()
    system.start_cluster(directory)
    system.run_command("rollout", "show")
    system.complete_command("rollout", "set", rng.choice([0.7, 1]), "--reason", system.create_name("command"))
