"""Giving a cluster its root key, and replacing its server key.

The root key only signs, in this process. Until the last entry nothing has changed for devices, so a command
that is interrupted at any point can be repeated.
"""

import contextlib
import logging
import time
from pathlib import Path

from fleetgrad.config.replica import ClusterLayout
from fleetgrad.coordinator.entries import KeyChange
from fleetgrad.deployment.root_key import ensure_root_key, write_endpoint_keys
from fleetgrad.errors import InputError
from fleetgrad.protocol.certificates import derive_root_public_key, sign_server_key
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.barriers import Subject
from fleetgrad.server.admin.documents import KeyReach, KeyStatus
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.client import KeyReadiness
from fleetgrad.server.files import lock_directory

_POLL_SECONDS = 0.2
_COPY_TIMEOUT_SECONDS = 20.0
"""A proposal is repeated after this time without a majority, since its only copy may have been lost."""
_MAX_PROPOSAL_COUNT = 3
_NOTICE_SECONDS = 10.0

logger = logging.getLogger(__name__)


def get_layout(client: AdminClient) -> ClusterLayout:
    return ClusterLayout(client.credentials_path.parent.parent)


def _update_endpoints(client: AdminClient) -> KeyStatus:
    """An operator's own directory has no `endpoints.json`. A stale one still lets devices follow."""
    layout, status = get_layout(client), client.get_key_status()
    if layout.endpoints_path.exists() and status.root:
        with contextlib.suppress(OSError, InputError), lock_directory(layout.directory):
            public_key = bytes.fromhex(status.server_public_key)
            write_endpoint_keys(layout, public_key, status.key_generation, status.root)
    return status


def set_root_key(client: AdminClient, path: Path, replaces_root: bool = False) -> KeyStatus:
    """Make the key at `path`, which is created if absent, the cluster's root."""
    read_index = client.get_head_index()
    if (root := client.get_key_status().root) and not (replaces_root or path.exists()):
        raise InputError(
            f"the cluster already has root_public_key={root.public_key.hex()}; if that key is lost or has "
            "leaked, pass --replace-root, and give every device the new one"
        )
    client.change_keys(api.SetRootKey, public_key := ensure_root_key(path), replaces_root)
    if root and root.public_key == public_key:
        client.commit_barrier(Subject.ROOT_KEY, read_index)
    return _update_endpoints(client)


def check_root_key(status: KeyStatus, root_key: bytes) -> None:
    if status.root is None:
        raise InputError("the cluster has no root key; run `fleetgrad keys init`, and update the devices")
    if (public_key := derive_root_public_key(root_key)) != status.root.public_key:
        raise InputError(
            f"the root key has the public key {public_key.hex()}, expected {status.root_public_key}"
        )


def check_key_reach(reach: KeyReach) -> None:
    if reach.stranded_count or reach.unknown_count:
        raise InputError(
            f"stranded_count={reach.stranded_count} devices lack the root key or firmware of release 0.8.0, "
            f"and unknown_count={reach.unknown_count} have not fetched from this cluster. Without both, a "
            "device loses contact. `fleetgrad keys stranded` lists them; update or revoke them, or pass "
            "--strand-devices. After a restore with --replace-server-key no device can fetch, so pass it"
        )


def _wait_for_replicas(client: AdminClient, generation: int, waits_for_preparation: bool) -> bool:
    """Return False if no majority gets the key. A replica that is down copies it when it returns."""
    start_time = majority_time = time.monotonic()
    has_notice = False
    while (status := client.get_key_status()).proposed_generation == generation:
        values, now = list(map(KeyReadiness, status.replicas.values())), time.monotonic()
        if 2 * sum(value.has_key for value in values) > len(values):
            is_copying = KeyReadiness.MISSING in values and now < start_time + _NOTICE_SECONDS
            if not (waits_for_preparation and (is_copying or KeyReadiness.PREPARING in values)):
                return True
            if now > start_time + _NOTICE_SECONDS and not has_notice:
                logger.warning("the replicas derive each device's keys in advance; --now would skip this")
                has_notice = True
            majority_time = now
        elif now > majority_time + _COPY_TIMEOUT_SECONDS:
            return False
        time.sleep(_POLL_SECONDS)
    return True  # the replacement's request reports the concurrent command


def replace_server_key(
    client: AdminClient, root_key: bytes, waits_for_preparation: bool = True, min_generation: int = 0
) -> KeyStatus:
    """Return once the cluster serves only a new key. The caller confirms the log."""
    check_root_key(client.get_key_status(), root_key)
    for _ in range(_MAX_PROPOSAL_COUNT):
        result = client.change_keys(api.ProposeServerKey, min_generation)
        body = client.read_entry(result.head_index).body
        assert isinstance(body, KeyChange) and body.keys.proposed
        key = body.keys.proposed
        if _wait_for_replicas(client, key.generation, waits_for_preparation):
            signature = sign_server_key(
                root_key, body.keys.fleet_id, key.generation, key.public_key
            ).signature
            client.change_keys(api.ReplaceServerKey, key.generation, signature)
            return _update_endpoints(client)
    raise api.UnavailableError(
        f"no majority has saved a new server key: replicas={client.get_key_status().replicas}; "
        "the current key stays in use"
    )
