"""Measures the virtual-time figures of docs/agent.md, in about 2 minutes.

Run it from the root of the checkout: python -m experiments.agent_links
With the arguments MODE DELAY_SECONDS WINDOW_ROUNDS MAX_VERSION_LAG SEED, it measures only those sessions.
"""

import sys

from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.protocol.messages import OutcomeCode
from tests.agent.harness import HOUR, SPEC, Controller, IntermittentController, World
from tests.agent.test_catch_up import get_update_size, wait_for_version

SEEDS = range(9001, 9004)
LOSS = 0.02


class RestartingController(IntermittentController):
    """Is switched off between its sessions."""

    def reconnect_link(self):
        self.start_agent()
        super().reconnect_link()


class UnawareController(IntermittentController):
    """Keeps its route between its sessions, so its requests are lost without an error."""

    def draw_delays(self, datagram):
        return super().draw_delays(datagram) if self.is_online else []

    def _count_packet(self, datagram):
        if self.is_online:
            super()._count_packet(datagram)

    _handle_timer = Controller._handle_timer


def count_applied_since(controllers, start_version):
    rounds = controllers[0].world.archive.iterate_rounds(0)
    manifests = (body.manifest for body in rounds if body.step and body.step.version > start_version)
    agent_indexes = {controller.agent_index for controller in controllers}
    records = (record for manifest in manifests for record in decode_manifest(manifest))
    return sum(
        record.code == OutcomeCode.APPLIED and record.agent_index in agent_indexes for record in records
    )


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


def measure_sessions(mode, delay_seconds, window_rounds, max_version_lag, seed):
    """Return the share of windows with an applied gradient, and the mean and the highest bytes per hour."""
    world = World(min_window_rounds=window_rounds, max_version_lag=max_version_lag)
    world.learner.max_delta = 2
    controller_types = {
        "offline": IntermittentController,
        "restart": RestartingController,
        "silent": UnawareController,
    }
    options = {"loss": LOSS, "seed": seed, "get_unix_time": lambda: world.now}
    controllers = [controller_types[mode](world, f"device-{i}", delay_seconds, **options) for i in range(40)]
    online_seconds = sum(controller.schedule_sessions(24 * HOUR, 100 * HOUR) for controller in controllers)
    world.run_for(24 * HOUR)
    start_version = world.version
    world.run_for(76 * HOUR)
    return (
        round(count_applied_since(controllers, start_version) * 30 * window_rounds / online_seconds, 3),
        round(sum(controller.sum_bytes(24 * HOUR) for controller in controllers) * HOUR / online_seconds),
        max(controller.compute_max_hourly_bytes() for controller in controllers),
    )


def main():
    if sys.argv[1:]:
        print(*sys.argv[1:], *measure_sessions(sys.argv[1], *map(int, sys.argv[2:])))
        return
    for case in [(0.5, 300_000), (600, 300_000), (0.5, 30_000)]:
        print(
            "catch-up bytes and minutes", case, [measure_catch_up(*case, seed) for seed in SEEDS], flush=True
        )
    for delay in (0.5, 600):
        print("worst hour of an outage", delay, [measure_outage_bytes(delay, s) for s in SEEDS], flush=True)
    for case in [(0.5, 60), (2, 60), (4, 60), (10, 60), (200, 60), (600, 60), (200, 20), (300, 20)]:
        print("online share and bytes per hour", case, measure_online_share(*case), flush=True)
    for delay in (200, 600):
        print("sessions", delay, measure_sessions("offline", delay, 24, 60, SEEDS[0]), flush=True)


if __name__ == "__main__":
    main()
