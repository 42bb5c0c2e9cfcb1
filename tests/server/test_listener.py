"""Connections without credentials cannot take the descriptors that the admin API needs."""

import contextlib
import resource
import socket

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, fetch_public_page, run_command

DESCRIPTOR_LIMIT = 400


@pytest.mark.cluster
@pytest.mark.slow
def test_stop_commits_while_idle_connections_fill_a_port(tmp_path):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        cluster.stop_replicas("replica-2")
        admin = AdminClient(cluster.layout.directory)
        for port_name in ("metrics_port", "admin_port"):
            run_command(cluster.layout.directory, "rollout", "set", 1)
            with contextlib.ExitStack() as connections:
                for replica in admin.replicas[:2]:
                    process = cluster.list_processes(replica.name)["admin"]
                    process.rlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
                    for _ in range(DESCRIPTOR_LIMIT):
                        address = replica.host, getattr(replica, port_name)
                        connections.enter_context(socket.create_connection(address, 30))
                run_command(cluster.layout.directory, "rollout", "set", 0)
                assert admin.get_rollout().fraction == 0
                assert fetch_public_page(replica, "/healthz")[0] == 200
                wait_until(lambda process=process: process.num_fds() < DESCRIPTOR_LIMIT / 2, 30)
