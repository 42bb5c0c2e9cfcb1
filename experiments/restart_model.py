"""Runs the trials of `restart_cluster.py` in virtual time, with the real agents, gateways and round logic.

It prints one JSON line per trial: python -m experiments.restart_model SEED LEAD,LEAD,...
"""

import json
import random
import sys

from experiments.restart_cluster import OUTAGE_SECONDS, RECOVERY_SECONDS, WARM_UP_SECONDS
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.coordinator.state import create_entry
from fleetgrad.protocol.messages import ROW_WAIT_ROUNDS
from fleetgrad.server.round_clock import RoundClock
from tests.agent.harness import REPLICA_COUNT, SERVER_PRIVATE_KEY, SPEC, Controller, World

START_SECONDS = 3
"""From the start of the replicas until they serve."""
POLL_SECONDS = 1


class ScheduledWorld(World):
    """Closes rounds as the learner does: it waits for rows, and catches up after an outage."""

    clock = None

    def _open_round(self):
        self.clock = self.clock or RoundClock(self.archive.state, self.now, self.now)
        for gateway in self.gateways:
            gateway.round_close_time = self.clock.close_time
        self.schedule_event(self.clock.get_earliest_close_time(self.archive.state), self._close_round)

    def _close_round(self):
        state = self.archive.state
        if not self.dead_replicas:
            rows = [c for g in self.gateways for c in g.list_candidates(state.slot_span, state.active_block)]
            result = compute_round(self.archive, self.learner, rows, slots=SlotAssigner(SERVER_PRIVATE_KEY))
            wait_end_time = self.clock.close_time + ROW_WAIT_ROUNDS * self.config.round_seconds
            if not result.has_too_few_rows or self.now >= wait_end_time:
                self.clock.close_time = self.clock.choose_next_close_time(state, self.now, self.now)
                self.archive.append_entries([create_entry(state, result.body, self.now)])
                self._open_round()
                for gateway in self.gateways:
                    gateway.follow_log(self.now)
                return
        self.schedule_event(self.now + POLL_SECONDS, self._close_round)


def run_trial(world, lead_seconds):
    world.run_for((world.clock.close_time - lead_seconds - world.now) % world.config.round_seconds)
    state, world.dead_replicas = world.archive.state, set(range(REPLICA_COUNT))
    world.run_for(OUTAGE_SECONDS + START_SECONDS)
    for index in range(REPLICA_COUNT):
        world.restart_gateway(index)
    world.dead_replicas = set()
    seconds = START_SECONDS + world.run_until(lambda: world.version > state.version, 600)
    rounds = world.archive.iterate_rounds(state.round_index - 1)
    return {
        "lead_seconds": lead_seconds,
        "first_version_seconds": seconds,
        "rows_and_required": [(body.row_count, 2 * body.adversary_bound + 1) for body in rounds],
    }


def main():
    seed, leads = int(sys.argv[1]), json.loads(f"[{sys.argv[2]}]")
    scenario, rng = load_scenario(None, []), random.Random(seed)
    names = ("min_active_agents", "min_accepted_count", "max_adversary_fraction")
    world = ScheduledWorld(SPEC, **{name: getattr(scenario.job.coordinator, name) for name in names})
    online_count = scenario.fleet.online_count
    offline_indexes = range(online_count, scenario.fleet.enrolled_count)
    for indexes in (offline_indexes[::2], offline_indexes[1::2]):
        world.commit_entry(Enrolment([Device(f"device-{index}", rng.randbytes(32)) for index in indexes]))
    controllers = [
        Controller(world, f"device-{index}", 0.5 * 1200 ** rng.random(), loss=0.02, seed=seed)
        for index in range(online_count)
    ]
    world.run_for(WARM_UP_SECONDS)
    print(json.dumps({"warm_up_bytes": sum(c.sum_bytes() for c in controllers) // online_count}), flush=True)
    for lead_seconds in leads:
        print(json.dumps(run_trial(world, lead_seconds)), flush=True)
        world.run_for(RECOVERY_SECONDS)


if __name__ == "__main__":
    main()
