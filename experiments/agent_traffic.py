"""Measures the mean traffic of devices that are always online, in virtual time with 2% loss each way.

Run it from the root of the checkout: python -m experiments.agent_traffic WINDOW_ROUNDS DELAY_SECONDS...
"""

import sys

from tests.agent.harness import HOUR, Controller, World

DEVICE_COUNT, WARM_UP_HOURS, MEASURED_HOURS = 4, 2, 6


def main():
    window_rounds = int(sys.argv[1])
    for delay_seconds in map(float, sys.argv[2:]):
        world = World(min_window_rounds=window_rounds, max_window_rounds=window_rounds)
        devices = [Controller(world, f"device-{i}", delay_seconds, loss=0.02) for i in range(DEVICE_COUNT)]
        world.run_for((WARM_UP_HOURS + MEASURED_HOURS) * HOUR)
        byte_count = sum(device.sum_bytes(WARM_UP_HOURS * HOUR) for device in devices)
        poll_count = sum(time >= WARM_UP_HOURS * HOUR for device in devices for time, _ in device.polls)
        hours = DEVICE_COUNT * MEASURED_HOURS
        print(f"{delay_seconds:g} s: {byte_count / hours:.0f} bytes, {poll_count / hours:.0f} polls an hour")


if __name__ == "__main__":
    main()
