"""The server key's generations, and the cluster's other secrets.

Invariants:

- The log holds no usable secret. `ServerKeys` has the others wrapped by the server key, and that key sealed
  to the recovery key. An earlier server key opens nothing of a later generation.
- A generation is allocated before it is signed, and never again, so the root signs one key for each.

A replacement is a `PROPOSAL` entry, after which the replicas copy the new key from each other, and a
`REPLACEMENT` entry, from which on only that key is served. See journal/decisions/offline-root-key.md.
"""

import hashlib
import os

import msgspec
from msgspec.structs import replace
from nacl.exceptions import CryptoError
from nacl.secret import Aead

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import (
    KeyAction,
    KeyChange,
    KeyGeneration,
    Restore,
    RestoreKind,
    ServerKeys,
)
from fleetgrad.coordinator.slots import SlotAssigner, SwitchingSlotAssigner
from fleetgrad.coordinator.state import State
from fleetgrad.errors import InputError
from fleetgrad.protocol.certificates import FLEET_ID_SIZE, encode_certificate_reply
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key

_TAKEOVER_GENERATION_GAP = 1000
"""Exceeds the generations that a lost cluster has allocated after its last upload."""
_SLOT_SWITCH_WINDOW_COUNT = 2
"""A new slot secret applies this many windows ahead, so no agent has two slots in a window."""
_AFTER_REPLACEMENT = -1
"""Stands for that window in the log, since the author of an entry does not know when it is committed."""


class ClusterSecrets(msgspec.Struct, frozen=True):
    slot_secrets: tuple[tuple[int, bytes], ...]
    """Each with the first window index to which it applies, ascending."""
    cookie_secret: bytes
    stop_secret: bytes
    learner_secret: bytes
    metrics_secret: bytes
    earlier_private_keys: tuple[bytes, ...] = ()
    """The replaced server keys, which wrap the data keys of the repositories that they created."""

    def __repr__(self) -> str:
        return "ClusterSecrets()"

    @property
    def metrics_token(self) -> str:
        return hashlib.blake2b(
            key=self.metrics_secret, person=b"fleetgrad-metric", digest_size=16
        ).hexdigest()

    def create_slot_assigner(self) -> SlotAssigner:
        (_, first_secret), *later_secrets = self.slot_secrets
        assigner = SlotAssigner(first_secret)
        for first_window_index, secret in later_secrets:
            assigner = SwitchingSlotAssigner(secret, first_window_index, assigner)
        return assigner


def hash_server_key(private_key: bytes) -> str:
    """The public key would not do: it ignores five bits, on which the keys derived by hashing depend."""
    return hashlib.blake2b(key=private_key, person=b"fleetgrad-digest", digest_size=16).hexdigest()


def describe_key(generation: int, private_key: bytes) -> KeyGeneration:
    return KeyGeneration(generation, derive_public_key(private_key), hash_server_key(private_key))


def _create_wrapper(private_key: bytes) -> Aead:
    return Aead(hashlib.blake2b(key=private_key, person=b"fleetgrad-secret", digest_size=32).digest())


def _wrap_secrets(secrets: ClusterSecrets, private_key: bytes) -> bytes:
    return bytes(_create_wrapper(private_key).encrypt(msgspec.msgpack.encode(secrets)))


def _generate_secrets() -> ClusterSecrets:
    slot_secret, cookie_secret, stop_secret, learner_secret, metrics_secret = (
        os.urandom(KEY_SIZE) for _ in range(5)
    )
    return ClusterSecrets(((0, slot_secret),), cookie_secret, stop_secret, learner_secret, metrics_secret)


def open_secrets(state: State, private_key: bytes) -> ClusterSecrets:
    """A cluster from before release 0.8.0 derives all from `private_key` until its first replacement."""
    if state.keys is None or not state.keys.wrapped_secrets:
        return ClusterSecrets(((0, private_key),), private_key, private_key, private_key, private_key)
    try:
        data = _create_wrapper(private_key).decrypt(state.keys.wrapped_secrets)
    except CryptoError as error:
        generation = state.keys.current.generation
        raise InputError(f"the server key is not that of {generation=}") from error
    secrets = msgspec.msgpack.decode(data, type=ClusterSecrets)
    switch_index = state.key_window_index + _SLOT_SWITCH_WINDOW_COUNT
    slot_secrets = ((switch_index if i == _AFTER_REPLACEMENT else i, s) for i, s in secrets.slot_secrets)
    return replace(secrets, slot_secrets=tuple(slot_secrets))


def create_first_keys(
    private_key: bytes,
    root_public_key: bytes,
    generation: int = 0,
    earlier_private_keys: tuple[bytes, ...] = (),
) -> ServerKeys:
    """Return those of a new fleet."""
    wrapped_secrets = _wrap_secrets(
        replace(_generate_secrets(), earlier_private_keys=earlier_private_keys), private_key
    )
    current = describe_key(generation, private_key)
    return ServerKeys(current, generation, root_public_key, os.urandom(FLEET_ID_SIZE), wrapped_secrets)


def create_root_change(state: State, private_key: bytes, root_public_key: bytes) -> KeyChange:
    """The fleet keeps its ID, so that a return to an earlier root makes its devices follow again."""
    if (keys := state.keys) is None:
        keys = ServerKeys(describe_key(0, private_key), 0, root_public_key, os.urandom(FLEET_ID_SIZE))
    return KeyChange(
        KeyAction.ROOT, replace(keys, root_public_key=root_public_key, signature=b"", proposed=None)
    )


def allocate_generation(committed: CommittedState, keys: ServerKeys, unix_time: float) -> int:
    """Return a generation above all that devices can have, also from a cluster that a restore lost."""
    generation = keys.max_generation + 1
    for entry in committed.iterate_admin_entries(Restore, KeyChange):
        body = entry.body
        if isinstance(body, KeyChange) and body.action in (KeyAction.PROPOSAL, KeyAction.REPLACEMENT):
            break
        if isinstance(body, Restore) and body.kind is not RestoreKind.TEST:
            generation += _TAKEOVER_GENERATION_GAP
            if body.kind is RestoreKind.COPY:  # two forks of one backup share nothing but the time
                generation = max(generation, int(unix_time))
    return generation


def create_proposal(keys: ServerKeys, generation: int, private_key: bytes) -> KeyChange:
    proposed = describe_key(generation, private_key)
    return KeyChange(KeyAction.PROPOSAL, replace(keys, proposed=proposed, max_generation=generation))


def create_replacement(
    state: State, old_private_key: bytes, private_key: bytes, signature: bytes, sealed_private_key: bytes
) -> KeyChange:
    """Make the proposed `private_key` current. Every other secret is new too, since it may have leaked."""
    keys = state.keys
    assert keys is not None and keys.proposed is not None
    if (root := keys.root).verify_certificate(
        keys.proposed.create_certificate(signature).encode(), keys.current.generation
    ) is None:
        raise InputError(f"the signature is not that of root_public_key={root.public_key.hex()}")
    old_secrets, secrets = open_secrets(state, old_private_key), _generate_secrets()
    open_index = max(index for index, _ in old_secrets.slot_secrets if index <= state.windows[0].index)
    kept_secrets = [pair for pair in old_secrets.slot_secrets if pair[0] >= open_index]
    secrets = replace(
        secrets,
        slot_secrets=(*kept_secrets, (_AFTER_REPLACEMENT, secrets.slot_secrets[0][1])),
        earlier_private_keys=(*old_secrets.earlier_private_keys, old_private_key),
    )
    new_keys = replace(
        keys,
        current=keys.proposed,
        proposed=None,
        signature=signature,
        wrapped_secrets=_wrap_secrets(secrets, private_key),
        sealed_private_key=sealed_private_key,
    )
    return KeyChange(KeyAction.REPLACEMENT, new_keys)


def create_restored_keys(
    committed: CommittedState,
    keys: ServerKeys,
    private_key: bytes,
    unix_time: float,
    earlier_private_keys: tuple[bytes, ...] = (),
) -> KeyChange:
    """Record the new key of a restore. It has no signature, so no device follows until a replacement.

    `earlier_private_keys` open the repositories that may have the only copy of pruned rounds.
    """
    generation = allocate_generation(committed, keys, unix_time)
    new_keys = create_first_keys(private_key, keys.root_public_key, generation, earlier_private_keys)
    return KeyChange(KeyAction.REPLACEMENT, replace(new_keys, fleet_id=keys.fleet_id))


def create_token_change(state: State, private_key: bytes) -> KeyChange:
    assert state.keys is not None
    secrets = replace(open_secrets(state, private_key), metrics_secret=os.urandom(KEY_SIZE))
    keys = replace(state.keys, wrapped_secrets=_wrap_secrets(secrets, private_key))
    return KeyChange(KeyAction.METRICS_TOKEN, keys)


def answer_certificate_request(state: State, datagram: bytes) -> list[bytes]:
    """It needs no confirmed head: a device ignores a generation that is not newer than its own."""
    keys = state.keys
    certificate = keys.current.create_certificate(keys.signature) if keys and keys.signature else None
    reply = encode_certificate_reply(datagram, certificate)
    return [reply] if reply else []
