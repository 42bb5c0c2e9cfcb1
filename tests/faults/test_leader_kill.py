import pytest

from benchmarks.testbed.cluster import create_load_scenario, open_testbed
from fleetgrad.deployment.local import LocalCluster


@pytest.mark.cluster
def test_killing_the_leader_mid_round_under_load_keeps_every_promise(tmp_path):
    scenario = create_load_scenario(agent_count=100, seed=0)
    cluster = LocalCluster(tmp_path / "cluster", scenario.job)
    with open_testbed(cluster, tmp_path) as testbed:
        with testbed.run_fleet(scenario, worker_count=1), testbed.run_hostile_clients("hostile", 5, 10):
            testbed.wait_for_new_version(cluster.names)
            leader_name = cluster.find_learner_leader()
            cluster.kill_replicas(leader_name)
            testbed.wait_for_new_version(cluster.running_names)
            cluster.start_replica(leader_name)
            testbed.wait_for_new_version(cluster.names)
        report = testbed.check_history()
    assert report.list_examples() == []
    assert report.acknowledged_submission_count > 0
    assert [result.promise for result in report.promises if result.checked_count == 0] == ["ramp_gradual"]
