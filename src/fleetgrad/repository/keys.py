"""The keys of a repository.

The data key encrypts and authenticates every object. The repository holds it sealed to the offline recovery
key. The log holds it wrapped by the server key, so that replicas have it, and readers of the log do not.
"""

import contextlib
import hashlib
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace
from nacl.exceptions import CryptoError
from nacl.public import PrivateKey, PublicKey, SealedBox
from nacl.secret import Aead

from fleetgrad.coordinator.entries import RepositoryLink
from fleetgrad.errors import InputError


def create_recovery_key() -> bytes:
    return bytes(PrivateKey.generate())


def encode_recovery_key(recovery_key: bytes) -> bytes:
    """One line of hexadecimal digits, which can be printed or kept in a password manager."""
    return f"{recovery_key.hex()}\n".encode()


def read_recovery_key(path: Path) -> bytes:
    try:
        return bytes(PrivateKey(bytes.fromhex(path.read_text("utf-8-sig"))))
    except OSError as error:
        raise InputError(f"cannot read the recovery key: {error}") from error
    except (ValueError, CryptoError) as error:
        digit_count = 2 * PrivateKey.SIZE
        raise InputError(
            f"{path} is not a recovery key: expected {digit_count} hexadecimal digits"
        ) from error


def seal_secret(secret: bytes, recovery_public_key: bytes) -> bytes:
    return bytes(SealedBox(PublicKey(recovery_public_key)).encrypt(secret))


def unseal_secret(sealed_secret: bytes, recovery_key: bytes, url: str) -> bytes:
    try:
        return SealedBox(PrivateKey(recovery_key)).decrypt(sealed_secret)
    except CryptoError as error:
        raise InputError(f"the recovery key is not that of repository={url}") from error


def derive_server_key(recovery_key: bytes) -> bytes:
    """Return a new cluster's server key, which `recovery_key` could unseal from the repository anyway."""
    return hashlib.blake2b(key=recovery_key, person=b"fleetgrad-server", digest_size=32).digest()


def derive_data_key(server_private_key: bytes, seed: bytes) -> bytes:
    return hashlib.blake2b(seed, key=server_private_key, person=b"fleetgrad-data", digest_size=32).digest()


def derive_repository_id(data_key: bytes) -> str:
    return hashlib.blake2b(key=data_key, person=b"fleetgrad-repo", digest_size=16).hexdigest()


def hash_content(data: bytes, data_key: bytes) -> str:
    return hashlib.blake2b(data, key=data_key, person=b"fleetgrad-part", digest_size=16).hexdigest()


def _create_wrapper(server_private_key: bytes) -> Aead:
    return Aead(hashlib.blake2b(key=server_private_key, person=b"fleetgrad-wrap", digest_size=32).digest())


def wrap_data_key(data_key: bytes, server_private_key: bytes) -> bytes:
    return bytes(_create_wrapper(server_private_key).encrypt(data_key))


def unwrap_data_key(wrapped_data_key: bytes, server_private_keys: Iterable[bytes], url: str) -> bytes:
    """It stays wrapped by the key that was current when the repository was created or taken over."""
    for private_key in server_private_keys:
        with contextlib.suppress(CryptoError):
            return _create_wrapper(private_key).decrypt(wrapped_data_key)
    raise InputError(f"repository={url} belongs to a cluster with another server key")


def rewrap_link(link: RepositoryLink, old_keys: Iterable[bytes], new_key: bytes) -> RepositoryLink:
    """Return `link` with its data key wrapped by the server key `new_key`, instead of one of `old_keys`."""
    data_key = unwrap_data_key(link.wrapped_data_key, old_keys, link.url)
    return replace(link, wrapped_data_key=wrap_data_key(data_key, new_key))
