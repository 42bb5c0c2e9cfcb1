"""A device follows the root to the newest server key, whatever an earlier key's holder has told it."""

import errno
import json
import random
from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.agent.controller import Agent
from fleetgrad.agent.identity import (
    Identity,
    ReplicaAddress,
    ensure_private_key,
    read_identity,
    write_identity,
)
from fleetgrad.coordinator.entries import Revocation, Rollout
from fleetgrad.errors import InputError
from fleetgrad.protocol.addresses import ListedAddress
from fleetgrad.protocol.certificates import CERTIFICATE_TYPE, Root, sign_server_key
from fleetgrad.protocol.envelope import derive_public_key
from tests.agent.harness import (
    HOUR,
    SERVER_PRIVATE_KEY,
    SMALL_SPEC,
    SPEC,
    Controller,
    FailingStore,
    MemoryStore,
)
from tests.agent.key_harness import FORGED_ADDRESS, FORGERIES, Forger, KeyWorld
from tests.coordinator.key_harness import ROOT_KEY, ROOT_PUBLIC_KEY

REPLICAS = tuple(ReplicaAddress(f"replica-{index}", 1, 1) for index in range(3))
ROOT = Root(ROOT_PUBLIC_KEY, bytes(16))
IDENTITY = Identity(
    "device", bytes(range(1, 33)), derive_public_key(SERVER_PRIVATE_KEY), REPLICAS, SMALL_SPEC, ROOT
)


class RootedController(Controller):
    """`forger` answers at the forged address, and at every address while `is_intercepted`."""

    forger, is_intercepted = None, False

    def __init__(self, world, **options):
        super().__init__(world, follows_addresses=True, **options)

    def start_agent(self):
        self.identity = replace(self.identity, root=self.world.root, replicas=REPLICAS)
        super().start_agent()

    def forward_request(self, replica_index, datagram, host, send):
        replicas = self.agent.replicas if self.agent else REPLICAS
        replica = replicas[replica_index % len(replicas)]
        if self.is_intercepted or replica.host == FORGED_ADDRESS.host:
            send(self.forger.answer_request(datagram))
        else:
            self.world.deliver_request(REPLICAS.index(replica), datagram, host, send)

    def record_policy(self, name, policy, now):
        if not (self.forger and policy.coefficients.digest == self.forger.digest):
            super().record_policy(name, policy, now)

    def may_act(self):
        policy = self.agent.get_policy(self.get_clock_time())
        return bool(policy and policy.may_act)

    def is_following(self):
        state, policy = self.world.archive.state, self.agent.policy
        return self.may_act() and policy.server_public_key == state.keys.current.public_key


def start_device(world, **options):
    device = RootedController(world, **options)
    world.run_until(device.count_applied, HOUR)
    return device


def assert_trains(world, device):
    count = device.count_applied()
    world.run_until(lambda: device.count_applied() > count, HOUR, 10)
    policy = device.agent.policy
    assert policy.coefficients.digest == world.archive.get_coefficients(policy.version).digest


def encode_reply(certificate):
    return CERTIFICATE_TYPE + bytes(12) + certificate.encode()


@pytest.mark.parametrize("seed", range(4))
def test_device_follows_within_a_poll_interval_and_keeps_its_weights(seed):
    world = KeyWorld(SPEC)
    world.change_blocks(40)
    device = start_device(world, seed=seed)
    world.run_for(400 + 70 * seed)
    world.replace_key()
    world.run_until(lambda: device.agent.key_generation == 1, 215, 0.25)
    start_time = world.now
    assert not device.may_act()
    assert world.run_until(device.is_following, 60, 0.25) <= 3
    assert device.sum_bytes(start_time) < 5000 < device.sum_bytes() / 5
    assert_trains(world, device)


def test_device_that_was_off_skips_several_generations():
    world = KeyWorld()
    device = start_device(world)
    device.stop_agent()
    for _ in range(3):
        world.replace_key()
        world.run_for(HOUR)
    device.start_agent()
    assert world.run_until(device.is_following, HOUR) < 30
    assert device.agent.key_generation == 3
    assert_trains(world, device)


def test_device_follows_on_the_slowest_link():
    world = KeyWorld()
    device = RootedController(world, delay_seconds=600, jitter=0)
    world.run_until(device.may_act, 2 * HOUR, 30)
    world.replace_key()
    world.run_until(device.is_following, 2 * HOUR, 30)


@pytest.mark.parametrize("restart_time", ["never", "before", "after"])
@pytest.mark.parametrize("forgery", FORGERIES)
def test_nothing_that_the_old_key_has_told_a_device_blocks_the_new_one(forgery, restart_time):
    world = KeyWorld()
    device = start_device(world)
    retired = [
        ListedAddress(False, replica.udp_port, replica.http_port, replica.host) for replica in REPLICAS
    ]
    public_key = derive_public_key(device.identity.private_key)
    device.forger = Forger(SERVER_PRIVATE_KEY, public_key, world.spec, forgery, world.version + 15, retired)
    device.is_intercepted = True
    device.restart_process()  # the first request asks for the highest sequence number
    world.run_for(1200)
    assert device.forger.reply_count
    if forgery in ("version", "weights", "rollback", "addresses"):
        assert device.may_act() and device.agent.policy.coefficients.digest == device.forger.digest
    assert (device.agent.replicas[0].host == FORGED_ADDRESS.host) == (forgery == "addresses")
    device.is_intercepted = False
    world.replace_key()
    if restart_time == "before":
        device.restart_process()
    world.run_until(lambda: device.agent.key_generation, 2 * HOUR + 5, 1)
    assert not device.may_act() or device.is_following()
    if restart_time == "after":
        device.restart_process()
    world.run_until(device.is_following, 300)
    assert_trains(world, device)


@pytest.mark.parametrize("body", [Rollout(b"key", 0.0), Revocation([2])], ids=["stop", "revocation"])
def test_new_key_ends_the_lease_and_grants_none_to_a_stopped_device(body):
    world = KeyWorld()
    device = start_device(world)
    world.replace_key()
    world.commit_entry(body)
    assert device.may_act()
    world.run_until(lambda: device.agent.key_generation, 300)
    for _ in range(20):
        assert not device.may_act()
        device.restart_process()
        world.run_for(30)


def test_unwritable_disk_keeps_the_generation_for_the_boot_and_saves_it_later():
    world, store = KeyWorld(), FailingStore()
    device = start_device(world, store=store)
    store.error_number = errno.EROFS
    world.replace_key()
    world.run_until(lambda: device.agent.key_generation, HOUR)
    device.restart_process()
    assert device.agent.key_generation == 1 and not device.may_act()
    store.error_number = 0
    world.run_until(device.is_following, HOUR)
    device.start_agent()
    assert device.agent.key_generation == 1


@pytest.mark.parametrize("byte_budget", [5000, 300_000])
def test_certificate_requests_stay_within_the_budget_and_end_a_long_silence(byte_budget):
    world = KeyWorld()
    device = RootedController(world, byte_budget=byte_budget)
    world.run_until(device.may_act, 3 * HOUR, 10)
    world.dead_replicas = {0, 1, 2}
    world.replace_key()
    world.run_for(4 * HOUR)
    world.dead_replicas = {0}
    world.run_until(device.is_following, 600 if byte_budget > 5000 else 6 * HOUR, 10)
    assert device.compute_max_hourly_bytes() <= byte_budget


def test_served_device_asks_once_an_hour():
    world = KeyWorld()
    start_device(world)
    world.run_for(4 * HOUR)
    assert sum(gateway.counters["served_certificate"] for gateway in world.gateways) in (4, 5)


def create_certificate(generation, kind):
    public_key = derive_public_key(bytes([0, generation]) * 16)
    if kind in ("genuine", "other_root", "other_fleet"):
        fleet_id = bytes([kind == "other_fleet"] * 16)
        return sign_server_key(
            bytes(32) if kind == "other_root" else ROOT_KEY, fleet_id, generation, public_key
        )
    genuine = create_certificate(generation, "genuine")
    return genuine._replace(
        **{"generation": 9} if kind == "raised" else {"server_public_key": bytes(range(32))}
    )


@given(
    st.lists(
        st.tuples(
            st.integers(0, 8),
            st.sampled_from(["genuine", "genuine", "other_root", "other_fleet", "raised", "other_key"]),
            st.booleans(),
        ),
        max_size=12,
    ),
    st.integers(0, 3),
)
def test_generation_is_the_highest_genuine_one_in_any_order(events, provisioned_generation):
    identity, store, expected = (
        replace(IDENTITY, key_generation=provisioned_generation),
        MemoryStore(),
        provisioned_generation,
    )
    agent = Agent(identity, 0.0, store=store, rng=random.Random(0))
    for generation, kind, is_restarted in events:
        agent.receive(encode_reply(create_certificate(generation, kind)), 0.0)
        expected = max(expected, generation * (kind == "genuine"))
        if is_restarted:
            agent = Agent(identity, 0.0, store=store, rng=random.Random(0))
        assert agent.key_generation == expected


def test_device_without_a_root_accepts_no_certificate():
    agent = Agent(replace(IDENTITY, root=None), 0.0)
    agent.receive(encode_reply(create_certificate(1, "genuine")), 0.0)
    assert agent.key_generation == 0


def test_gradient_of_the_old_key_is_not_sent():
    world = KeyWorld()
    device = start_device(world)
    device.agent.take_gradient_request = lambda: None
    requests = []
    world.run_until(lambda: requests.append(Agent.take_gradient_request(device.agent)) or requests[-1], HOUR)
    world.replace_key()
    device.agent.receive(encode_reply(world.certificates[0]), device.get_clock_time())
    for key in (requests[-1].policy.server_public_key, b""):  # a caller's own `Policy` has none
        policy = replace(requests[-1].policy, server_public_key=key)
        device.agent.submit(replace(requests[-1], policy=policy), {0: b""})
    assert device.agent.unresolved_count == 0


def test_adding_the_root_to_a_device_keeps_its_state():
    world = KeyWorld()
    device = Controller(world)
    world.run_until(device.count_applied, HOUR)
    policy, device.identity = device.agent.policy, replace(device.identity, root=world.root)
    device.restart_process()
    assert device.agent.policy.version == policy.version
    world.replace_key()
    world.run_until(lambda: device.agent.key_generation and device.agent.policy, 300)


def test_file_without_a_private_key_takes_the_key_of_the_device(tmp_path):
    path, private_key = tmp_path / "device.json", ensure_private_key(tmp_path / "key")
    assert ensure_private_key(tmp_path / "key") == private_key
    assert (tmp_path / "key").stat().st_mode & 0o777 == 0o600
    write_identity(path, identity := replace(IDENTITY, private_key=private_key, key_generation=3))
    assert read_identity(path) == identity
    document = json.loads(path.read_text()) | {"public_key": derive_public_key(private_key).hex()}
    del document["private_key"]
    path.write_text(json.dumps(document))
    assert read_identity(path, private_key) == identity
    with pytest.raises(InputError, match="own key"):
        read_identity(path)
    with pytest.raises(InputError, match="not that of the enrolled public_key"):
        read_identity(path, bytes(range(32)))


@pytest.mark.parametrize(
    "fields",
    [
        {"root_public_key": "00"},
        {"fleet_id": "00"},
        {"fleet_id": None},
        {"key_generation": -1},
        {"key_generation": "1"},
    ],
)
def test_invalid_root_fields_are_refused(tmp_path, fields):
    write_identity(path := tmp_path / "device.json", IDENTITY)
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    with pytest.raises(InputError, match=r"device\.json"):
        read_identity(path)
