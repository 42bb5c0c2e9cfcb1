"""The C state machine and program follow the root to a new server key, and use a key of their own."""

import json
import random
import socket
import subprocess
from dataclasses import replace

import pytest

from fleetgrad.agent.identity import write_identity
from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.protocol.addresses import ListedAddress
from fleetgrad.protocol.certificates import CERTIFICATE_TYPE, sign_server_key
from fleetgrad.protocol.envelope import derive_public_key
from tests.agent.harness import HOUR, SERVER_PRIVATE_KEY
from tests.agent.key_harness import FORGERIES, Forger, KeyWorld
from tests.c_client.harness import (
    PRIVATE_KEY,
    CDevice,
    CStateMachine,
    ScriptedGateway,
    create_identity,
    fetch_policy,
    has_permission_file,
    start_waiting_submit,
)
from tests.coordinator.harness import collect_contacts
from tests.coordinator.key_harness import ROOT_KEY

PUBLIC_KEY = derive_public_key(PRIVATE_KEY)
EVENT_SERVER_KEY = 32


class KeyGateway(ScriptedGateway):
    """While `forger` is set, it answers instead of the cluster."""

    forger = None

    def exchange_datagram(self, datagram):
        if self.forger:
            return self.forger.answer_request(datagram)
        world, replies = self.world, []
        world.now += 1000  # refills the rate limit
        gateway = world.gateways[0]
        collect_contacts(gateway, self.contacts)
        gateway.round_close_time = world.now + 0.02
        gateway.receive_datagram(datagram, "host", replies.extend, world.now, has_connection=True)
        gateway.answer_exchanges(gateway.take_unconfirmed(), world.now)
        return replies


@pytest.fixture
def gateway():
    settings = {"max_version_lag": 300, "rotation_versions": 300, "min_window_rounds": 1}
    gateway = KeyGateway(KeyWorld(round_seconds=0.02, **settings))
    for _ in range(3):
        gateway.world.commit_round()
    return gateway


@pytest.fixture
def machine(sanitized_directory, tmp_path, gateway):
    write_identity(
        path := tmp_path / "device.json", replace(create_identity(gateway.world, 1), root=gateway.world.root)
    )
    command = [sanitized_directory / "run_trace", path, str(HOUR)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        machine = CStateMachine(process)
        machine.now, machine.key_event_count = 0.0, 0
        machine.handle_event(0, "start")
        yield machine
    assert process.returncode == 0


@pytest.fixture
def rooted_device(sanitized_directory, tmp_path, gateway):
    with CDevice(sanitized_directory / "fleetgrad-client", tmp_path, gateway) as device:
        device.identity = replace(device.identity, root=gateway.world.root)
        write_identity(tmp_path / "device.json", device.identity)
        yield device


def run_machine(machine, gateway, condition, timeout_seconds):
    """Return whether `condition` holds within the timeout."""
    end_time = machine.now + timeout_seconds
    while not condition() and machine.timer_time <= end_time:
        machine.now = max(machine.now, machine.timer_time) + 0.5
        for datagram in machine.handle_event(machine.now, "timer").values():
            for reply in gateway.exchange_datagram(datagram):
                machine.handle_event(machine.now, "datagram", reply)
                if machine.events & EVENT_SERVER_KEY:
                    machine.key_event_count += 1
                    assert machine.lease_seconds == 0
                    assert set(machine.handle_event(machine.now, "timer")) <= {"certificate"}
                machine.handle_event(machine.now, "confirm")
    return condition()


def encode_reply(certificate):
    return CERTIFICATE_TYPE + bytes(12) + certificate.encode()


def create_forger(world, forgery, *arguments):
    return Forger(SERVER_PRIVATE_KEY, PUBLIC_KEY, world.spec, forgery, world.version, *arguments)


def get_digest(world):
    return world.archive.state.policy_digest.hex()


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("forgery", [None, *FORGERIES])
def test_machine_follows_whatever_the_old_key_has_told_it(machine, gateway, forgery, is_rebooted):
    world = gateway.world
    if forgery:
        gateway.forger = create_forger(world, forgery)
    run_machine(machine, gateway, lambda: False, 600)
    assert gateway.forger.reply_count if forgery else machine.lease_seconds
    gateway.forger = None
    world.replace_key()
    assert run_machine(machine, gateway, lambda: machine.key_event_count, HOUR + 10 if forgery else 210)
    if is_rebooted:
        machine.handle_event(machine.now, "reboot")
    assert run_machine(machine, gateway, lambda: machine.lease_seconds, 5)
    assert (machine.version, machine.key_event_count) == (world.version, 1)
    assert any(contact.trusts_root for contact in gateway.contacts)


@pytest.mark.parametrize("delay_seconds", [20, 60, 200])
def test_replaced_key_ends_the_lease_within_the_limit_of_a_stop(machine, gateway, delay_seconds):
    replacement_time, requests, replies = 1800, [], []
    for now in range(0, replacement_time + 301 + 2 * delay_seconds, 5):
        if now == replacement_time:
            assert machine.lease_seconds
            gateway.world.replace_key()
        requests += [(now + delay_seconds, data) for data in machine.handle_event(now, "timer").values()]
        while requests and requests[0][0] <= now:
            replies += [(now + delay_seconds, data) for data in gateway.exchange_datagram(requests.pop(0)[1])]
        while replies and replies[0][0] <= now:
            machine.receive_datagram(now, replies.pop(0)[1])
        if now > replacement_time and not machine.lease_seconds:
            return
    pytest.fail("the lease outlasts 300 s and a round trip")


def test_poll_grants_nothing_to_the_weights_of_the_old_key(machine, gateway):
    gateway.forger = create_forger(gateway.world, "weights")
    assert run_machine(machine, gateway, lambda: machine.lease_seconds, 10)
    gateway.forger = None
    gateway.world.replace_key()
    machine.receive_datagram(20, encode_reply(gateway.world.certificates[0]))
    for name in ("start", "reboot"):
        machine.handle_event(30, name)
        [reply] = gateway.exchange_datagram(machine.start_operation(30, "poll"))
        machine.receive_datagram(31, reply)
        assert (machine.events, machine.lease_seconds) == (1, 0)


@pytest.mark.parametrize("seed", range(5))
def test_machine_accepts_only_genuine_and_newer_certificates(machine, gateway, seed):
    rng, expected, fleet_id = random.Random(seed), 0, gateway.world.root.fleet_id
    for _ in range(60):
        generation, public_key = rng.randrange(expected + 4), derive_public_key(rng.randbytes(32))
        genuine = sign_server_key(ROOT_KEY, fleet_id, generation, public_key)
        certificate = rng.choice(
            [
                genuine,
                genuine._replace(generation=generation + 9),
                genuine._replace(server_public_key=PUBLIC_KEY),
                sign_server_key(bytes(32), fleet_id, generation, public_key),
                sign_server_key(ROOT_KEY, bytes(16), generation, public_key),
            ]
        )
        machine.handle_event(0, "datagram", encode_reply(certificate))
        is_new = certificate is genuine and generation > expected
        assert bool(machine.events) == is_new
        expected = generation if is_new else expected
        if rng.random() < 0.3:
            machine.handle_event(0, "reboot")
    assert expected


@pytest.mark.slow
@pytest.mark.parametrize("forgery", ["version", "weights", "revocation", "counter"])
def test_program_follows_and_then_ignores_the_old_key(rooted_device, forgery):
    device, gateway, world = rooted_device, rooted_device.gateway, rooted_device.world
    forger = gateway.forger = create_forger(world, forgery)
    device.run_command("fetch")
    assert forger.reply_count
    gateway.forger = None
    world.replace_key()
    line = device.run_command("fetch").lines[-1]
    assert (line["may_act"], line["is_rolled_back"], line["policy_digest"]) == (True, True, get_digest(world))
    device.wait_for_daemon_exit()
    gateway.forger, forger.reply_count = forger, 0
    assert device.run_command("fetch", "--timeout-seconds", "1").status == 1
    assert forger.reply_count == 0
    gateway.forger = None
    assert fetch_policy(device)["is_rolled_back"] is False
    assert has_permission_file(device)


@pytest.mark.slow
def test_waiting_gradient_is_applied_once_across_a_replacement(rooted_device):
    device, world = rooted_device, rooted_device.world
    options = device.write_gradient(0, fetch_policy(device)["version"])
    process = start_waiting_submit(device, options)
    while device.gateway.count_pending_submissions():
        world.commit_round()
    world.replace_key()
    result = device.wait_for_result(process)
    assert (result.status, result.lines[-1]["outcome"]) == (0, "APPLIED")
    assert not has_permission_file(device)
    assert device.run_command("submit", *options).lines[-1] == result.lines[-1]
    assert fetch_policy(device)["part_count"] == 1


@pytest.mark.parametrize("outcome_state", ["undecided", "latest", "archived"])
def test_repeated_submit_applies_once_after_the_file_gets_a_new_key(rooted_device, tmp_path, outcome_state):
    device, world = rooted_device, rooted_device.world
    options = device.write_gradient(0, version := fetch_policy(device)["version"])
    if outcome_state == "undecided":
        process = start_waiting_submit(device, options)
        process.kill()
        process.wait()
        while device.gateway.count_pending_submissions():
            world.commit_round()
    else:
        assert device.submit_gradient(options).status == 0
    expected_version = world.version
    if outcome_state == "archived":
        assert device.submit_gradient(device.write_gradient(1, version)).status == 0
    device.wait_for_daemon_exit()
    world.replace_key()
    key = world.archive.state.keys.current
    identity = replace(device.identity, server_public_key=key.public_key, key_generation=key.generation)
    write_identity(tmp_path / "device.json", identity)
    result = device.submit_gradient(options)
    assert "server_public_key changed" in result.error
    assert (result.lines[-1]["outcome"], result.lines[-1]["version"]) == ("APPLIED", expected_version)


def test_file_of_another_fleet_discards_the_submissions(rooted_device, tmp_path):
    device, world = rooted_device, rooted_device.world
    options = device.write_gradient(0, fetch_policy(device)["version"])
    first_version = device.submit_gradient(options).lines[-1]["version"]
    device.wait_for_daemon_exit()
    world.replace_key()
    key, root = world.archive.state.keys.current, world.root._replace(fleet_id=bytes(range(16)))
    identity = replace(device.identity, server_public_key=key.public_key, key_generation=key.generation)
    write_identity(tmp_path / "device.json", replace(identity, root=root))
    result = device.submit_gradient(options)
    assert "and the submission" in result.error and result.lines[-1]["version"] > first_version


def test_short_run_of_a_redirected_program_asks_a_provisioned_address(rooted_device, monkeypatch):
    device, gateway, world = rooted_device, rooted_device.gateway, rooted_device.world
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as forged_socket:
        forged_socket.bind(("127.0.0.1", 0))
        port, own_port = forged_socket.getsockname()[1], device.identity.replicas[0].udp_port
        monkeypatch.setattr(
            "tests.agent.key_harness.FORGED_ADDRESS", ListedAddress(True, port, port, "127.0.0.1")
        )
        gateway.forger = create_forger(
            world, "addresses", [ListedAddress(False, own_port, own_port, "127.0.0.1")]
        )
        fetch_policy(device)
        device.wait_for_daemon_exit()
        assert (device.state_directory / "addresses").exists()
        gateway.forger = None
        world.replace_key()
        assert device.run_command("fetch").lines[-1]["policy_digest"] == get_digest(world)


def test_program_generates_a_key_for_a_file_without_one(rooted_device, sanitized_directory, tmp_path):
    device, key_path, path = rooted_device, tmp_path / "device.key", tmp_path / "device.json"
    command = [sanitized_directory / "fleetgrad-client", "keygen", key_path]
    public_key = json.loads(output := subprocess.check_output(command))["public_key"]
    assert (subprocess.check_output(command), key_path.stat().st_mode & 0o777) == (output, 0o600)
    assert derive_public_key(bytes.fromhex(key_path.read_text())).hex() == public_key
    device.world.commit_entry(Enrolment([Device("device", bytes.fromhex(public_key))]))
    document = json.loads(path.read_text()) | {"public_key": public_key}
    (other_path := tmp_path / "other.key").write_text(document.pop("private_key"))
    path.write_text(json.dumps(document))
    assert "--private-key" in device.run_command("fetch").error
    assert "public_key is not that of" in device.run_command("fetch", "--private-key", other_path).error
    assert "not a private key" in device.run_command("fetch", "--private-key", path).error
    assert fetch_policy(device, "--private-key", key_path)["may_act"]
