"""The vectors agree with the implementation, and with the formulas of docs/protocol.md in scalar form."""

import hashlib
import json
import math
import struct
from itertools import pairwise

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from nacl import bindings

from tests.agent.vectors import VECTORS_PATH, format_vectors

VECTORS = json.loads(VECTORS_PATH.read_text())
SPEC = VECTORS["provisioning"]["spec"]


def flatten_document(value, path=""):
    if isinstance(value, dict | list):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        return {k: v for key, item in items for k, v in flatten_document(item, f"{path}/{key}").items()}
    return {path: value}


def hash_bytes(data):
    return hashlib.blake2b(data, digest_size=16).digest()


def iterate_parameters(spec):
    """Yield (initial, direction, r, c) of each parameter."""
    shapes = list(pairwise([spec["observation_size"], *spec["hidden_sizes"], spec["action_size"]]))
    block_count, state, layer_offset = spec["block_count"], spec["seed"], 0
    for layer_index, (input_count, neuron_count) in enumerate(shapes):
        rows, is_output = input_count + 1, layer_index == len(shapes) - 1
        scale = 1 / math.sqrt(min(rows, block_count)) * (4 / math.sqrt(rows) if is_output else 1)
        words, draws = {}, {}
        for row, neuron in np.ndindex(rows, neuron_count):
            state = (state + 0x9E3779B97F4A7C15) % 2**64
            word = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 % 2**64
            word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
            words[row, neuron] = word = word ^ word >> 31
            draws[row, neuron] = ((word >> 40) / 2**23 - 1) * (
                math.sqrt(3 / rows) if row < input_count else 1
            )
        for (row, neuron), word in words.items():
            partner = row ^ 1 if layer_index > 0 and max(row, row ^ 1) < input_count else row
            if is_output:
                initial = (draws[row, neuron] - draws[partner, neuron]) / math.sqrt(2)
            else:
                initial = draws[partner, neuron - 1] if neuron % 2 else draws[row, neuron]
            column = layer_offset + row // block_count * neuron_count + neuron
            yield initial, -scale if word & 1 else scale, row % block_count, column
        layer_offset += (input_count // block_count + 1) * neuron_count


def get_walsh_sign(block_index, row):
    return -1 if (block_index & row).bit_count() % 2 else 1


def apply_update(blocks, update, block_size):
    while update:
        block_index, remainder_bits, byte_count = struct.unpack_from("<HBI", update)
        bits = "".join(f"{byte:08b}"[::-1] for byte in update[7 : 7 + byte_count])
        update = update[7 + byte_count :]
        quotients = bits[block_size * remainder_bits :].split("1")[:-1]
        assert len(quotients) == block_size
        block = blocks.setdefault(block_index, [0] * block_size)
        for index, zeros in enumerate(quotients):
            remainder = int("0" + bits[index * remainder_bits : (index + 1) * remainder_bits][::-1], 2)
            unsigned = len(zeros) << remainder_bits | remainder
            block[index] += (unsigned >> 1) ^ -(unsigned & 1)


def compute_policy_digest(blocks):
    records = [
        struct.pack("<H", index) + hash_bytes(struct.pack(f"<{len(block)}i", *block))
        for index, block in sorted(blocks.items())
        if any(block)
    ]
    return hash_bytes(b"".join(records)).hex()


def reconstruct_parameter(spec, blocks, initial, direction, row, column):
    total = sum(get_walsh_sign(index, row) * block[column] for index, block in blocks.items())
    return np.float32(initial) + np.float32(total) * np.float32(spec["lattice_step"]) * np.float32(direction)


def compute_means(parameters, observation):
    values, offset = np.array(observation), 0
    for size in [*SPEC["hidden_sizes"], SPEC["action_size"]]:
        matrix = parameters[offset : offset + (len(values) + 1) * size].reshape(-1, size)
        outputs = values @ matrix[:-1] + matrix[-1]
        values, offset = np.tanh(outputs), offset + matrix.size
    return 1.25 * outputs / np.sqrt(1 + outputs**2)


def compute_baselines(observations, returns):
    remaining = 1 - np.arange(returns.shape[1])[:, None] / returns.shape[1]
    features = np.concatenate([observations * remaining, observations * remaining**0.3], axis=2)
    baselines = []
    for episode in range(len(returns)):
        others = np.arange(len(returns)) % 4 != episode % 4
        mean_features, mean_returns = features[others].mean(axis=0), returns[others].mean(axis=0)
        centred = (features[others] - mean_features).reshape(-1, features.shape[2])
        targets = (returns[others] - mean_returns).ravel()
        slopes = np.linalg.solve(centred.T @ centred + 10 * np.eye(features.shape[2]), centred.T @ targets)
        baselines.append(mean_returns + (features[episode] - mean_features) @ slopes)
    return np.array(baselines)


def test_vectors_match_the_implementation():
    """After a deliberate change, update docs/protocol.md and run `python -m tests.agent.vectors`."""
    assert flatten_document(json.loads(format_vectors())) == pytest.approx(
        flatten_document(VECTORS), abs=1e-4
    )


def test_certificate_follows_the_specification():
    vector = {k: bytes.fromhex(v) if isinstance(v, str) else v for k, v in VECTORS["certificate"].items()}
    fields = struct.pack("<Q", vector["generation"]) + vector["server_public_key"]
    message = b"fleetgrad server key 1" + vector["fleet_id"] + fields
    Ed25519PublicKey.from_public_bytes(vector["root_public_key"]).verify(vector["signature"], message)
    assert vector["request"] == struct.pack("<BQ", 2, vector["known_generation"]) + vector["nonce"] + bytes(
        96
    )
    assert vector["reply"] == b"\x02" + vector["nonce"] + fields + vector["signature"]
    root_hash = hashlib.blake2b(vector["root_public_key"] + vector["fleet_id"], digest_size=16).digest()
    assert vector["root_fingerprint"] == root_hash[:4]


def test_keys_agent_id_and_fingerprint_follow_the_specification():
    provisioning, keys = VECTORS["provisioning"], VECTORS["keys"]
    private_key = bytes.fromhex(provisioning["private_key"])
    server_key = bytes.fromhex(provisioning["server_public_key"])
    material = bindings.crypto_scalarmult(private_key, server_key) + bytes.fromhex(keys["public_key"])
    assert hashlib.blake2b(material + server_key).hexdigest() == keys["reply_key"] + keys["request_key"]
    (word,) = struct.unpack_from("<Q", hash_bytes(provisioning["name"].encode()))
    assert struct.pack("<Q", word % 2**63).hex() == keys["agent_id"]
    fields = struct.pack("<IIBQIdBdII", 3, 2, 0, SPEC["seed"], 4, 2**-7, 4, 0.3, 12, 9)
    assert hash_bytes(fields)[:4].hex() == keys["fingerprint"]


def test_messages_follow_the_specification():
    decrypt = bindings.crypto_aead_xchacha20poly1305_ietf_decrypt
    keys, cookie = VECTORS["keys"], bytes(range(0xC0, 0xC8))
    datagram = bytes.fromhex(VECTORS["requests"][0]["datagram"])
    request = decrypt(
        datagram[21:], datagram[:21], datagram[9:21] + bytes(12), bytes.fromhex(keys["request_key"])
    )
    assert datagram[:9].hex() == "01" + keys["agent_id"]
    assert struct.unpack("<BI4s8sQBB I8s I8s QQHB", request) == (
        *(1, 7, bytes.fromhex(keys["fingerprint"]), cookie, 118, 1 | 8, 2),
        *(40, bytes(range(8)), 41, bytes(range(8, 16))),
        *(0, 0, 0, 8),
    )
    request = bytes.fromhex(VECTORS["requests"][1]["plaintext"])
    size = keys["encoded_gradient_size"]
    assert struct.unpack_from("<BB IQB HH", request, 25) == (2 | 4, 0, 42, 119, 2, 0, size)
    assert hash_bytes(request[31:])[:8].hex() == VECTORS["requests"][1]["submission_digest"]
    datagram = bytes.fromhex(VECTORS["replies"][0]["datagram"])
    reply = decrypt(datagram[25:], datagram[:25], datagram[1:25], bytes.fromhex(keys["reply_key"]))
    update = VECTORS["updates"][0]
    assert struct.unpack(f"<B8sBIIIIBHHBB 3B IBQ IBQ QQ16sHH {len(update['update']) // 2}s", reply) == (
        *(0, cookie, 1 | 2, 41, 130, 30_000, 12_345, 8, 60, 120, 3, 2),
        *(3, 4, 14, 40, 1, 112, 41, 16, 133),
        *(0, 119, bytes.fromhex(update["policy_digest"]), 1, 0, bytes.fromhex(update["update"])),
    )
    assert VECTORS["replies"][2]["plaintext"] == struct.pack("<B8sI", 1, cookie, 2500).hex()


def test_status_and_settings_follow_the_specification():
    request, reply = (bytes.fromhex(VECTORS[name][3]["plaintext"]) for name in ("requests", "replies"))
    assert struct.unpack("<BB 4sB QQHB", request[25:]) == (1 | 16, 0, bytes(4), 1, 0, 0, 0, 1)
    assert reply[9] == 1 | 2 | 8 | 32 | 64
    assert struct.unpack_from("<B4f QQ", reply, 36) == (4, 0.25, 1.0, 1.5, 0.125, 0, 119)
    assert hash_bytes(reply[36:53])[:4].hex() == VECTORS["replies"][3]["settings_digest"]
    assert bytes.fromhex(VECTORS["replies"][4]["plaintext"])[9] == 2 | 8 | 16


def test_expired_outcome_follows_the_specification():
    request, reply = (bytes.fromhex(VECTORS[name][-1]["plaintext"]) for name in ("requests", "replies"))
    assert (request[25] & 64, request[27:31]) == (64, struct.pack("<BBH", 1, 6, 0))
    assert hash_bytes(request[35:])[:8].hex() == VECTORS["requests"][-1]["submission_digest"]
    assert reply.endswith(struct.pack("<IBQ", 42, 8, 0))


def test_sections_follow_the_specification():
    section_list = struct.pack("<BBH", 1, 1, 12) + bytes(range(0xD0, 0xDC))
    fetch, acknowledgement, poll = (
        bytes.fromhex(vector["plaintext"]) for vector in VECTORS["section_requests"]
    )
    assert (fetch[25], fetch[27], len(fetch)) == (1 | 32 | 64, 0, 27 + 1 + 4 + 19)
    assert (acknowledgement[25], acknowledgement[27:-4]) == (32 | 64, section_list)
    reply, refusal, poll_reply, address_reply = (
        bytes.fromhex(vector["plaintext"]) for vector in VECTORS["section_replies"]
    )
    assert (reply[9] & 192, reply[33:49], refusal[0], refusal[13:]) == (192, section_list, 8, section_list)
    assert (poll[25], len(poll)) == (32 | 64 | 128, 27 + 1 + 4)
    assert (poll_reply[0], *struct.unpack_from("<BI", poll_reply, 9)) == (128, 2 | 64 | 128, 96 * 3600)
    assert poll_reply[14:] == section_list
    addresses = struct.pack("<BHHB9sBHHB3s", 1, 7400, 7400, 9, b"d.example", 0, 1, 2, 3, b"::1")
    summary = struct.pack("<BH4sH", 3, 6, hash_bytes(addresses), len(addresses))
    assert address_reply[14:] == b"\3" + section_list[1:] + summary + struct.pack("<BH", 4, 24) + addresses


def test_updates_digests_and_parameters_follow_the_specification():
    blocks = {}
    for vector in VECTORS["updates"]:
        apply_update(blocks, bytes.fromhex(vector["update"]), VECTORS["keys"]["block_size"])
        assert compute_policy_digest(blocks) == vector["policy_digest"]
    parameters = [reconstruct_parameter(SPEC, blocks, *fields) for fields in iterate_parameters(SPEC)]
    np.testing.assert_array_equal(parameters, np.float32(VECTORS["basis"]["parameters"]))


def test_full_size_parameters_follow_the_specification():
    vector, blocks = VECTORS["full_size"], {}
    apply_update(blocks, bytes.fromhex(vector["update"]), vector["block_size"])
    fields = list(iterate_parameters(vector["spec"]))
    parameters = [
        reconstruct_parameter(vector["spec"], blocks, *fields[i]) for i in vector["parameter_indexes"]
    ]
    assert compute_policy_digest(blocks) == vector["policy_digest"]
    np.testing.assert_array_equal(parameters, np.float32(vector["parameters"]))


def test_gradient_and_projection_follow_the_specification():
    vector, parameters = VECTORS["gradient"], np.array(VECTORS["basis"]["parameters"])
    rewards = np.array(vector["rewards"])
    discounts = vector["discount"] ** np.arange(rewards.shape[1])
    returns = np.array([[row[t:] @ discounts[: len(row) - t] for t in range(len(row))] for row in rewards])
    advantages = returns - compute_baselines(np.array(vector["observations"]), returns)
    weights = advantages / np.sqrt(np.square(advantages).sum())
    np.testing.assert_allclose(weights, vector["weights"], atol=1e-4)

    def compute_objective(values):
        total = 0
        for episode, step in np.ndindex(weights.shape):
            errors = vector["samples"][episode][step] - compute_means(
                values, vector["observations"][episode][step]
            )
            total -= weights[episode, step] * np.square(errors).sum() / (2 * SPEC["action_std"] ** 2)
        return total

    offsets = 1e-5 * np.eye(len(parameters))
    gradient = [
        (compute_objective(parameters + x) - compute_objective(parameters - x)) / 2e-5 for x in offsets
    ]
    np.testing.assert_allclose(gradient, vector["gradient"], atol=1e-4)
    for block_index, expected in vector["block_gradients"].items():
        projection = [0.0] * len(expected)
        for value, (_, direction, row, column) in zip(gradient, iterate_parameters(SPEC), strict=True):
            projection[column] += value * direction * get_walsh_sign(int(block_index), row)
        np.testing.assert_allclose(projection, expected, atol=1e-4)


@pytest.mark.parametrize("vector", VECTORS["gradient_encodings"], ids=lambda vector: vector["gradient_bits"])
def test_gradient_encoding_follows_the_specification(vector):
    values, bits = vector["values"], vector["gradient_bits"]
    bounds = [float(np.float32(2 ** ((exponent - 160) / 4))) for exponent in range(256)]
    maximums = [max(map(abs, values[start : start + 32])) for start in range(0, len(values), 32)]
    exponents = [next(e for e in range(256) if bounds[e] >= maximum) for maximum in maximums]
    half_range, offset = (2**bits - 1) / 2, (vector["dither"] + 0.5) / 256
    packed = sum(
        math.floor((value / bounds[exponents[index // 32]] + 1) * half_range + offset) << index * bits
        for index, value in enumerate(values)
    )
    encoded = bytes([vector["dither"], *exponents]) + packed.to_bytes(
        math.ceil(len(values) * bits / 8), "little"
    )
    assert encoded.hex() == vector["encoded"]
