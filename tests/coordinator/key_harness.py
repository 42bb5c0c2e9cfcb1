"""A root key, and replacements of the server key on a coordinator that is one archive."""

import os
import random
from unittest import mock

from fleetgrad.coordinator import keys
from fleetgrad.protocol.certificates import derive_root_public_key, sign_server_key

ROOT_KEY = bytes(range(100, 132))
ROOT_PUBLIC_KEY = derive_root_public_key(ROOT_KEY)


def add_root(archive, commit, private_key):
    commit(keys.create_root_change(archive.state, private_key, ROOT_PUBLIC_KEY))
    return archive.state.keys.root


def sign_proposal(state, root_key=ROOT_KEY):
    key = state.keys.proposed
    return sign_server_key(root_key, state.keys.fleet_id, key.generation, key.public_key).signature


def propose_key(archive, commit):
    """Return the new private key."""
    private_key, state = os.urandom(32), archive.state
    commit(keys.create_proposal(state.keys, keys.allocate_generation(archive, state.keys, 0.0), private_key))
    return private_key


def replace_key(archive, commit, old_private_key, root_key=ROOT_KEY):
    """Return the new private key."""
    private_key = propose_key(archive, commit)
    signature = sign_proposal(archive.state, root_key)
    with mock.patch("os.urandom", random.Random(archive.head_index).randbytes):  # the slots are reproducible
        change = keys.create_replacement(archive.state, old_private_key, private_key, signature, b"")
    commit(change)
    return private_key
