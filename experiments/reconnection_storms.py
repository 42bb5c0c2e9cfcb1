"""Measures how late versions are when other agents replace the whole online fleet, several times.

    python -m experiments.reconnection_storms DIRECTORY ONLINE_COUNT STORM_COUNT MACHINE_INDEX MACHINE_COUNT

Create the cluster as for `fleetgrad bench scale --directory`. The first storm begins 16 s before a round is
due, and each later one 2 s closer: few of the departing agents have then submitted. Meanwhile, 500 hostile
clients send 2,000 requests a second. It prints each round's delay.
"""

import multiprocessing
import os
import sys
import tempfile
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from benchmarks.testbed.clients import ClientGroup
from fleetgrad.bench.controllers.fleet import enrol_identities
from fleetgrad.bench.load_study.gradients import PrecomputedTrainer
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.entries import Round, decode_entry
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.simulation import live

STORM_INTERVAL_SECONDS = 92


@dataclass(frozen=True)
class Cohorts:
    online_fraction: float

    def iterate_sessions(self, member_index, rng):
        start_seconds = STORM_INTERVAL_SECONDS * int(rng.random() / self.online_fraction)
        yield start_seconds, start_seconds + STORM_INTERVAL_SECONDS


def read_rounds(client, first_index):
    return [e for e in map(decode_entry, client.read_entries(first_index)) if isinstance(e.body, Round)]


class AlignedClient(AdminClient):
    """Delays the fleet's start, which follows its first read of the policy, to 18 s before a close."""

    first_index = enrolled_count = 0

    def get_coefficients(self):
        if not AlignedClient.first_index:
            while self.get_status().enrolled_count < self.enrolled_count:  # other machines still enrol
                time.sleep(0.2)
            AlignedClient.first_index = self.get_head_index()
            while not (entries := read_rounds(self, self.first_index)):
                time.sleep(1)
            time.sleep((entries[0].unix_time + entries[0].body.next_close_seconds - 18 - time.time()) % 30)
        return super().get_coefficients()


def send_flood(directory, seconds):
    end_time, identities = (
        time.monotonic() + seconds,
        enrol_identities(directory, f"flood-{os.getpid()}", 500),
    )
    with tempfile.TemporaryDirectory() as path, ClientGroup(identities, Path(path) / "history") as clients:
        clients.send_load(2000, lambda: time.monotonic() > end_time)


def main():
    directory, online_count, storm_count, machine_index, machine_count = (
        Path(sys.argv[1]),
        *map(int, sys.argv[2:]),
    )
    seconds = STORM_INTERVAL_SECONDS * (storm_count + 1) - 30
    AlignedClient.enrolled_count = online_count * (storm_count + 1)
    overrides = [
        f"hours={seconds / 3600}",
        f"fleet={{enrolled_count={AlignedClient.enrolled_count}, online_count={online_count}}}",
        "fleet.attack=none",
        "fleet.adversary_fraction=0",
        "fleet.availability_model=experiments.reconnection_storms:Cohorts",
        "fleet.link_options={min_delay_seconds=1e-4, max_delay_seconds=1e-4, loss_probability=0}",
        "evaluation.episode_count=4",
    ]
    flood = multiprocessing.get_context("spawn").Process(target=send_flood, args=(directory, seconds))
    live.AdminClient = AlignedClient
    live.run_live_fleet(
        load_scenario(None, overrides),
        directory,
        worker_count=os.cpu_count() - 1,
        machine_index=machine_index,
        machine_count=machine_count,
        allows_real_devices=True,
        trainer_type=PrecomputedTrainer,
        report_progress=lambda _: None if flood.pid or machine_index else flood.start(),
    )
    for previous, entry in pairwise(read_rounds(AdminClient(directory), AlignedClient.first_index)):
        body, delay_seconds = (
            entry.body,
            entry.unix_time - previous.unix_time - previous.body.next_close_seconds,
        )
        print(f"round={body.round_index} {delay_seconds=:.2f} rows={body.row_count} {body.pause_reason}")


if __name__ == "__main__":
    main()
