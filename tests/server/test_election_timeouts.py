import pytest

from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.server.supervisor.etcd_command import build_etcd_command


@pytest.mark.parametrize("expected_timeouts", [(250, 350, 500), (250, 300, 350, 400, 500)])
def test_each_member_has_another_election_timeout(expected_timeouts, tmp_path):
    ports = {name: 7400 for name in ReplicaEndpoints.__struct_fields__ if name.endswith("_port")}
    replicas = tuple(
        ReplicaEndpoints(name=f"replica-{index}", host="127.0.0.1", gateway_ports=(7401,), **ports)
        for index in range(len(expected_timeouts))
    )
    for replica, timeout_ms in zip(replicas, expected_timeouts, strict=True):
        command = build_etcd_command(
            tmp_path, ReplicaConfig(replica.name, "127.0.0.1", 1, replicas), "new", {}
        )
        assert {f"--election-timeout={timeout_ms}", "--heartbeat-interval=50"} <= set(command)
