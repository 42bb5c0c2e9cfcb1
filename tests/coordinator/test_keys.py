"""Generations of the server key, the separate secrets, and what a gateway does with them."""

import os

import msgspec
import numpy as np
import pytest

from fleetgrad.coordinator import keys
from fleetgrad.coordinator.entries import ChainError, KeyAction, KeyChange, RestoreKind, Rollout
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.coordinator.slots import SlotAssigner, Window, create_window_table
from fleetgrad.errors import InputError
from fleetgrad.protocol.certificates import encode_certificate_request, read_certificate_data
from fleetgrad.protocol.envelope import SessionKeys, derive_public_key
from fleetgrad.protocol.messages import Fetch
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Client, Coordinator
from tests.coordinator.key_harness import add_root, propose_key, replace_key, sign_proposal

NONCE = bytes(range(12))


@pytest.fixture
def coordinator():
    coordinator = Coordinator(log_format=2)
    add_root(coordinator.archive, coordinator.commit, SERVER_PRIVATE_KEY)
    return coordinator


def replace_server_key(coordinator, old_key=SERVER_PRIVATE_KEY):
    """Restart the gateways, as their processes do."""
    private_key = replace_key(coordinator.archive, coordinator.commit, old_key)
    record_contacts = coordinator.gateways[0].record_contacts
    coordinator.gateways = [Gateway(coordinator.archive, private_key)]
    coordinator.gateways[0].record_contacts = record_contacts
    return private_key


def create_client(coordinator, server_private_key):
    client = Client(coordinator, "device-0")
    client.keys = SessionKeys.derive_for_server(
        derive_public_key(server_private_key), server_private_key, client.device.public_key
    )
    return client


def list_secrets(secrets):
    values = msgspec.structs.astuple(secrets)[1:5]
    return [secrets.slot_secrets[-1][1], *values]


def test_root_key_changes_no_secret_of_an_upgraded_cluster(coordinator):
    assert set(list_secrets(keys.open_secrets(coordinator.state, SERVER_PRIVATE_KEY))) == {SERVER_PRIVATE_KEY}
    assert coordinator.state.key_index == 0


def test_key_change_needs_log_format_2():
    coordinator = Coordinator()
    with pytest.raises(ChainError, match="log_format=2"):
        add_root(coordinator.archive, coordinator.commit, SERVER_PRIVATE_KEY)


def test_each_generation_has_distinct_secrets_that_only_its_key_opens(coordinator):
    private_keys, secrets = [SERVER_PRIVATE_KEY], []
    for _ in range(3):
        private_keys.append(replace_server_key(coordinator, private_keys[-1]))
        opened = keys.open_secrets(coordinator.state, private_keys[-1])
        secrets += list_secrets(opened)
        assert list(opened.earlier_private_keys) == private_keys[:-1]
        for old_key in private_keys[:-1]:
            with pytest.raises(InputError, match="not that of generation"):
                keys.open_secrets(coordinator.state, old_key)
    assert len({*secrets, *private_keys}) == 3 * 5 + 4
    log = b"".join(coordinator.archive.read_entries(1, coordinator.state.head_index))
    assert not any(secret in log for secret in (*secrets, *private_keys))


def test_new_metrics_token_changes_nothing_else(coordinator):
    before, token = (
        coordinator.state.keys,
        keys.open_secrets(coordinator.state, SERVER_PRIVATE_KEY).metrics_token,
    )
    coordinator.commit(keys.create_token_change(coordinator.state, SERVER_PRIVATE_KEY))
    secrets = keys.open_secrets(coordinator.state, SERVER_PRIVATE_KEY)
    assert secrets.metrics_token != token
    assert set(list_secrets(secrets)[:-1]) == {SERVER_PRIVATE_KEY}
    assert (coordinator.state.keys.current, coordinator.state.key_index) == (before.current, 0)


def test_slots_change_only_in_windows_that_have_not_begun(coordinator):
    agents, private_key = np.arange(1, 200), SERVER_PRIVATE_KEY
    windows = create_window_table([Window(index, 50 * index, 50) for index in range(12)])
    assigner = SlotAssigner(private_key)
    for round_count in (0, 0, 1, 1, 3):
        for _ in range(round_count):
            coordinator.close_round()
        private_key, index = replace_server_key(coordinator, private_key), coordinator.state.window.index
        old_assigner, assigner = (
            assigner,
            keys.open_secrets(coordinator.state, private_key).create_slot_assigner(),
        )
        for name in ("draw_slot_rounds", "draw_sample_keys"):
            is_equal = getattr(assigner, name)(agents, windows) == getattr(old_assigner, name)(
                agents, windows
            )
            assert is_equal[:, max(index - 1, 0) : index + 2].all()
            assert is_equal[:, index + 2 :].mean() < 0.1
    assert index == 5


def test_slots_change_relative_to_the_commit_and_not_to_the_request(coordinator):
    private_key = propose_key(coordinator.archive, coordinator.commit)
    arguments = SERVER_PRIVATE_KEY, private_key, sign_proposal(coordinator.state), b""
    change = keys.create_replacement(coordinator.state, *arguments)
    for _ in range(3):
        coordinator.close_round()
    coordinator.commit(change)
    coordinator.close_round()
    coordinator.commit(keys.create_token_change(coordinator.state, private_key))
    assert [index for index, _ in keys.open_secrets(coordinator.state, private_key).slot_secrets] == [0, 5]


def test_replacement_needs_the_signature_of_the_root(coordinator):
    with pytest.raises(InputError, match="signature"):
        replace_key(coordinator.archive, coordinator.commit, SERVER_PRIVATE_KEY, root_key=bytes(32))


def test_log_never_returns_to_an_earlier_generation(coordinator):
    old_keys = coordinator.state.keys
    replace_server_key(coordinator)
    for action in KeyAction:
        with pytest.raises(ChainError):
            coordinator.commit(KeyChange(action, old_keys))


def test_abandoned_proposal_keeps_its_generation(coordinator):
    propose_key(coordinator.archive, coordinator.commit)
    replace_server_key(coordinator)
    assert coordinator.state.keys.current.generation == 2


@pytest.mark.parametrize(
    ("kind", "expected"), [(RestoreKind.TEST, 2), (RestoreKind.TAKEOVER, 1002), (RestoreKind.COPY, 10**9)]
)
def test_generation_after_a_restore_exceeds_those_of_the_lost_cluster(coordinator, kind, expected):
    archive = coordinator.archive
    propose_key(archive, coordinator.commit)
    archive.append_entries(create_restore_entries(archive, kind, 0.0))
    assert archive.state.keys.proposed is None
    assert keys.allocate_generation(archive, archive.state.keys, 1e9) == expected


def test_gateway_serves_only_the_new_key(coordinator):
    private_key = replace_server_key(coordinator)
    assert coordinator.clients[0].request(is_poll=True) == []
    assert create_client(coordinator, private_key).request(is_poll=True)[0].may_act


def test_gateway_sends_a_newer_certificate_without_amplification(coordinator):
    request = encode_certificate_request(0, NONCE)
    assert coordinator.exchange(request) == [b"\x02" + NONCE]
    private_key = replace_server_key(coordinator)
    [reply] = coordinator.exchange(request)
    certificate = coordinator.state.keys.root.verify_certificate(read_certificate_data(reply), 0)
    assert (len(reply), *certificate[:2]) == (len(request), 1, derive_public_key(private_key))
    assert coordinator.exchange(encode_certificate_request(1, NONCE)) == [b"\x02" + NONCE]
    for datagram in (request[:-1], request + b"\0", b"\x02", b"\x03" + request[1:]):
        assert coordinator.exchange(datagram) == []


def test_new_key_acknowledges_the_replacement_and_no_token_of_the_old_key(coordinator):
    coordinator.commit(Rollout(b"key", 0.0))
    token = coordinator.clients[0].request(is_poll=True)[0].stop_token
    client = create_client(coordinator, replace_server_key(coordinator))
    coordinator.commit(Rollout(b"key", 0.0))
    for stop_token in (b"", token):
        new_token = client.request(is_poll=True, stop_token=stop_token)[0].stop_token
        assert coordinator.contacts[-1].acknowledged_index == coordinator.state.key_index
    client.request(is_poll=True, stop_token=new_token)
    assert coordinator.contacts[-1].acknowledged_index == coordinator.state.head_index


def test_only_a_fetch_says_whether_the_device_trusts_the_root(coordinator):
    client, fingerprint = coordinator.clients[0], coordinator.state.keys.root.fingerprint
    for fields, expected in [
        ({"fetch": Fetch(0), "root_fingerprint": fingerprint}, True),
        ({"fetch": Fetch(0), "root_fingerprint": os.urandom(5)}, False),
        ({"fetch": Fetch(0)}, False),
        ({"is_poll": True}, None),
        ({"fetch": Fetch(0), "submission": client.create_submission()}, None),
    ]:
        client.request(has_sections=True, **fields)
        assert (coordinator.contacts[-1].trusts_root, coordinator.contacts[-1].lacks_root) == (
            expected is True,
            expected is False,
        )
