"""Encryption and authentication of messages, with no handshake and no clock.

    request: version(1) agent_id(8) request_nonce(12) ciphertext tag(16)
    reply:   version(1) request_nonce(12) reply_nonce(12) ciphertext tag(16)

The cipher is XChaCha20-Poly1305. A reply's nonce begins with its request's, which binds the two.
"""

import hashlib
import struct
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt
from nacl import bindings
from nacl.exceptions import CryptoError

ENVELOPE_VERSION = 1
KEY_SIZE = 32
NONCE_SIZE = 12
_VERSION_BYTE = bytes([ENVELOPE_VERSION])
_AGENT_ID = struct.Struct("<Q")
_TAG_SIZE = 16
_REQUEST_HEADER_SIZE = 1 + 8 + NONCE_SIZE
_REPLY_HEADER_SIZE = 1 + 2 * NONCE_SIZE
_REQUEST_NONCE_SUFFIX = bytes(NONCE_SIZE)
REQUEST_OVERHEAD = _REQUEST_HEADER_SIZE + _TAG_SIZE
REPLY_OVERHEAD = _REPLY_HEADER_SIZE + _TAG_SIZE


class EnvelopeError(ValueError):
    """The datagram is not an authentic message, or a key is unusable."""


def compute_agent_id(device_name: str) -> int:
    """Return the 63-bit identifier that stands for `device_name` on the wire."""
    digest = hashlib.blake2b(device_name.encode(), digest_size=16).digest()
    return int.from_bytes(digest[:8], "little") & (2**63 - 1)


def hash_device_names(device_names: Iterable[str]) -> npt.NDArray[np.int64]:
    """Return `compute_agent_id` of each name, in a third of the time."""
    copy_hash, digests = hashlib.blake2b(digest_size=16).copy, []
    for name in map(str.encode, device_names):
        (name_hash := copy_hash()).update(name)
        digests.append(name_hash.digest())
    return np.asarray(np.frombuffer(b"".join(digests), "<i8")[::2] & (2**63 - 1))


def derive_public_key(private_key: bytes) -> bytes:
    return bindings.crypto_scalarmult_base(private_key)


def read_agent_id(datagram: bytes) -> int:
    """Return the unauthenticated sender of a request."""
    if len(datagram) < REQUEST_OVERHEAD or datagram[0] != ENVELOPE_VERSION or datagram[8] > 127:
        raise EnvelopeError(f"datagram of {len(datagram)} bytes has no valid request header")
    agent_id: int = _AGENT_ID.unpack_from(datagram, 1)[0]
    return agent_id


def read_own_nonce(request_datagram: bytes) -> bytes:
    return request_datagram[9:_REQUEST_HEADER_SIZE]


def read_request_nonce(reply_datagram: bytes) -> bytes:
    """Return the unauthenticated nonce of the request that a reply answers."""
    return reply_datagram[1 : 1 + NONCE_SIZE]


def _seal(header: bytes, plaintext: bytes, nonce: bytes, key: bytes) -> bytes:
    if len(nonce) != 2 * NONCE_SIZE:
        raise ValueError(f"nonce has {len(nonce)} bytes, expected {2 * NONCE_SIZE}")
    return header + bindings.crypto_aead_xchacha20poly1305_ietf_encrypt(plaintext, header, nonce, key)


def _open(datagram: bytes, header_size: int, nonce: bytes, key: bytes) -> bytes:
    """`nonce` comes from the header, so it has its full size unless `datagram` is truncated."""
    body = datagram[header_size:]
    if len(body) < _TAG_SIZE:
        raise EnvelopeError(f"datagram of {len(datagram)} bytes is truncated")
    try:
        return bindings.crypto_aead_xchacha20poly1305_ietf_decrypt(body, datagram[:header_size], nonce, key)
    except CryptoError as error:
        raise EnvelopeError("authentication failed") from error


@dataclass(frozen=True, slots=True, repr=False)
class SessionKeys:
    """The key of each direction between one device and the coordinator (libsodium's crypto_kx)."""

    request_key: bytes
    reply_key: bytes

    def __post_init__(self) -> None:
        if (sizes := (len(self.request_key), len(self.reply_key))) != (KEY_SIZE, KEY_SIZE):
            raise EnvelopeError(f"the session keys have {sizes=}, expected {KEY_SIZE} bytes each")

    @classmethod
    def derive_for_agent(cls, private_key: bytes, server_public_key: bytes) -> "SessionKeys":
        reply_key, request_key = bindings.crypto_kx_client_session_keys(
            derive_public_key(private_key), private_key, server_public_key
        )
        return cls(request_key, reply_key)

    @classmethod
    def derive_for_server(
        cls, public_key: bytes, private_key: bytes, agent_public_key: bytes
    ) -> "SessionKeys":
        try:
            return cls(*bindings.crypto_kx_server_session_keys(public_key, private_key, agent_public_key))
        except CryptoError as error:
            raise EnvelopeError(f"public_key={agent_public_key.hex()} is not a usable X25519 key") from error

    def seal_request(self, agent_id: int, request_nonce: bytes, plaintext: bytes) -> bytes:
        header = _VERSION_BYTE + agent_id.to_bytes(8, "little") + request_nonce
        return _seal(header, plaintext, request_nonce + _REQUEST_NONCE_SUFFIX, self.request_key)

    def open_request(self, datagram: bytes) -> tuple[bytes, bytes]:
        """Return (request_nonce, plaintext)."""
        nonce = read_own_nonce(datagram)
        return nonce, _open(datagram, _REQUEST_HEADER_SIZE, nonce + _REQUEST_NONCE_SUFFIX, self.request_key)

    def seal_reply(self, request_nonce: bytes, reply_nonce: bytes, plaintext: bytes) -> bytes:
        header = _VERSION_BYTE + request_nonce + reply_nonce
        return _seal(header, plaintext, header[1:], self.reply_key)

    def open_reply(self, datagram: bytes) -> bytes:
        return _open(datagram, _REPLY_HEADER_SIZE, datagram[1:_REPLY_HEADER_SIZE], self.reply_key)
