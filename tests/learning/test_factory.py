import pytest

from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator.job import Job
from fleetgrad.coordinator.job_inputs import capture_job, capture_job_update
from fleetgrad.errors import InputError


@pytest.mark.parametrize(
    ("settings", "expected_count"),
    [
        ({}, 512),
        ({"policy.gradient_bits": 2}, 512),
        ({"policy.hidden_sizes": [64, 64]}, 8),
        ({"policy.hidden_sizes": [64, 64], "policy.gradient_bits": 16}, 32),
        ({"policy.hidden_sizes": [16, 16]}, 1),
        ({"policy.hidden_sizes": [900]}, 32),
        ({"policy.hidden_sizes": [16, 16], "policy.block_count": 64}, 64),
    ],
)
def test_block_count_follows_the_network(settings, expected_count):
    job = capture_job(create_scenario(settings).job)
    assert job.config.policy.block_count == job.basis.spec.block_count == expected_count


@pytest.mark.parametrize(
    ("settings", "expected_count"),
    [
        ({}, 4),
        ({"learning.episodes_per_gradient": 9}, 9),
        ({"environment.name": "Pendulum-v1"}, 64),
        ({"environment.name": "CartPole-v1", "environment.horizon": 1000}, 32),
        ({"environment.name": "CartPole-v1", "environment.horizon": 10_000}, 8),
    ],
)
def test_episode_count_follows_the_task(settings, expected_count):
    assert capture_job(create_scenario(settings).job).config.learning.episodes_per_gradient == expected_count


def test_episode_count_of_zero_is_refused():
    with pytest.raises(InputError, match="episodes_per_gradient"):
        create_scenario({"learning.episodes_per_gradient": 0})


def test_update_keeps_the_committed_values_of_omitted_keys():
    network = {"policy.hidden_sizes": [16, 16]}
    former_defaults = {"policy.block_count": 512, "learning.episodes_per_gradient": 64}
    config, inputs, _, basis = capture_job(create_scenario(network | former_defaults).job)
    assert capture_job_update(create_scenario(network).job, Job(config, inputs), basis.spec).config == config
