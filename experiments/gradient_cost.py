"""CPU per pathwise gradient of the default policy, beside the time of its multiplications alone.

python -m experiments.gradient_cost
"""

import itertools
import time

import numpy as np
from threadpoolctl import threadpool_limits

from fleetgrad.config.scenario import Scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.learning.factory import create_basis

EPISODE_COUNT = 4


def measure_milliseconds(function):
    durations = []
    for _ in range(21):
        start_time = time.process_time()
        function()
        durations.append(time.process_time() - start_time)
    return 1000 * np.median(durations)


def main():
    task, rng = create_task(Scenario().environment), np.random.default_rng(0)
    basis = create_basis(Scenario().policy, task)
    matrix = rng.standard_normal((1024, 1024), np.float32)
    products_per_millisecond = 1024**3 / measure_milliseconds(lambda: matrix @ matrix)
    # The forward pass, the backward pass and the projection each use every parameter once per step.
    bound = 3 * EPISODE_COUNT * task.horizon * basis.spec.parameter_count / products_per_millisecond
    print(f"roofline at {2e-6 * products_per_millisecond:.0f} GFLOP/s: {bound:.2f} ms")

    def measure_batch(member_count, policy_count, first_members):
        policies = [basis.initial_parameters.copy() for _ in range(policy_count)]
        parameters = [policies[index * policy_count // member_count] for index in range(member_count)]

        def estimate_batch():
            members, blocks = next(first_members) + np.arange(member_count), [[0]] * member_count
            options = {"episode_count": EPISODE_COUNT, "discount": 1}
            estimate_block_gradients(basis, parameters, task, members, blocks, rng, **options)

        return measure_milliseconds(estimate_batch) / member_count

    print(f"one member, as on a device: {measure_batch(1, 1, itertools.repeat(0)):.2f} ms")
    for count in (16, 32):
        print(f"{count} members, one version: {measure_batch(count, 1, itertools.repeat(0)):.2f} ms each")
        print(f"{count} members, 8 versions: {measure_batch(count, 8, itertools.repeat(0)):.2f} ms each")
        print(f"with fitting: {measure_batch(count, 8, itertools.count(100 * count, count)):.2f} ms each")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
