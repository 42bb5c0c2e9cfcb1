from types import SimpleNamespace

from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig, RewardConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import Scenario
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.live import adopt_cluster_job


def test_fleet_is_evaluated_with_the_clusters_reward():
    scenario = Scenario(policy=PolicyConfig(hidden_sizes=(16,), initial_schedule="none"))
    reward = RewardConfig(peak_charge=0.0)
    cluster = Trainer(replace(scenario, environment=EnvironmentConfig(reward=reward)))
    client = SimpleNamespace(get_job=lambda: (cluster.scenario, cluster.basis.spec))
    assert adopt_cluster_job(scenario, client).scenario.environment.reward == reward
