"""A device whose key was misused works again with a new key, whatever numbers the misuse took."""

import hashlib
import os
from dataclasses import replace

import pytest

from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.coordinator.sequences import MIN_FREE_SEQUENCE_COUNT, find_recovery_sequence
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.protocol.codec import encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import MAX_SEQUENCE, Request, Submission
from tests.agent.harness import HOUR, REPLICA_COUNT, SMALL_SPEC, Controller, World


def misuse_key(controller, counter, sequences):
    world, identity = controller.world, controller.identity
    keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
    for offset, sequence in enumerate(sequences):
        submission = Submission(sequence, 0, {0: bytes(get_encoded_size(SMALL_SPEC))})
        plaintext = encode_request(Request(SMALL_SPEC.fingerprint, counter + offset, submission=submission))
        datagram = keys.seal_request(compute_agent_id(identity.name), os.urandom(12), plaintext)
        for replica_index in range(REPLICA_COUNT):
            world.deliver_request(replica_index, datagram, "other", lambda _: None)


def replace_key(controller):
    private_key = hashlib.sha256(b"new key").digest()
    controller.identity = replace(controller.identity, private_key=private_key)
    controller.world.commit_entry(
        Enrolment([Device(controller.identity.name, derive_public_key(private_key))])
    )


@pytest.mark.parametrize("state", ["lost", "kept", "exhausted"])
@pytest.mark.parametrize(
    ("counter", "sequences"),
    [(1000, [MAX_SEQUENCE]), (1000, [MAX_SEQUENCE - 20]), (2**32 - 9, [30, 2**31, MAX_SEQUENCE - 1])],
)
def test_repaired_device_submits_again(counter, sequences, state):
    world = World(SMALL_SPEC)
    controller = Controller(world)
    world.run_for(HOUR)
    misuse_key(controller, counter, sequences)
    world.run_for(HOUR)
    controller.stop_agent()
    replace_key(controller)
    if state == "lost":
        controller.store.texts = {}
    elif state == "exhausted":
        session = controller.store.read("session")
        session["outbox"]["next_sequence"] = MAX_SEQUENCE
        controller.store.write("session", session)
    applied_count = controller.count_applied()
    controller.start_agent()
    world.run_for(2 * HOUR)
    assert controller.count_applied() >= applied_count + 25


@pytest.mark.parametrize(
    ("used_sequences", "expected"),
    [
        ([], 0),
        ([9, 8, 1], 9),
        ([MAX_SEQUENCE], 0),
        ([MAX_SEQUENCE, MAX_SEQUENCE, MAX_SEQUENCE - 5, 9], 9),
        ([MAX_SEQUENCE - MIN_FREE_SEQUENCE_COUNT, 9], MAX_SEQUENCE - MIN_FREE_SEQUENCE_COUNT),
        ([index * 2**18 for index in range(2**14, 0, -1) if index not in (77, 2**14)], 76 * 2**18),
    ],
)
def test_recovery_continues_before_a_long_run_of_free_numbers(used_sequences, expected):
    assert find_recovery_sequence(zip(used_sequences, used_sequences, strict=True)) == expected


def test_recovery_does_not_continue_inside_a_used_range():
    assert find_recovery_sequence([(MAX_SEQUENCE, 2**21), (2**30, 2**30), (9, 1)]) == 9
