"""The C program learns addresses on a slow link, and returns to retired ones."""

import socket
import time

import pytest

from fleetgrad.protocol.addresses import ListedAddress, encode_address_list, summarize_address_list
from tests.c_client.harness import commit_command, fetch_policy, has_permission_file

MAX_IDLE_SECONDS = 20


def publish_addresses(device, *entries):
    address_list = encode_address_list(
        ListedAddress(is_active, port, port, "127.0.0.1") for is_active, port in entries
    )
    addresses = address_list, summarize_address_list(address_list) if entries else b""
    device.world.gateways[0].responder.get_addresses = lambda: addresses
    device.world.commit_round()


@pytest.mark.parametrize("publishes_list", [False, True])
def test_program_reaches_a_cluster_that_is_restored_at_a_retired_address(device, publishes_list):
    provisioned_port = device.identity.replicas[0].udp_port
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_socket:
        silent_socket.bind(("127.0.0.1", 0))
        publish_addresses(device, (True, silent_socket.getsockname()[1]), (False, provisioned_port))
        fetch_policy(device)
        device.wait_for_daemon_exit()
        assert (device.state_directory / "addresses").exists()
        publish_addresses(device, *[(True, provisioned_port)] * publishes_list)
        commit_command(device, "stop")
        assert not fetch_policy(device)["may_act"] and not has_permission_file(device)


@pytest.mark.slow
def test_daemon_waits_for_the_address_list_on_a_slow_link(device):
    device.wait_for_daemon_exit()
    publish_addresses(device, (True, device.identity.replicas[0].udp_port))
    process = device.start_command("fetch")
    replies = device.take_replies()
    time.sleep(6)  # the round trip that the daemon measures
    device.discard_requests()
    device.send_replies(*replies)
    assert process.wait() == 0
    time.sleep(MAX_IDLE_SECONDS + 1)
    device.wait_for_daemon_exit()
    assert (device.state_directory / "addresses").exists()
