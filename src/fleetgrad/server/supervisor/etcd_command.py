"""The command line of a replica's etcd member."""

import math
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

from fleetgrad.config.replica import ReplicaConfig, format_url
from fleetgrad.server.supervisor.reconciler import format_peer_url
from fleetgrad.server.tls import CERTIFICATE_FILE, PRIVATE_KEY_FILE, REPLICA_AUTHORITY_FILE

_MIN_ELECTION_TICKS = 5
"""etcd's lower limit, in heartbeat intervals."""
_MAX_ELECTION_TICKS = 10


def _choose_election_ticks(config: ReplicaConfig) -> int:
    """Give each member another timeout, so that split votes rarely repeat.

    See journal/decisions/election-timeouts.md.
    """
    exponent = config.replicas.index(config.address) / (len(config.replicas) - 1)
    return round(_MIN_ELECTION_TICKS * math.pow(_MAX_ELECTION_TICKS / _MIN_ELECTION_TICKS, exponent))


def build_etcd_command(
    binary: Path,
    config: ReplicaConfig,
    cluster_state: Literal["new", "existing"],
    peer_urls: Mapping[str, str],
) -> list[str]:
    """etcd ignores `cluster_state` and `peer_urls` if its directory has a write-ahead log."""
    address, credentials = config.address, config.credentials_path
    heartbeat_ms = config.election_timeout_ms // _MAX_ELECTION_TICKS
    options: dict[str, object] = {
        "name": config.name,
        "data-dir": config.etcd_path,
        "listen-client-urls": format_url(config.listen_host, address.etcd_client_port),
        "advertise-client-urls": address.format_url(address.etcd_client_port),
        "listen-peer-urls": format_url(config.listen_host, address.etcd_peer_port),
        "initial-advertise-peer-urls": format_peer_url(address),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": cluster_state,
        "election-timeout": _choose_election_ticks(config) * heartbeat_ms,
        "heartbeat-interval": heartbeat_ms,
        "pre-vote": "true",
        # The strict check refuses to add even a non-voter while any member is down, such as the replaced one.
        "strict-reconfig-check": "false",
        # These bound the Raft log in memory and on disk.
        "snapshot-count": 2000,
        "max-snapshots": 2,
        "max-wals": 2,
        # The private authority identifies a peer. Its source address may be translated.
        "experimental-peer-skip-client-san-verification": "true",
        "logger": "zap",
        "log-level": "error",  # At "warn", etcd logs a line for every request to its JSON gateway.
    }
    if config.cluster_id:
        options["initial-cluster-token"] = config.cluster_id
    for prefix in ("", "peer-"):
        options[f"{prefix}client-cert-auth"] = "true"
        options[f"{prefix}cert-file"] = credentials / CERTIFICATE_FILE
        options[f"{prefix}key-file"] = credentials / PRIVATE_KEY_FILE
        options[f"{prefix}trusted-ca-file"] = credentials / REPLICA_AUTHORITY_FILE
    return [str(binary), *(f"--{name}={value}" for name, value in options.items())]


def build_etcd_environment() -> dict[str, str]:
    """Return the environment without the variables that would reconfigure etcd or proxy its peer traffic."""
    return {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
