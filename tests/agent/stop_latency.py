"""A fleet in virtual time whose every device has its own link and NAT, and the delays of a stop in it."""

import math
import random
from typing import NamedTuple

from fleetgrad.coordinator.entries import Revocation
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from tests.agent.harness import Controller

NAT_TIMEOUT_SECONDS = 30
STOP_SECONDS = 300


def draw_delay_seconds(rng):
    """Log-uniform from 0.5 to 10 s for nine devices in ten, and from 10 to 600 s for the others."""
    low, high = (0.5, 10) if rng.random() < 0.9 else (10, 600)
    return math.exp(rng.uniform(math.log(low), math.log(high)))


class NatController(Controller):
    """Its carrier's NAT, which is beyond the slow link, drops a reply to a mapping that was idle too long."""

    mapping_time = -math.inf

    def record_permission(self, name, may_act, now):
        self.permission_changes = [*getattr(self, "permission_changes", ()), (self.world.now, may_act)]

    def forward_request(self, *arguments):
        self.mapping_time = self.world.now
        super().forward_request(*arguments)

    def send_replies(self, datagrams):
        if self.world.now <= self.mapping_time + NAT_TIMEOUT_SECONDS:
            super().send_replies(datagrams)


class StopDelay(NamedTuple):
    seconds: float
    round_trip_seconds: float


def create_devices(world, device_count, seed, draw_delay=draw_delay_seconds):
    rng = random.Random(seed)
    return [
        NatController(world, f"device-{index}", draw_delay(rng), loss=0.02, seed=seed)
        for index in range(device_count)
    ]


def measure_stop(world, devices, command, timeout_seconds=1800):
    """Commit `command`, and return the delay of each device that acts."""
    devices, start_time = [d for d in devices if d.permission_changes[-1][1]], world.now
    if command == "rollback":
        world.commit_entry(create_rollback(world.archive, 0, "test"))
    else:
        world.commit_entry(
            create_rollout(0.0) if command == "stop" else Revocation([d.agent_index for d in devices])
        )
    world.run_for(timeout_seconds)
    return list_stop_delays(devices, start_time)


def list_stop_delays(devices, start_time):
    return [
        StopDelay(
            next(
                (t - start_time for t, acts in d.permission_changes if t >= start_time and not acts), math.inf
            ),
            2 * d.delay_seconds,
        )
        for d in devices
    ]


def compute_timely_shares(delays):
    """Return the shares that stopped within `STOP_SECONDS`, and within that plus their round trip."""
    return (
        sum(d.seconds <= STOP_SECONDS for d in delays) / len(delays),
        sum(d.seconds <= STOP_SECONDS + d.round_trip_seconds for d in delays) / len(delays),
    )
