"""Measure how late a version is after a silent failure of the leader, on separate machines.

Run it on every replica's machine of a test cluster, under a fleet. Whenever its replica has the active
learner, it also takes etcd's leadership, and freezes all of that replica's processes around a round's close.
It prints one JSON line per freeze, and one per round as its own archive receives it. A round's delay is the
smallest `delay_seconds` that any machine prints for it.
"""

import argparse
import asyncio
import contextlib
import json
import random
import time
from pathlib import Path

import psutil

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.server.connections import create_etcd_client, create_local_etcd_client, create_session
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.learner.election import read_leader_name
from fleetgrad.storage.etcd_client import EtcdError

FREEZE_SECONDS = 5.0
ROUNDS_PER_TRIAL = 2


def get_due_time(follower: ArchiveFollower) -> float:
    state = follower.state
    return state.round_unix_time + state.next_close_seconds / state.config.time_scale


async def take_etcd_leadership(config: ReplicaConfig) -> bool:
    """Return False unless this replica has the active learner and now leads etcd."""
    async with create_session(config) as session:
        with contextlib.suppress(EtcdError):
            etcd = create_local_etcd_client(config, session)
            if await read_leader_name(etcd) == config.name:
                member_id = (await etcd.get_status()).header.member_id
                for peer in config.peers:
                    with contextlib.suppress(EtcdError):  # only the leader accepts this
                        await create_etcd_client(peer, session).transfer_leadership(member_id)
                return (await etcd.get_status()).leader == member_id
    return False


async def run_trials(config_path: Path, supervisor_pid: int, first_round: int, round_count: int) -> None:
    config = load_replica_config(config_path)
    follower, normal_delay_seconds = ArchiveFollower(config.archive_path), 0.3
    while (round_index := follower.state.round_index) < first_round + round_count:
        due_time = get_due_time(follower)
        is_trial = round_index >= first_round and round_index % ROUNDS_PER_TRIAL == 0
        if is_trial and await take_etcd_leadership(config):
            supervisor = psutil.Process(supervisor_pid)
            processes = [supervisor, *supervisor.children(recursive=True)]
            # The worst moments are just before the close, and during the commit.
            await asyncio.sleep(due_time + random.uniform(-0.2, normal_delay_seconds) - time.time())
            try:
                list(map(psutil.Process.suspend, processes))
                print(
                    json.dumps({"round": round_index, "freeze_seconds": time.time() - due_time}), flush=True
                )
                await asyncio.sleep(FREEZE_SECONDS)
            finally:
                list(map(psutil.Process.resume, processes))
        while follower.state.round_index == round_index:
            await follower.wait_for_index(follower.state.head_index + 1, 1.0)
        delay_seconds = time.time() - due_time
        if not is_trial:
            normal_delay_seconds = min(delay_seconds, 1.0)
        record = {"round": round_index, "delay_seconds": delay_seconds, "pause": follower.state.pause_reason}
        print(json.dumps(record), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="this machine's replica.toml")
    parser.add_argument("pid", type=int, help="of its `fleetgrad replica` process")
    parser.add_argument("--first-round", type=int, default=10)
    parser.add_argument("--round-count", type=int, default=40)
    arguments = parser.parse_args()
    asyncio.run(run_trials(arguments.config, arguments.pid, arguments.first_round, arguments.round_count))
