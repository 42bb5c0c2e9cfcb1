"""Getting the server's public key for a file that outlives the command."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from fleetgrad.config.replica import AdministratorConfig, ReplicaEndpoints
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.transport import AdminTransport
from fleetgrad.server.admin.documents import ServerKey
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.tls import SERVER_KEY_FILE


def confirm_server_key(client: AdminClient) -> ServerKey:
    """Return the key of all replicas that answer. A cluster from before release 0.7.0 has no digest of it."""
    config = AdministratorConfig(tuple(client.replicas), str(client.credentials_path))
    if (server_key := client.get_server_key()).root:  # each replica has compared its key with the log
        return server_key

    def fetch_public_key(replica: ReplicaEndpoints) -> bytes | None:
        with contextlib.suppress(api.UnavailableError):
            return (
                AdminTransport(config, [replica], 0)
                .send_request(api.GetServerKey(False), ServerKey)
                .public_key
            )
        return None

    with ThreadPoolExecutor() as executor:
        results = zip(client.replicas, executor.map(fetch_public_key, client.replicas), strict=True)
        keys = {replica.name: key.hex() for replica, key in results if key}
    if set(keys.values()) - {server_key.public_key.hex()}:
        raise FleetgradError(
            f"a replica's server key is damaged: public_keys={keys}; replace {SERVER_KEY_FILE} where the key "
            "differs from that in endpoints.json, and restart that replica"
        )
    return server_key
