import pytest

from benchmarks.testbed.cluster import create_load_scenario, open_testbed
from fleetgrad.deployment.key_replacement import replace_server_key
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.deployment.root_key import read_root_key
from fleetgrad.server.admin import api
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until


def wait_for_new_version(admin):
    version = admin.list_versions(1)[0].version
    wait_until(lambda: admin.list_versions(1)[0].version > version)


@pytest.mark.cluster
@pytest.mark.fault
def test_replacing_the_server_key_while_the_leader_is_killed_keeps_every_promise(tmp_path):
    scenario = create_load_scenario(agent_count=100, seed=0)
    cluster = LocalCluster(tmp_path / "cluster", scenario.job)
    with open_testbed(cluster, tmp_path) as testbed:
        admin, killed_names = AdminClient(cluster.layout.directory), []
        change_keys = admin.change_keys

        def kill_before_replacement(request_type, *fields):
            if request_type is api.ReplaceServerKey:
                killed_names.append(wait_until(cluster.find_learner_leader))
                cluster.kill_replicas(*killed_names)
            return change_keys(request_type, *fields)

        admin.change_keys = kill_before_replacement
        with testbed.run_fleet(scenario, worker_count=1):
            testbed.wait_for_new_version(cluster.names)
            replace_server_key(admin, read_root_key(cluster.layout.root_key_path))
            wait_for_new_version(admin)  # the probes have only the old key
            cluster.start_replica(*killed_names)
            cluster.wait_until_ready()
            wait_for_new_version(admin)
        report = testbed.check_history()
        stranded_names = [device.name for device in admin.iterate_stranded_devices() if device.release]
    assert report.list_examples() == []
    assert stranded_names and all("probe" in name for name in stranded_names)
