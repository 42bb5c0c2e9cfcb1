"""Measures the virtual-time figures of docs/agent.md, in about 2 minutes.

Run it from the root of the checkout: python -m experiments.agent_links
"""

import random

from fleetgrad.protocol.messages import OutcomeCode
from tests.agent.harness import HOUR, SPEC, Controller, World
from tests.agent.test_catch_up import get_update_size, wait_for_version

SEEDS = range(9001, 9004)
LOSS = 0.02


class IntermittentController(Controller):
    """Is online for 2 hours on average, 15% of the time, and returns with a new address."""

    is_online = True

    def schedule_sessions(self, start_time, end_time):
        """Return the online seconds between the two times."""
        rng, time, online_seconds = random.Random(self.rng.random()), 0.0, 0.0
        while time < end_time:
            disconnect_time = time + rng.expovariate(1 / (2 * HOUR))
            online_seconds += max(min(disconnect_time, end_time) - max(time, start_time), 0)
            time = disconnect_time + rng.expovariate(1 / (2 * HOUR * 17 / 3))
            self.world.schedule_event(disconnect_time, setattr, self, "is_online", False)
            self.world.schedule_event(time, self._reconnect)
        return online_seconds

    def deliver_reply(self, addressee, datagram):
        if self.is_online:
            super().deliver_reply(addressee, datagram)

    def _reconnect(self):
        self.is_online, self.host, self._poll_time = True, self.host + "+", None
        self._schedule_poll()

    def _handle_timer(self, agent, poll_time):
        if self.is_online:
            super()._handle_timer(agent, poll_time)


def count_applied_since(controllers, start_version):
    decisions = (decision for controller in controllers for decision in controller.read_decisions())
    return sum(code == OutcomeCode.APPLIED and version > start_version for _, code, version in decisions)


def measure_catch_up(delay_seconds, byte_budget, seed):
    world = World()
    controller = Controller(world, delay_seconds=delay_seconds, loss=LOSS, byte_budget=byte_budget, seed=seed)
    wait_for_version(controller, 1, 2 * HOUR)
    controller.stop_agent()
    world.change_blocks(SPEC.block_count)
    controller.store.texts = {}
    controller.start_agent()
    update_size = get_update_size(world)
    return update_size, round(wait_for_version(controller, world.version, 30 * HOUR) / 60)


def measure_outage_bytes(delay_seconds, seed):
    world = World()
    controller = Controller(world, delay_seconds=delay_seconds, seed=seed)
    world.run_for(3 * HOUR)
    controller.packets.clear()
    world.dead_replicas = {0, 1, 2}
    world.run_for(6 * HOUR)
    return controller.compute_max_hourly_bytes()


def measure_online_share(delay_seconds, max_version_lag):
    world = World(max_version_lag=max_version_lag)
    controllers = [
        Controller(world, f"device-{i}", delay_seconds, loss=LOSS, seed=SEEDS[0]) for i in range(8)
    ]
    world.run_for(2 * HOUR)
    start_version = world.version
    world.run_for(5 * HOUR)
    share = count_applied_since(controllers, start_version) / (8 * 75)
    return round(share, 3), round(sum(controller.sum_bytes(2 * HOUR) for controller in controllers) / (8 * 5))


def measure_intermittent_share(delay_seconds):
    world = World(min_window_rounds=24)
    world.learner.max_delta = 2
    controllers = [
        IntermittentController(world, f"device-{i}", delay_seconds, loss=LOSS, seed=SEEDS[0])
        for i in range(40)
    ]
    online_seconds = sum(controller.schedule_sessions(24 * HOUR, 100 * HOUR) for controller in controllers)
    world.run_for(24 * HOUR)
    start_version = world.version
    world.run_for(76 * HOUR)
    return round(count_applied_since(controllers, start_version) / (online_seconds / 720), 3)


def main():
    for case in [(0.5, 300_000), (600, 300_000), (0.5, 30_000)]:
        print(
            "catch-up bytes and minutes", case, [measure_catch_up(*case, seed) for seed in SEEDS], flush=True
        )
    for delay in (0.5, 600):
        print("worst hour of an outage", delay, [measure_outage_bytes(delay, s) for s in SEEDS], flush=True)
    for case in [(0.5, 60), (2, 60), (4, 60), (10, 60), (200, 60), (600, 60), (200, 20), (300, 20)]:
        print("online share and bytes per hour", case, measure_online_share(*case), flush=True)
    for delay in (200, 600):
        print("intermittent share", delay, measure_intermittent_share(delay), flush=True)


if __name__ == "__main__":
    main()
