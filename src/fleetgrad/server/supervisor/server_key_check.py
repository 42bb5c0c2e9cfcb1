"""Verifying a replica's copy of the server key before its etcd member starts, and so before it serves."""

import os
from collections.abc import Sequence

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.supervisor.reports import ReplicaReport


class ServerKeyCheck:
    """Create it before any child process starts: it limits them to the key that it verifies."""

    def __init__(self, config: ReplicaConfig, storage_only: bool) -> None:
        self._config, self._storage_only = config, storage_only
        self._error = self.digest = ""
        try:
            private_key = tls.load_server_private_key(config)
        except InputError as error:
            self._error = str(error)
        else:
            self.digest = os.environ[tls.SERVER_KEY_DIGEST_VARIABLE] = tls.hash_server_key(private_key)

    def find_fault(self, peers: Sequence[ReplicaReport]) -> str:
        """Return why the replica must not serve with its key, or an empty string.

        Without `config.server_key_digest`, more replicas must have this key than have another.
        """
        fault = self._error
        if not (fault or self._config.server_key_digest):
            names = [peer.name for peer in peers if peer.server_key_digest not in ("", self.digest)]
            if len(names) > sum(peer.server_key_digest == self.digest for peer in peers):
                path = self._config.credentials_path / tls.SERVER_KEY_FILE
                fault = f"the server key in {path} differs from that of replicas={names}"
        if self._storage_only or not fault:
            return ""
        return f"{fault}; replace the damaged file with an intact replica's or a backup's, and restart"
