"""The faults. Each one starts from a healthy cluster, states what must hold meanwhile, and ends its cause."""

import contextlib
import signal
import sqlite3
import statistics
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import get_args

from benchmarks.testbed.cluster import LivenessError, wait_until
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.admin_client import AdminClient
from tests.faults.live.failpoints import STAGES
from tests.faults.live.injector import DiskLoss, Injector

PROCESS_NAMES = ("supervisor", "etcd", "archiver", "gateway-0", "learner", "admin")
FLOOD_REQUESTS_PER_SECOND = 5000
MIN_HONEST_SHARE_DURING_FLOOD = 0.75
_FLOOD_ROUND_COUNT = 8
_BUSY_PROCESS_COUNT = 2
_AMBIGUOUS_SECONDS = 3.0
"""Longer than the learner's timeout for an append."""
_LONG_PARTITION_SECONDS = 58.0
"""Linux retransmits after about 53 s, and next after about 106 s."""
_RECONNECTION_SECONDS = 25.0
_CORRUPTIBLE_FILES = {
    "etcd_log": "etcd/member/wal/*.wal",
    "etcd_database": "etcd/member/snap/db",
    "archive": "archive/archive.sqlite",
    "marker": "marker.json",
}


def kill_process(process_name: str, injector: Injector) -> None:
    [name] = injector.choose_replicas(1)
    injector.cluster.signal_process(name, process_name, signal.SIGKILL)
    if process_name == "supervisor":
        injector.cluster.start_replica(name)


def pause_process(process_name: str | None, injector: Injector) -> None:
    names = injector.choose_replicas(injector.minority_count)
    with injector.pause_replicas(names, process_name):
        injector.expect_progress_without(names)
        if process_name == "gateway-0" and injector.cluster.configs[names[0]].gateway_worker_count > 1:
            injector.testbed.wait_for_new_version(names)  # the other workers confirm the head themselves


def kill_minority(injector: Injector) -> None:
    names = injector.choose_replicas(injector.minority_count)
    with injector.kill_replicas(names):
        injector.expect_progress_without(names)


def kill_process_at_stage(stage_name: str, injector: Injector) -> None:
    name = injector.stop_at_stage(stage_name)
    injector.cluster.signal_process(name, STAGES[stage_name].process_name, signal.SIGKILL)


def kill_replica_at_stage(stage_name: str, injector: Injector) -> None:
    names = [injector.stop_at_stage(stage_name)]
    with injector.kill_replicas(names):
        injector.expect_progress_without(names)


def pause_at_stage(stage_name: str, process_name: str | None, injector: Injector) -> None:
    """The paused process resumes with a head, a step or a confirmation that the others have overtaken."""
    names = [injector.stop_at_stage(stage_name)]
    with injector.pause_replicas(names, process_name):
        injector.expect_progress_without(names)


def kill_all_at_stage(injector: Injector) -> None:
    injector.stop_at_stage(injector.rng.choice(list(STAGES)))
    with injector.kill_replicas(injector.cluster.names):
        injector.sleep_randomly(1.0)


def time_out_append(injector: Injector) -> None:
    """The append reaches one etcd member and times out. It may commit when the others resume."""
    name = injector.stop_at_stage("before_append")
    with injector.pause_replicas(injector.list_others([name]), "etcd"):
        injector.cluster.signal_process(name, "learner", signal.SIGCONT)
        time.sleep(_AMBIGUOUS_SECONDS)
        if injector.rng.random() < 0.5:
            injector.cluster.signal_process(name, "learner", signal.SIGKILL)


def partition_minority(injector: Injector) -> None:
    names = injector.choose_replicas(injector.minority_count)
    with injector.isolate_replicas(names):
        injector.expect_refusals(names)
        injector.expect_progress_without(names)


def move_partition(injector: Injector) -> None:
    """A minority is needed for the quorum as soon as its own partition ends, before TCP retransmits."""
    first_names = injector.choose_replicas(injector.minority_count)
    second_names = injector.list_others(first_names)[: injector.minority_count]
    with injector.isolate_replicas(first_names):
        time.sleep(_LONG_PARTITION_SECONDS)
    with injector.isolate_replicas(second_names):
        injector.testbed.wait_for_new_version(injector.list_others(second_names), _RECONNECTION_SECONDS)


def partition_one_way(is_outbound: bool, by_connection: bool, injector: Injector) -> None:
    """Drop all packets in one direction, or only those of the connections that one side opens."""
    names = injector.choose_replicas(injector.minority_count)
    others, address = injector.list_others(names), injector.cluster.configs[names[0]].address
    selector = f"ipproto tcp dport {address.admin_port}-{address.gateway_ports[-1]}" if by_connection else ""
    with injector.drop_packets(*((names, others) if is_outbound else (others, names)), selector):
        injector.sleep_randomly(2.0)
        injector.expect_progress_without(names)


def partition_one_link(injector: Injector) -> None:
    """Two replicas lose only each other."""
    names = injector.choose_replicas(2)
    with injector.drop_packets(names, names):
        injector.sleep_randomly(2.0)
        injector.expect_progress_without(names)


def partition_all(injector: Injector) -> None:
    names = injector.cluster.names
    with injector.drop_packets(names, names):
        injector.expect_refusals(names)


def lose_majority(kind: str, injector: Injector) -> None:
    names = injector.choose_replicas(injector.minority_count + 1)
    with (injector.kill_replicas if kind == "kill" else injector.pause_replicas)(names):
        injector.expect_refusals(injector.list_others(names))
        injector.sleep_randomly(4.0)


def lose_acknowledgements(injector: Injector) -> None:
    """Requests arrive and rounds commit, but no reply reaches a client. Then a gateway forgets them."""
    pairs = [(host, "all") for host in injector.sandbox.hosts.values()]
    with injector.sandbox.drop_packets(pairs, "ipproto udp"):
        time.sleep(_AMBIGUOUS_SECONDS)
        kill_process("gateway-0", injector)


def jump_clock(injector: Injector) -> None:
    """Shift one replica's wall clock, and restart a learner, which then reads the entries' timestamps."""
    failpoints = injector.failpoints[injector.choose_replicas(1)[0]]
    failpoints.set_clock_offset(injector.rng.choice((-1, 1)) * injector.rng.choice((1, 3600, 365 * 86_400)))
    injector.expect_progress_without([])
    kill_process("learner", injector)
    injector.expect_progress_without([])
    failpoints.set_clock_offset(0.0)


def replace_disks(kind: DiskLoss, injector: Injector) -> None:
    names = injector.choose_replicas(injector.minority_count)
    replacements = [injector.prepare_disk_loss(name, kind) for name in names]
    injector.expect_progress_without([])
    with injector.kill_replicas(names):
        for replace_disk in replacements:
            replace_disk()


def replace_disk_in_bare_majority(kind: DiskLoss, injector: Injector) -> None:
    """A bare majority commits. One of it loses its disk and meets the rest, none of which has the version.

    Plain etcd elects a leader here and loses the commit.
    """
    cluster, names = injector.cluster, injector.choose_replicas(len(injector.cluster.names))
    lagging_names, [reverted_name, *holder_names] = (
        names[: injector.minority_count],
        names[injector.minority_count :],
    )
    replace_disk = injector.prepare_disk_loss(reverted_name, kind)
    for _ in range(2):  # the peers record the disk's progress once a second
        injector.expect_progress_without([])
    with injector.isolate_replicas(lagging_names):
        injector.expect_progress_without(lagging_names)
        cluster.kill_replicas(reverted_name, *holder_names)
    replace_disk()
    cluster.start_replica(reverted_name)
    end_time = time.monotonic() + 8.0
    while time.monotonic() < end_time:
        injector.expect_refusals(lagging_names)
        time.sleep(0.5)
    for name in holder_names:
        cluster.start_replica(name)


def crash_during_rejoin(injector: Injector) -> None:
    names = injector.choose_replicas(1)
    replace_disk = injector.prepare_disk_loss(names[0], injector.rng.choice(get_args(DiskLoss)))
    injector.expect_progress_without([])
    with injector.kill_replicas(names):
        replace_disk()
    wait_until(lambda: "etcd" in injector.cluster.list_processes(names[0]), "etcd to start")
    injector.sleep_randomly(1.0)
    with injector.kill_replicas(injector.rng.choice((names, injector.cluster.names))):
        injector.sleep_randomly(1.0)


def corrupt_disk(pattern: str, injector: Injector) -> None:
    [name] = injector.choose_replicas(1)
    with injector.kill_replicas([name]):
        injector.corrupt_file(max(injector.get_data_path(name).glob(pattern)))


def _corrupt_decisions(archive_path: Path) -> None:
    """Change one byte of each recent entry, which holds the decisions. The file's structure stays valid."""
    with contextlib.closing(sqlite3.connect(archive_path)) as connection, connection:
        statement = "SELECT data, entry_index FROM entries ORDER BY entry_index DESC LIMIT 4"
        rows = [(data[:-1] + bytes([data[-1] ^ 1]), index) for data, index in connection.execute(statement)]
        connection.executemany("UPDATE entries SET data = ? WHERE entry_index = ?", rows)


def corrupt_archive_rows(injector: Injector) -> None:
    [name] = injector.choose_replicas(1)
    with injector.kill_replicas([name]):
        _corrupt_decisions(injector.cluster.configs[name].archive_path)


def corrupt_running_archive(injector: Injector) -> None:
    """No restart reveals the damage. The clients' retries and queries must, and must start the repair."""
    [name] = injector.choose_replicas(1)
    data_path = injector.get_data_path(name)
    damaged_paths = set(data_path.glob("damaged-archive-*"))
    _corrupt_decisions(injector.cluster.configs[name].archive_path)
    wait_until(lambda: set(data_path.glob("damaged-archive-*")) - damaged_paths, f"{name} to start a repair")


def fill_disks(injector: Injector) -> None:
    names = injector.choose_replicas(injector.minority_count)
    with contextlib.ExitStack() as disks:
        for name in names:
            disks.enter_context(injector.sandbox.fill_disk(injector.get_data_path(name)))
        for _ in range(3):
            injector.expect_progress_without(names)
        if injector.rng.random() < 0.5:
            with injector.kill_replicas(names):
                injector.expect_progress_without(names)
            injector.expect_progress_without(names)


def roll_back_during_step(injector: Injector) -> None:
    """An operator's rollback takes the index for which a paused learner has built its entry."""
    name = injector.stop_at_stage("before_append")
    with injector.pause_replicas([name], "learner"):
        AdminClient(injector.cluster.layout.directory).roll_back_policy(injector.testbed.served_version - 1)


def pause_training_during_failover(injector: Injector) -> None:
    admin = AdminClient(injector.cluster.layout.directory)
    with injector.kill_replicas([injector.stop_at_stage("before_append")]):
        admin.pause_training("fault test")
        time.sleep(_AMBIGUOUS_SECONDS)
    admin.resume_training()


def _measure_fleet_rate(injector: Injector, fleet_indexes: set[int]) -> float:
    """Return how many submissions of the fleet the next rounds apply per round."""
    with injector.testbed.open_archive(injector.cluster.names[0]) as archive:
        first_round = archive.state.round_index
        last_round = first_round + _FLOOD_ROUND_COUNT
        wait_until(
            lambda: archive.refresh_state() and archive.state.round_index >= last_round, f"round={last_round}"
        )
        return statistics.mean(
            sum(
                r.code == OutcomeCode.APPLIED and r.agent_index in fleet_indexes
                for r in decode_manifest(b.manifest)
            )
            for b in archive.iterate_rounds(first_round)
        )


def flood_gateways(injector: Injector) -> None:
    """Further hostile clients send hundreds of times an honest agent's traffic."""
    testbed = injector.testbed
    devices = AdminClient(injector.cluster.layout.directory).iterate_devices({})
    fleet_indexes = {device.agent_index for device in devices if device.labels}
    normal_rate = _measure_fleet_rate(injector, fleet_indexes)
    name = f"flood-{testbed.served_version}"
    with testbed.run_hostile_clients(name, len(fleet_indexes) // 40, FLOOD_REQUESTS_PER_SECOND):
        flood_rate = _measure_fleet_rate(injector, fleet_indexes)
    if flood_rate < MIN_HONEST_SHARE_DURING_FLOOD * normal_rate:
        raise LivenessError(
            f"a flood cut the fleet's applied gradients per round from {normal_rate} to {flood_rate}"
        )


def kill_leader_without_cpu_time(injector: Injector) -> None:
    """All replicas share one core with busy processes, and lose their leader."""
    name = injector.cluster.find_learner_leader() or injector.cluster.names[0]
    with injector.starve_replicas(_BUSY_PROCESS_COUNT):
        injector.cluster.kill_replicas(name)
        injector.expect_progress_without([name])
    injector.cluster.start_replica(name)


FAULTS: dict[str, Callable[[Injector], None]] = {
    **{f"kill/{name}": partial(kill_process, name) for name in PROCESS_NAMES},
    "kill/minority": kill_minority,
    "kill/all": kill_all_at_stage,
    **{f"pause/{name}": partial(pause_process, name) for name in PROCESS_NAMES},
    "pause/minority": partial(pause_process, None),
    **{f"stage/kill_process/{name}": partial(kill_process_at_stage, name) for name in STAGES},
    **{f"stage/kill_replica/{name}": partial(kill_replica_at_stage, name) for name in STAGES},
    **{
        f"stage/pause_process/{name}": partial(pause_at_stage, name, s.process_name)
        for name, s in STAGES.items()
    },
    **{f"stage/pause_replica/{name}": partial(pause_at_stage, name, None) for name in STAGES},
    "network/partition_minority": partition_minority,
    "network/move_partition": move_partition,
    "network/drop_outbound_packets": partial(partition_one_way, True, False),
    "network/drop_inbound_packets": partial(partition_one_way, False, False),
    "network/drop_outbound_connections": partial(partition_one_way, True, True),
    "network/drop_inbound_connections": partial(partition_one_way, False, True),
    "network/partition_one_link": partition_one_link,
    "network/lose_acknowledgements": lose_acknowledgements,
    "majority/kill": partial(lose_majority, "kill"),
    "majority/pause": partial(lose_majority, "pause"),
    "majority/partition": partition_all,
    "majority/ambiguous_append": time_out_append,
    "clock/jump": jump_clock,
    **{f"disk/{kind}": partial(replace_disks, kind) for kind in get_args(DiskLoss)},
    **{
        f"disk/bare_majority_{kind}": partial(replace_disk_in_bare_majority, kind)
        for kind in get_args(DiskLoss)
    },
    "disk/crash_during_rejoin": crash_during_rejoin,
    **{
        f"disk/corrupt_{name}": partial(corrupt_disk, pattern) for name, pattern in _CORRUPTIBLE_FILES.items()
    },
    "disk/corrupt_archive_rows": corrupt_archive_rows,
    "disk/corrupt_running_archive": corrupt_running_archive,
    "disk/full": fill_disks,
    "operator/rollback": roll_back_during_step,
    "operator/pause": pause_training_during_failover,
    "load/flood": flood_gateways,
    "load/cpu_starvation": kill_leader_without_cpu_time,
}
