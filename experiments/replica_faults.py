"""Fails one replica of a local cluster after another, under the default fleet and a flood.

    python -m experiments.replica_faults isolate,kill,pause REPEAT_COUNT [KEY=VALUE ...]

Each replica has its own network namespace. It is killed, frozen or isolated for 20 to 35 s, about every
90 s, while 500 hostile devices send 2,000 requests a second. It prints how soon the replica serves again,
and at the end the share of rounds that committed a version.
"""

import json
import random
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.testbed.cluster import open_testbed
from benchmarks.testbed.namespaces import enter_sandbox
from fleetgrad.config.scenario import load_scenario
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import Reply
from tests.faults.live.injector import Injector
from tests.faults.live.sandbox import Sandbox

NAMES = [f"replica-{index}" for index in range(3)]
SETTINGS = ["hours=100", "evaluation={episode_count=1, interval_rounds=1000000}"]


def inject_faults(injector, fault_names):
    for fault_name in fault_names:
        (name,) = injector.choose_replicas(1)
        with getattr(injector, f"{fault_name}_replicas")([name]):
            time.sleep(random.uniform(20, 35))
        end_time = time.monotonic()
        while not isinstance(injector.testbed.probes.request_head(NAMES.index(name), 0.5), Reply):
            time.sleep(0.1)
        print(json.dumps({fault_name: round(time.monotonic() - end_time, 2)}), flush=True)
        time.sleep(random.uniform(45, 75))


def main():
    fault_names, repeat_count, *overrides = sys.argv[1:]
    scenario = load_scenario(None, [*SETTINGS, *overrides])
    enter_sandbox()
    sandbox = Sandbox(NAMES)
    prefixes = {name: sandbox.build_command_prefix(name) for name in NAMES}
    with tempfile.TemporaryDirectory() as directory:
        hosts = list(sandbox.hosts.values())
        cluster = LocalCluster(Path(directory) / "c", scenario.job, hosts=hosts, command_prefixes=prefixes)
        with open_testbed(cluster, Path(directory)) as testbed:
            with testbed.run_fleet(scenario, 3), testbed.run_hostile_clients("flood", 500, 2000):
                time.sleep(600 / scenario.coordinator.time_scale)
                first = testbed.read_state(NAMES[0])
                injector = Injector(testbed, sandbox, {}, random.Random())
                inject_faults(injector, fault_names.split(",") * int(repeat_count))
                last = testbed.read_state(NAMES[0])
            result = {
                "round_count": last.round_index - first.round_index,
                "version_count": last.version - first.version,
                "violation_count": testbed.check_history().violation_count,
            }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
