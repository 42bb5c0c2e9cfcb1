"""The root's signature of a server key, and the exchange that delivers it outside the session.

    certificate: generation(8) server_public_key(32) signature(64)
    request:     type(1) known_generation(8) nonce(12) padding(96)
    reply:       type(1) nonce(12), and the certificate if its generation exceeds `known_generation`

The signature is Ed25519. Nothing else is authenticated, and no reply is larger than its request.
"""

import hashlib
import struct
from typing import NamedTuple

from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from fleetgrad.protocol.envelope import NONCE_SIZE, read_own_nonce

CERTIFICATE_TYPE = b"\x02"
"""The first byte of both messages. That of a sealed message is `ENVELOPE_VERSION`."""
FLEET_ID_SIZE = 16
ROOT_FINGERPRINT_SIZE = 4
SIGNATURE_SIZE = 64
_CERTIFICATE = struct.Struct("<Q32s64s")
_SIGNATURE_CONTEXT = b"fleetgrad server key 1"
_REPLY_HEADER_SIZE = 1 + NONCE_SIZE
CERTIFICATE_MESSAGE_SIZE = _REPLY_HEADER_SIZE + _CERTIFICATE.size


class Certificate(NamedTuple):
    generation: int
    server_public_key: bytes
    signature: bytes

    def encode(self) -> bytes:
        return _CERTIFICATE.pack(*self)


def _encode_signed_message(fleet_id: bytes, generation: int, server_public_key: bytes) -> bytes:
    return _SIGNATURE_CONTEXT + fleet_id + generation.to_bytes(8, "little") + server_public_key


class Root(NamedTuple):
    """What a device trusts. `fleet_id` separates two fleets that share a root key."""

    public_key: bytes
    fleet_id: bytes

    @property
    def fingerprint(self) -> bytes:
        digest = hashlib.blake2b(self.public_key + self.fleet_id, digest_size=16).digest()
        return digest[:ROOT_FINGERPRINT_SIZE]

    def verify_certificate(self, data: bytes, known_generation: int) -> Certificate | None:
        """Return None unless `data` is a certificate of this root, above `known_generation`."""
        if len(data) != _CERTIFICATE.size:
            return None
        generation, server_public_key, signature = certificate = Certificate(*_CERTIFICATE.unpack(data))
        if generation <= known_generation:
            return None
        try:
            message = _encode_signed_message(self.fleet_id, generation, server_public_key)
            VerifyKey(self.public_key).verify(message, signature)
        except CryptoError:
            return None
        return certificate


def derive_root_public_key(root_key: bytes) -> bytes:
    return bytes(SigningKey(root_key).verify_key)


def sign_server_key(
    root_key: bytes, fleet_id: bytes, generation: int, server_public_key: bytes
) -> Certificate:
    message = _encode_signed_message(fleet_id, generation, server_public_key)
    return Certificate(generation, server_public_key, SigningKey(root_key).sign(message).signature)


def encode_certificate_request(known_generation: int, nonce: bytes) -> bytes:
    header = CERTIFICATE_TYPE + known_generation.to_bytes(8, "little") + nonce
    return header.ljust(CERTIFICATE_MESSAGE_SIZE, b"\0")


def encode_certificate_reply(request: bytes, certificate: Certificate | None) -> bytes | None:
    """Return None if `request` is not a certificate request."""
    if len(request) != CERTIFICATE_MESSAGE_SIZE or not request.startswith(CERTIFICATE_TYPE):
        return None
    header = CERTIFICATE_TYPE + read_own_nonce(request)
    if certificate is None or certificate.generation <= int.from_bytes(request[1:9], "little"):
        return header
    return header + certificate.encode()


def read_certificate_data(reply: bytes) -> bytes:
    return reply[_REPLY_HEADER_SIZE:]
