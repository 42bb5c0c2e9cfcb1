"""The envelope calls libsodium directly, so it must agree with PyNaCl's wrappers and check sizes itself."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from nacl import bindings

from fleetgrad.protocol.envelope import EnvelopeError, SessionKeys

KEYS = SessionKeys(bytes(range(32)), bytes(range(32, 64)))
NONCES = st.binary(min_size=12, max_size=12)


@given(NONCES, NONCES, st.binary(max_size=1232))
def test_sealed_messages_are_those_of_pynacl_and_open_again(request_nonce, reply_nonce, plaintext):
    encrypt = bindings.crypto_aead_xchacha20poly1305_ietf_encrypt
    request = KEYS.seal_request(7, request_nonce, plaintext)
    assert request[21:] == encrypt(plaintext, request[:21], request_nonce + bytes(12), KEYS.request_key)
    assert KEYS.open_request(request) == (request_nonce, plaintext)
    reply = KEYS.seal_reply(request_nonce, reply_nonce, plaintext)
    assert reply[25:] == encrypt(plaintext, reply[:25], request_nonce + reply_nonce, KEYS.reply_key)
    assert KEYS.open_reply(reply) == plaintext


def test_every_truncation_and_changed_byte_is_refused():
    request, reply = KEYS.seal_request(7, bytes(12), b"text"), KEYS.seal_reply(bytes(12), bytes(12), b"text")
    for datagram, open_datagram in ((request, KEYS.open_request), (reply, KEYS.open_reply)):
        for offset, value in enumerate(datagram):
            for data in (datagram[:offset], datagram[:offset] + bytes([value ^ 1]) + datagram[offset + 1 :]):
                with pytest.raises(EnvelopeError):
                    open_datagram(data)


def test_key_or_nonce_of_another_size_is_refused():
    with pytest.raises(EnvelopeError, match=r"sizes=\(31, 32\)"):
        SessionKeys(bytes(31), bytes(32))
    with pytest.raises(ValueError, match="nonce has 23 bytes"):
        KEYS.seal_request(7, bytes(11), b"")
