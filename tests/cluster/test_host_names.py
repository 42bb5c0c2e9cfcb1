"""Replicas that are addressed by DNS names."""

import socket

import pytest
from msgspec.structs import replace

from fleetgrad.deployment.addresses import assign_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.supervisor.reconciler import format_peer_url
from tests.cluster.harness import StorageCluster
from tests.cluster.private_network import run_in_private_network, set_host_addresses
from tests.server.harness import JOB

pytestmark = [pytest.mark.cluster, pytest.mark.fault]

A, B, C, D, E = (f"replica-{index}" for index in range(5))
HOSTS = [f"{letter}.example" for letter in "abcde"]


def create_named_cluster(directory, replica_count):
    addresses = assign_addresses(["127.0.0.1"] * replica_count, 7400, 1)
    create_cluster(directory, JOB, [replace(a, host=host) for a, host in zip(addresses, HOSTS, strict=False)])
    return directory


def resolve_only(hosts):
    set_host_addresses((host, "127.0.0.1") for host in hosts)


@run_in_private_network
def test_cluster_whose_names_have_only_ipv6_addresses_serves_both_families(tmp_path):
    set_host_addresses((host, "::1") for host in HOSTS)
    with LocalCluster(create_named_cluster(tmp_path / "cluster", 3)) as cluster:
        assert AdminClient(cluster.layout.directory).get_status().has_quorum
        address = cluster.configs[A].address
        for host in ("::1", "127.0.0.1"):
            for port in (address.agent_http_port, address.admin_port, address.metrics_port):
                socket.create_connection((host, port)).close()


@run_in_private_network
def test_replica_rejoins_although_the_name_of_a_dead_machine_does_not_resolve(tmp_path):
    resolve_only(HOSTS)
    with StorageCluster(create_named_cluster(tmp_path / "cluster", 5)) as cluster:
        member_id = cluster.get_member_id(E)
        with cluster.commit_continuously():
            cluster.kill_replicas(B, E)
            resolve_only(HOSTS[:4])
            cluster.wipe_disk(B)
            cluster.start_replica(B)
            cluster.wait_until_ready()
            resolve_only(HOSTS)
            cluster.start_replica(E)
        cluster.assert_recovered()
        assert cluster.get_member_id(E) == member_id
        peer_urls = {member.peer_urls[0] for member in cluster.list_members(A)}
        assert peer_urls == set(map(format_peer_url, cluster.configs[A].replicas))


@run_in_private_network
def test_rejoining_replica_names_the_host_of_a_live_member_that_it_cannot_resolve(tmp_path):
    resolve_only(HOSTS)
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost a.example b.example c.example\n")
    prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind "{hosts_path}" /etc/hosts && exec "$@"', "sh"]
    with StorageCluster(
        create_named_cluster(tmp_path / "cluster", 3), command_prefixes={B: prefix}
    ) as cluster:
        cluster.kill_replicas(B)
        cluster.wipe_disk(B)
        hosts_path.write_text("127.0.0.1 localhost a.example b.example\n")
        cluster.start_replica(B)
        cluster.wait_for_report(B, lambda report: "host=c.example" in report.detail)
        cluster.commit_entries(1, [C])
        hosts_path.write_text("127.0.0.1 localhost a.example b.example c.example\n")
        cluster.assert_recovered()
