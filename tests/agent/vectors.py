"""Creates docs/protocol-vectors.json from the implementation. Run `python -m tests.agent.vectors`."""

import json
import re
from dataclasses import asdict, replace
from pathlib import Path

import numpy as np

from fleetgrad.agent.identity import Identity, ReplicaAddress, convert_to_document
from fleetgrad.agent.lease import Lease
from fleetgrad.agent.policy_sync import PolicySync
from fleetgrad.agent.sender import RELEASE
from fleetgrad.estimation.advantages import compute_advantages
from fleetgrad.estimation.estimator import compute_full_gradient
from fleetgrad.estimation.trajectories import Trajectories
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.generator import generate_words
from fleetgrad.policy.heads import create_head
from fleetgrad.policy.network import compute_outputs
from fleetgrad.policy.quantizer import decode_gradients, encode_gradient, get_encoded_size
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.addresses import ListedAddress, encode_address_list, summarize_address_list
from fleetgrad.protocol.certificates import (
    Root,
    derive_root_public_key,
    encode_certificate_reply,
    encode_certificate_request,
    sign_server_key,
)
from fleetgrad.protocol.codec import encode_reply, encode_request, join_datagrams
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import (
    LEASE_SECONDS,
    DeviceActivity,
    DeviceFault,
    DeviceReport,
    DeviceSettings,
    Fetch,
    Outcome,
    OutcomeCode,
    PollReply,
    Query,
    Refusal,
    RefusalReason,
    Reply,
    Request,
    Schedule,
    Submission,
    UpdatePart,
)

VECTORS_PATH = Path(__file__).parents[2] / "docs" / "protocol-vectors.json"
SPEC = PolicySpec(3, 2, "continuous", (12, 9), 1234567, 4, 2**-7, 4, action_std=0.3)
FULL_SPEC = PolicySpec(27, 1, "continuous", (448, 448), 0, 512, 2**-6, 4, action_std=0.15)
SERVER_PRIVATE_KEY = bytes(range(32, 64))
IDENTITY = Identity(
    "building-0042",
    bytes(range(32)),
    derive_public_key(SERVER_PRIVATE_KEY),
    (ReplicaAddress("192.0.2.1", 7400, 7401),),
    SPEC,
)
COOKIE = bytes(range(0xC0, 0xC8))


def draw_integers(seed, count, limit):
    """Draw from -limit to limit with a generator that does not change between NumPy releases."""
    return (generate_words(seed, count) % np.uint64(2 * limit + 1)).astype(np.int64) - limit


def draw_reals(seed, *shape):
    return (draw_integers(seed, int(np.prod(shape)), 64) / 64).astype(np.float32).reshape(shape)


def describe_sizes(spec):
    return {
        "fingerprint": spec.fingerprint,
        "parameter_count": spec.parameter_count,
        "block_size": spec.block_size,
        "encoded_gradient_size": get_encoded_size(spec),
    }


def create_updates():
    size = SPEC.block_size
    first = {0: draw_integers(1, size, 40), 1: draw_integers(2, size, 1), 3: draw_integers(3, size, 9)}
    second = {1: -first[1], 2: draw_integers(4, size, 5), 3: draw_integers(5, size, 2)}
    coefficients, updates = Coefficients(size), []
    for deltas in (first, second):
        coefficients = coefficients.add_deltas(deltas)
        updates.append(
            {"deltas": deltas, "update": encode_update(deltas), "policy_digest": coefficients.digest}
        )
    return updates, coefficients


def create_network_vectors(parameters):
    observations = draw_reals(6, 2, SPEC.observation_size)
    outputs = compute_outputs(SPEC, parameters, observations)
    vectors = {"observations": observations, "outputs": outputs}
    for kind, samples in (("continuous", draw_reals(7, 2, 2)), ("discrete", np.array([1, 0]))):
        head = create_head(replace(SPEC, action_kind=kind))
        vectors[kind] = {
            "deployed_actions": head.select_actions(outputs),
            "samples": samples,
            "scores": head.compute_scores(outputs, samples),
        }
    return vectors


def create_gradient_vectors(basis, parameters):
    episodes = Trajectories(
        draw_reals(8, 6, 3, 3), draw_reals(9, 6, 3, 2), draw_reals(10, 6, 3), np.ones((6, 3), bool)
    )
    gradient = compute_full_gradient(SPEC, parameters, episodes, discount=0.9)
    return {
        "discount": 0.9,
        "observations": episodes.observations,
        "samples": episodes.samples,
        "rewards": episodes.rewards,
        "weights": compute_advantages(episodes, 0.9),
        "gradient": gradient,
        "block_gradients": {index: basis.project(gradient, index) for index in (0, 3)},
    }


def create_encoding_vectors():
    values = draw_reals(11, SPEC.block_size) * np.where(np.arange(SPEC.block_size) < 32, 3, 0.25)
    vectors = []
    for bits in (2, 4, 8, 16):
        spec = replace(SPEC, gradient_bits=bits)
        encoded = encode_gradient(spec, values, np.random.default_rng(bits))
        vectors.append(
            {
                "gradient_bits": bits,
                "values": values,
                "dither": encoded[0],
                "encoded": encoded,
                "decoded": decode_gradients(spec, [encoded])[0],
            }
        )
    return vectors


def create_full_size_vectors():
    deltas = {index: draw_integers(index, FULL_SPEC.block_size, 3) for index in (5, 511)}
    coefficients = Coefficients(FULL_SPEC.block_size).add_deltas(deltas)
    indexes = np.linspace(0, FULL_SPEC.parameter_count - 1, 24).astype(int)
    return {
        "spec": asdict(FULL_SPEC),
        **describe_sizes(FULL_SPEC),
        "update": encode_update(deltas),
        "policy_digest": coefficients.digest,
        "parameter_indexes": indexes,
        "parameters": BlockBasis(FULL_SPEC).reconstruct(coefficients)[indexes],
    }


def create_lease_vectors(request, permission, stop, refusal):
    """Each fetch names its target, so the optional shortcut for a rollback does not apply."""

    def create_reply(version, is_rolled_back=False):
        part = replace(permission.part, target_version=version)
        return replace(permission, part=part, is_rolled_back=is_rolled_back)

    lease, sync, steps = Lease(LEASE_SECONDS), PolicySync(SPEC), []
    for reply, send_time, arrival_time, lease_seconds in [
        (permission, 2, 3, 345_599),
        (stop, 1, 5, 0),
        (permission, 4, 6, 0),
        (permission, 7, 607, 345_000),
        (refusal, 345_000, 345_606, 1),
        (refusal, 345_000, 345_607, 0),
        (permission, 390_000, 390_001, 345_599),
        (create_reply(119, is_rolled_back=True), 390_003, 390_004, 0),
        (create_reply(120), 390_002, 390_005, 0),
        (create_reply(121, is_rolled_back=True), 390_006, 390_007, 0),
        (create_reply(121), 400_000, 400_001, 345_599),
        (PollReply(COOKIE, lease_seconds=7200), 400_003, 400_004, 7199),
        (create_reply(121), 400_002, 400_005, 7198),
        (replace(create_reply(121), lease_seconds=3600), 400_006, 400_007, 3599),
        (replace(refusal, stop_token=bytes(12)), 400_006, 400_008, 0),
        (PollReply(COOKIE), 400_009, 400_010, 345_599),
        (PollReply(COOKIE, may_act=False), 400_011, 400_012, 0),
        (Refusal(RefusalReason.REVOKED, COOKIE), 400_013, 400_014, 0),
        (permission, 400_015, 400_016, 0),
    ]:
        if isinstance(reply, Reply):
            request = replace(request, fetch=Fetch(0, reply.part.target_version))
            if reply.is_rolled_back:
                sync.record_rollback(request, reply.part)
        lease.record_reply(request, reply, send_time, arrival_time)
        assert max(lease.expiry_time - arrival_time, 0) == lease_seconds
        times = {"send_time": send_time, "arrival_time": arrival_time, "lease_seconds": lease_seconds}
        limit = {"min_valid_version": sync.min_valid_version} if lease_seconds else {}
        steps.append({"plaintext": encode_reply(reply), **times, **limit})
    return {"steps": steps}


def create_section_vectors(stop):
    """Each message also appears with a section of an unknown type before its token."""

    def describe_message(message, plaintext, offset):
        extended = (
            plaintext[:offset] + bytes([plaintext[offset] + 1, 200, 3, 0, 7, 8, 9]) + plaintext[offset + 1 :]
        )
        return {"fields": asdict(message), "plaintext": plaintext, "extended_plaintext": extended}

    token, report = bytes(range(0xD0, 0xDC)), DeviceReport(DeviceActivity.OFF, RELEASE)
    requests = [
        Request(SPEC.fingerprint, 11, COOKIE, 119, Fetch(119), report=report, has_sections=True),
        Request(SPEC.fingerprint, 12, COOKIE, 119, report=report, has_sections=True, stop_token=token),
        Request(SPEC.fingerprint, 13, COOKIE, 119, report=report, has_sections=True, is_poll=True),
    ]
    replies = [replace(stop, stop_token=token), Refusal(RefusalReason.REVOKED, COOKIE, 45_000, token)]
    replies.append(PollReply(COOKIE, may_act=False, stop_token=token))
    addresses = encode_address_list(
        [ListedAddress(True, 7400, 7400, "d.example"), ListedAddress(False, 1, 2, "::1")]
    )
    summary = summarize_address_list(addresses)
    replies.append(PollReply(COOKIE, stop_token=token, address_summary=summary, address_list=addresses))
    return {
        "section_requests": [describe_message(request, encode_request(request), 27) for request in requests],
        "section_replies": [
            describe_message(reply, encode_reply(reply), offset)
            for reply, offset in zip(replies, (33, 13, 14, 14), strict=True)
        ],
    }


def create_message_vectors(keys, agent_id, update, encoded_gradient):
    submission = Submission(42, 119, {0: encoded_gradient, 1: encoded_gradient})
    queries = (Query(40, bytes(range(8))), Query(41, bytes(range(8, 16))))
    settings = DeviceSettings(0.25, (1.0, 1.5, 0.125))
    report = DeviceReport(DeviceActivity.REFUSING, RELEASE)
    requests = [
        Request(SPEC.fingerprint, 7, COOKIE, 118, Fetch(0, 0, 0, 8), queries=queries, recovers_sequence=True),
        Request(SPEC.fingerprint, 8, COOKIE, 119, submission=submission, waits_for_outcome=True),
        Request(SPEC.fingerprint, 9, COOKIE, 119, Fetch(119), settings_digest=settings.digest, report=report),
        Request(
            SPEC.fingerprint, 10, COOKIE, 119, Fetch(0), settings_digest=bytes(4), fault=DeviceFault.OTHER
        ),
        Request(
            SPEC.fingerprint, 14, COOKIE, 119, submission=submission, has_sections=True, accepts_expired=True
        ),
    ]
    schedule = Schedule(130, 30_000, 12_345, 8, 60, 120, (133, 137, 151))
    outcomes = (Outcome(40, OutcomeCode.APPLIED, 112), Outcome(41, OutcomeCode.PENDING, 133))
    part = UpdatePart(0, 119, update["policy_digest"], 1, 0, update["update"])
    replies = [
        Reply(COOKIE, schedule, True, 41, outcomes, part),
        Reply(COOKIE, schedule, False, outcomes=(Outcome(42, OutcomeCode.STALE),), is_rolled_back=True),
        Refusal(RefusalReason.NO_QUORUM, COOKIE, 2500),
        Reply(COOKIE, schedule, part=part, accepts_status=True, settings=settings, may_act=False),
        Reply(COOKIE, schedule, accepts_status=True, needs_settings=True),
        Reply(COOKIE, schedule, outcomes=(Outcome(42, OutcomeCode.EXPIRED),)),
    ]
    request_vectors, reply_vectors = [], []
    for index, request in enumerate(requests):
        nonce, plaintext = bytes([0xA0 + index]) * 12, encode_request(request)
        datagram = keys.seal_request(agent_id, nonce, plaintext)
        request_vectors.append(
            {"fields": asdict(request), "request_nonce": nonce, "plaintext": plaintext, "datagram": datagram}
        )
    for index in (1, 4):
        request_vectors[index]["submission_digest"] = submission.compute_digest()
    for index, reply in enumerate(replies):
        nonces = {"request_nonce": bytes([0xA0 + index]) * 12, "reply_nonce": bytes([0xB0 + index]) * 12}
        plaintext = encode_reply(reply)
        datagram = keys.seal_reply(*nonces.values(), plaintext)
        reply_vectors.append(
            {"fields": asdict(reply), **nonces, "plaintext": plaintext, "datagram": datagram}
        )
    reply_vectors[3]["settings_digest"] = settings.digest
    return {
        "lease": create_lease_vectors(requests[0], replies[0], replies[3], replies[2]),
        "requests": request_vectors,
        "replies": reply_vectors,
        **create_section_vectors(replies[3]),
        "http_response_body": join_datagrams([vector["datagram"] for vector in reply_vectors[:2]]),
    }


def create_certificate_vectors():
    root_key, nonce = bytes(range(64, 96)), bytes(range(0xD0, 0xDC))
    root = Root(derive_root_public_key(root_key), bytes(range(0xE0, 0xF0)))
    certificate = sign_server_key(root_key, root.fleet_id, 3, derive_public_key(bytes(range(96, 128))))
    request = encode_certificate_request(2, nonce)
    return {
        "root_private_key": root_key,
        "root_public_key": root.public_key,
        "fleet_id": root.fleet_id,
        "root_fingerprint": root.fingerprint,
        "known_generation": 2,
        "nonce": nonce,
        "request": request,
        **certificate._asdict(),
        "reply": encode_certificate_reply(request, certificate),
    }


def convert_to_json(value):
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, np.float32):
        return float(str(value))  # the shortest decimal that identifies the float32
    return list(value) if isinstance(value, np.ndarray) else value.item()


def format_vectors():
    keys = SessionKeys.derive_for_agent(IDENTITY.private_key, IDENTITY.server_public_key)
    agent_id = compute_agent_id(IDENTITY.name)
    updates, coefficients = create_updates()
    basis = BlockBasis(SPEC)
    parameters = basis.reconstruct(coefficients)
    encodings = create_encoding_vectors()
    vectors = {
        "provisioning": convert_to_document(IDENTITY),
        "keys": {
            "agent_id": agent_id.to_bytes(8, "little"),
            "public_key": derive_public_key(IDENTITY.private_key),
            "server_private_key": SERVER_PRIVATE_KEY,
            **asdict(keys),
            **describe_sizes(SPEC),
        },
        **create_message_vectors(keys, agent_id, updates[0], encodings[1]["encoded"]),
        "certificate": create_certificate_vectors(),
        "updates": updates,
        "basis": {
            "first_words": [int(word).to_bytes(8, "little") for word in generate_words(SPEC.seed, 4)],
            "initial_parameters": basis.initial_parameters,
            "parameters": parameters,
        },
        "network": create_network_vectors(parameters),
        "gradient": create_gradient_vectors(basis, parameters),
        "gradient_encodings": encodings,
        "full_size": create_full_size_vectors(),
    }
    text = json.dumps(vectors, indent=2, default=convert_to_json)
    return re.sub(r"\[[-+\d.e,\s]+\]", lambda match: json.dumps(json.loads(match[0])), text) + "\n"


if __name__ == "__main__":
    VECTORS_PATH.write_text(format_vectors())
