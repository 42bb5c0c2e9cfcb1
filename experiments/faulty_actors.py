"""Which of 120 `Actor` devices on a local cluster `agents suspects` names. Four have each of five faults.

    python -m experiments.faulty_actors SEED SECONDS [silent]

With `silent`, no device checks its inputs, as in firmware before 0.6.0.
"""

import contextlib
import json
import logging
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.input_check import InputCheck
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.config.scenario import load_scenario
from fleetgrad.deployment.enrolment import enrol_from_file
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.envs.factory import create_task
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.messages import DeviceFault
from fleetgrad.server.admin_client import AdminClient
from tests.agent.faulty_buildings import FAULT_NAMES, run_day
from tests.server.harness import run_command

FAULTS = {f"building-{index}": FAULT_NAMES[index % 5] if index < 20 else "none" for index in range(120)}
SETTINGS = ["fleet.enrolled_count=120", "fleet.online_count=120", "coordinator.round_seconds=1"]
EPISODE_COUNT = 4


def run_devices(task, directory, seconds, resources):
    """Return the count of days that each building ran."""
    identities = [read_identity(directory / f"{name}.json") for name in FAULTS]
    basis, devices = BlockBasis(identities[0].spec), []
    for identity in identities:
        actor = Actor(basis, EPISODE_COUNT, is_scaled=True)
        runtime = AgentRuntime(
            identity,
            directory / identity.name,
            basis,
            actor.source,
            byte_budget=10**8,
            runtime_directory=directory,
        )
        devices.append((actor, resources.enter_context(runtime), FAULTS[identity.name]))
    end_time, day_index = time.monotonic() + seconds, 0
    while time.monotonic() < end_time:
        for index, (actor, runtime, fault_name) in enumerate(devices):
            run_day(task, actor, runtime.policy, index, day_index, fault_name)
        day_index += 1
        time.sleep(0.5)
    return day_index


def main(seed, seconds, mode=None):
    logging.disable(logging.ERROR)
    scenario = load_scenario(Path("scenarios/small.toml"), [*SETTINGS, f"environment.seed={seed}"])
    with contextlib.ExitStack() as resources:
        if mode == "silent":
            resources.enter_context(patch.object(InputCheck, "end_episode", lambda _: DeviceFault.NONE))
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        resources.enter_context(LocalCluster(directory / "cluster", scenario))
        client = AdminClient(directory / "cluster")
        (directory / "devices.csv").write_text("\n".join(["name", *FAULTS]))
        enrol_from_file(client, directory / "devices.csv", directory / "devices")
        run_command(directory / "cluster", "rollout", "set", 1)
        task = create_task(scenario.environment)
        day_count = run_devices(task, directory / "devices", float(seconds), resources)
        agents = run_command(directory / "cluster", "agents", "suspects", "--limit", len(FAULTS))["agents"]
        result = {
            "day_count": day_count,
            "version": client.get_status().version,
            "max_submission_count": max(agent["submission_count"] for agent in agents),
            "faulty_in_first_20": sum(FAULTS[agent["name"]] != "none" for agent in agents[:20]),
            "suspects": Counter(FAULTS[agent["name"]] for agent in agents if agent["is_suspect"]),
        }
    print(json.dumps(result))


if __name__ == "__main__":
    main(*sys.argv[1:])
