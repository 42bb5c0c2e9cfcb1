"""Prints the memory and CPU time of a controller's work. It runs alone, with the agent's imports only."""

import json
import re
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from fleetgrad.agent.actor import Actor
from fleetgrad.agent.controller import GradientRequest
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.runtime import AgentRuntime, encode_blocks
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients

_STEPS_PER_EPISODE = 24
_GRADIENT_COUNT = 9


def _read_peak_megabytes() -> float:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0]) * 1024 / 1e6


def measure_footprint(provisioning_path: Path, episode_count: int) -> dict[str, float]:
    import_megabytes = _read_peak_megabytes()
    identity, rng = read_identity(provisioning_path), np.random.default_rng(0)
    spec, basis = identity.spec, BlockBasis(identity.spec)
    actor = Actor(basis, episode_count, discount=1.0, is_scaled=True)
    # The most expensive policy to keep and to reconstruct: every block has been trained.
    deltas = {index: rng.integers(-2, 3, spec.block_size) for index in range(spec.block_count)}
    coefficients = Coefficients(spec.block_size).add_deltas(deltas)
    samples: defaultdict[str, list[float]] = defaultdict(list)

    @contextmanager
    def measure_time(name: str) -> Iterator[None]:
        start_time = time.thread_time()
        yield
        samples[f"{name}_milliseconds"].append(1000 * (time.thread_time() - start_time))

    def run_episode(policy: Policy, is_first: bool) -> None:
        for step in range(_STEPS_PER_EPISODE):
            with measure_time("new_policy" if is_first and step == 0 else "action"):
                action = actor.select_action(policy, rng.standard_normal(spec.observation_size))
            # The fallback has lower rewards, so that the return check never refuses the policy.
            actor.record_reward(rng.standard_normal() - (action is None))

    with (
        tempfile.TemporaryDirectory() as directory,
        AgentRuntime(identity, Path(directory), basis, runtime_directory=Path(directory)),
    ):
        for version in range(_GRADIENT_COUNT):
            request = GradientRequest(Policy(version, coefficients), (0,), slot_round=0)
            with measure_time("total_per_gradient"):
                is_first, gradient = True, None
                # The return check reserves some episodes for the fallback, in addition to `episode_count`.
                while gradient is None:
                    run_episode(request.policy, is_first)
                    is_first, start_time = False, time.thread_time()
                    actor.end_episode()
                    gradient = actor.source.provide_gradient(request)
                assert np.linalg.norm(gradient.values) > 0
                encode_blocks(basis, gradient.values, request.block_indexes, rng)
                samples["gradient_milliseconds"].append(1000 * (time.thread_time() - start_time))
    medians = {name: statistics.median(values) for name, values in samples.items()}
    return {"import_megabytes": import_megabytes, "peak_megabytes": _read_peak_megabytes(), **medians}


if __name__ == "__main__":
    print(json.dumps(measure_footprint(Path(sys.argv[1]), int(sys.argv[2]))))
