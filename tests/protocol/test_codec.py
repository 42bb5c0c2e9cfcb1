import contextlib
import random
from dataclasses import replace
from itertools import accumulate

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update
from fleetgrad.protocol import codec, messages
from fleetgrad.protocol.envelope import REPLY_OVERHEAD, EnvelopeError, SessionKeys, derive_public_key

U16, U32, U64 = (st.integers(0, 2**bits - 1) for bits in (16, 32, 64))


def generate_bytes(size):
    return st.binary(min_size=size, max_size=size)


@st.composite
def generate_schedules(draw):
    round_index = draw(U32)
    gaps = draw(st.lists(st.integers(0, 255), min_size=1, max_size=messages.SCHEDULED_SLOT_COUNT))
    timing = draw(
        st.tuples(st.integers(1, 2**32 - 1), U32, st.integers(1, 255), U16, st.integers(1, 2**16 - 1))
    )
    return messages.Schedule(round_index, *timing, tuple(accumulate(gaps, initial=round_index))[1:])


STOP_TOKENS = st.binary(max_size=messages.MAX_STOP_TOKEN_SIZE)
REQUESTS_WITHOUT_SECTIONS = st.builds(
    messages.Request,
    generate_bytes(4),
    U32,
    generate_bytes(8),
    U64,
    st.none() | st.builds(messages.Fetch, U64, U64, U16, st.integers(1, 8)),
    st.none()
    | st.builds(messages.Submission, U32, U64, st.dictionaries(U16, st.binary(), min_size=1, max_size=2)),
    st.lists(st.builds(messages.Query, U32, generate_bytes(8)), max_size=4).map(tuple),
    recovers_sequence=st.booleans(),
)
REQUESTS = REQUESTS_WITHOUT_SECTIONS | st.builds(
    replace, REQUESTS_WITHOUT_SECTIONS, has_sections=st.just(True), stop_token=STOP_TOKENS
)
REPLIES = st.builds(
    messages.Refusal, st.sampled_from(messages.RefusalReason), generate_bytes(8), U32, STOP_TOKENS
) | st.builds(
    messages.Reply,
    generate_bytes(8),
    generate_schedules(),
    st.booleans(),
    U32,
    st.lists(st.builds(messages.Outcome, U32, st.sampled_from(messages.OutcomeCode), U64), max_size=5).map(
        tuple
    ),
    st.none()
    | st.builds(
        messages.UpdatePart, U64, U64, generate_bytes(16), st.just(9), st.integers(0, 8), st.binary()
    ),
    st.booleans(),
    stop_token=STOP_TOKENS,
)


def remove_section_list(request_data):
    if not request_data[25] & 64:
        return request_data
    offset = 28
    for _ in range(request_data[27]):
        offset += 3 + int.from_bytes(request_data[offset + 1 : offset + 3], "little")
    return request_data[:27] + request_data[offset:]


@given(REQUESTS | REPLIES, st.lists(st.tuples(st.integers(128, 255), st.binary(max_size=300)), max_size=4))
def test_unknown_sections_are_skipped(message, sections):
    message = replace(message, stop_token=b"token")
    if isinstance(message, messages.Request):
        message.has_sections = True
        data, decode, offset = codec.encode_request(message), codec.decode_request, 27
    else:
        data, decode = codec.encode_reply(message), codec.decode_reply
        offset = 33 if isinstance(message, messages.Reply) else 13
    encoded = b"".join(bytes([kind]) + len(body).to_bytes(2, "little") + body for kind, body in sections)
    assert decode(data[:offset] + bytes([len(sections) + 1]) + encoded + data[offset + 1 :]) == message


def test_oversized_stop_token_is_rejected():
    token = bytes(messages.MAX_STOP_TOKEN_SIZE + 1)
    with pytest.raises(codec.DecodeError, match="stop_token of 17 bytes"):
        codec.decode_request(codec.encode_request(messages.Request(bytes(4), 1, stop_token=token)))


@given(REQUESTS, st.integers(0, 50))
def test_request_round_trip_with_padding(request, padding_size):
    assert codec.decode_request(codec.encode_request(request) + bytes(padding_size)) == request


@given(REPLIES)
def test_reply_round_trip(reply):
    assert codec.decode_reply(codec.encode_reply(reply)) == reply


@given(REQUESTS)
def test_every_truncated_request_is_rejected(request):
    data = codec.encode_request(request)
    for size in range(len(data)):
        with pytest.raises(codec.DecodeError):
            codec.decode_request(data[:size])


@given(REQUESTS.map(codec.encode_request) | REPLIES.map(codec.encode_reply), st.integers())
def test_fuzzed_messages_raise_only_decode_errors(data, seed):
    rng = random.Random(seed)
    for _ in range(100):
        mutated = bytearray(data)
        for _ in range(rng.randint(1, 3)):
            index = rng.randrange(len(mutated) + 1)
            mutated[index : index + rng.randint(0, 2)] = rng.randbytes(rng.randint(0, 2))
        mutated = bytes(mutated)
        with contextlib.suppress(codec.DecodeError):
            # The encoding is canonical, so a submission has exactly one digest.
            encoded = codec.encode_request(codec.decode_request(mutated))
            expected = remove_section_list(mutated)
            assert remove_section_list(encoded).ljust(len(expected), b"\0") == expected
        for decode in (codec.decode_reply, codec.split_datagrams, lambda data: decode_update(data, 8, 4)):
            with contextlib.suppress(codec.DecodeError, UpdateDecodeError):
                decode(mutated)


def test_largest_reply_fits_a_datagram():
    schedule = messages.Schedule(0, 1, 1, 1, 1, 1, tuple(range(messages.SCHEDULED_SLOT_COUNT)))
    outcomes = (messages.Outcome(1, messages.OutcomeCode.APPLIED),) * (messages.MAX_QUERIES_PER_REQUEST + 1)
    part = messages.UpdatePart(0, 1, bytes(16), 1, 0, bytes(messages.PART_SIZE))
    plaintext = codec.encode_reply(messages.Reply(bytes(8), schedule, outcomes=outcomes, part=part))
    assert len(plaintext) + REPLY_OVERHEAD <= messages.MAX_DATAGRAM_SIZE


def test_reply_is_bound_to_its_request_and_direction():
    keys = SessionKeys.derive_for_agent(b"a" * 32, derive_public_key(b"s" * 32))
    reply = keys.seal_reply(b"1" * 12, b"r" * 12, b"text")
    assert keys.open_reply(reply) == b"text"
    with pytest.raises(EnvelopeError):
        keys.open_reply(reply.replace(b"1" * 12, b"2" * 12))
    with pytest.raises(EnvelopeError):
        keys.open_reply(keys.seal_request(1, b"1" * 12, b"reflected request"))


def test_low_order_device_key_is_rejected():
    with pytest.raises(EnvelopeError, match="not a usable X25519 key"):
        SessionKeys.derive_for_server(derive_public_key(b"s" * 32), b"s" * 32, bytes(32))
