"""Devices learn the addresses of added and removed replicas."""

from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.agent.addresses import AddressBook
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.replica import Membership, ReplicaPhase, ReplicaRecord
from fleetgrad.coordinator.entries import LOG_FORMAT, FormatUpgrade, MembershipChange
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.deployment.addresses import create_address
from fleetgrad.protocol.addresses import (
    ListedAddress,
    decode_address_list,
    encode_address_list,
    summarize_address_list,
)
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World


def commit_membership(world, *phases):
    records = (
        ReplicaRecord(create_address(f"r{i}", f"{i}.example", 7400, 1), p) for i, p in enumerate(phases)
    )
    world.commit_entry(FormatUpgrade(LOG_FORMAT))
    world.commit_entry(MembershipChange(Membership(1, tuple(records))))


def list_hosts(controller):
    return sorted(replica.host for replica in controller.agent.replicas if replica.host)


@pytest.mark.parametrize("has_changing_address", [False, True])
@pytest.mark.parametrize("has_gradients", [False, True])
def test_device_gets_each_list_with_one_poll_and_keeps_it_across_a_reboot(
    has_gradients, has_changing_address
):
    world = World(SMALL_SPEC, replica_count=8)
    controller = Controller(world, follows_addresses=True)
    world.deliver_request = lambda index, *arguments: World.deliver_request(world, index % 8, *arguments)
    controller.has_gradients = has_gradients
    if has_changing_address:
        controller.get_source_host = lambda: str(controller.rng.random())
    world.run_for(HOUR / 4)
    for phase, expected_hosts in ((ReplicaPhase.JOINING, ["0", "1"]), (ReplicaPhase.ACTIVE, ["0", "1", "2"])):
        commit_membership(world, ReplicaPhase.ACTIVE, ReplicaPhase.ACTIVE, phase)
        world.run_for(210)
        assert list_hosts(controller) == [f"{number}.example" for number in expected_hosts]
    controller.start_agent()
    assert len(list_hosts(controller)) == 3
    world.run_for(HOUR / 4)
    assert sum(request.requests_addresses for _, request in controller.polls) == 2
    assert controller.agent.policy.may_act


def test_agent_whose_caller_indexes_the_provisioned_addresses_keeps_them():
    world = World(SMALL_SPEC)
    controller = Controller(world)
    commit_membership(world, *[ReplicaPhase.ACTIVE] * 5)
    world.run_for(HOUR / 4)
    assert controller.agent.replicas == controller.identity.replicas
    assert not any(request.requests_addresses for _, request in controller.polls)


def test_only_the_provisioned_addresses_that_the_list_does_not_name_stay():
    book = AddressBook([ReplicaAddress(host, 1, 2) for host in ("kept", "removed", "reused", "proxy")])
    entries = [(False, "reused"), (True, "kept"), (False, "removed"), (True, "added"), (True, "reused")]
    book.set_list(encode_address_list(ListedAddress(is_active, 1, 2, host) for is_active, host in entries))
    assert sorted(replica.host for replica in book.replicas) == ["added", "kept", "proxy", "reused"]


def test_list_of_a_long_history_has_every_active_address_or_is_empty():
    active = [ListedAddress(True, 1, 2, f"new-{index}.example") for index in range(5)]
    removed = [ListedAddress(False, 1, 2, f"old-{index}.example") for index in range(100)]
    decoded = decode_address_list(encode_address_list(removed + active))
    assert 40 < len(decoded) < 105 and decoded == (active + removed)[: len(decoded)]
    assert encode_address_list([ListedAddress(True, 1, 2, "a" * 253)] * 5) == b""


@given(st.binary(max_size=40) | st.binary(max_size=3).map(lambda tail: b"\1\1\0\2\0\2" + tail))
def test_any_bytes_are_a_valid_list_or_a_value_error(data):
    try:
        addresses = decode_address_list(data)
    except ValueError:
        return
    assert sum(6 + len(address.host) for address in addresses) == len(data)


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("publishes_list", [False, True])
def test_device_reaches_a_cluster_that_is_restored_at_retired_addresses(publishes_list, is_rebooted):
    world = World(SMALL_SPEC)
    controller = Controller(world, follows_addresses=True)
    provisioned = tuple(ReplicaAddress(f"{index}.example", 7400, 7400) for index in range(3))
    controller.identity = replace(controller.identity, replicas=provisioned)
    controller.start_agent()
    running_hosts, requested_hosts = {f"{index}.example" for index in range(6)}, set()

    def forward_request(index, *arguments):
        requested_hosts.add(host := controller.agent.replicas[index].host)
        if host in running_hosts:
            world.deliver_request(0, *arguments)

    def publish_list(*phases):
        address_list = encode_address_list(
            ListedAddress(p, 7400, 7400, f"{i}.example") for i, p in enumerate(phases)
        )
        addresses = address_list, summarize_address_list(address_list) if phases else b""
        world.gateways[0].responder.get_addresses = lambda: addresses
        world.commit_round()

    controller.forward_request = forward_request
    publish_list(False, False, False, True, True, True)
    world.run_for(300)
    requested_hosts.clear()
    world.run_for(HOUR)
    assert controller.agent.policy.may_act and requested_hosts <= {"3.example", "4.example", "5.example"}
    running_hosts = {replica.host for replica in provisioned}
    publish_list(*[True] * 3 * publishes_list)
    world.commit_entry(create_rollout(0.0))
    if is_rebooted:
        controller.start_agent()
    reply_count = len(controller.poll_replies)
    world.run_until(lambda: len(controller.poll_replies) > reply_count, 30 if is_rebooted else 300)
    assert not controller.agent.policy.may_act
    version = world.version
    world.run_until(lambda: controller.agent.policy.version > version, 600)
