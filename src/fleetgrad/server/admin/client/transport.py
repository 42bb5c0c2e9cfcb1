"""Sending admin requests over mutual TLS, with failover between replicas."""

import contextlib
import http.client
import ssl
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from fleetgrad.config.replica import AdministratorConfig, ClusterLayout, ReplicaEndpoints, load_replica_config
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.files import is_directory_locked
from fleetgrad.server.tls import create_client_context

Document = TypeVar("Document")

_CONNECT_TIMEOUT_SECONDS = 1.0
_RESPONSE_TIMEOUT_SECONDS = 15.0
_RETRY_INTERVAL_SECONDS = 0.1
_CHUNK_BYTES = 4 << 20
_UNKNOWN_REQUEST = "its release does not know this request; upgrade every replica"
_UNTRUSTED_REPLICA = (
    "its certificate is not this directory's cluster's; after a restore or a certificate rotation, every "
    "operator needs a new directory"
)


class UnknownRequestError(UnavailableError):
    """No replica served the request, and at least one has a release without it."""


class UntrustedClusterError(UnavailableError):
    """No replica served the request, and at least one has a certificate of another authority."""


def _list_local_data_paths(config: AdministratorConfig) -> list[Path]:
    """Return the replicas' data directories if all have run from the cluster directory around `config`."""
    layout = ClusterLayout(config.credentials_path.parent.parent)
    with contextlib.suppress(InputError, OSError):
        configs = [load_replica_config(layout.get_replica_config_path(r.name)) for r in config.replicas]
        if all(replica.etcd_path.exists() for replica in configs):
            return [replica.data_path for replica in configs]
    return []


class AdminTransport:
    """Opens a connection per request: a frozen replica then fails the handshake, whose timeout is short."""

    def __init__(
        self, config: AdministratorConfig, replicas: Sequence[ReplicaEndpoints], timeout_seconds: float
    ) -> None:
        self._ssl_context = create_client_context(config)
        self._replicas = replicas
        self._timeout_seconds = timeout_seconds
        self._replica_index = 0
        self._local_data_paths = _list_local_data_paths(config)

    def _is_cluster_stopped(self) -> bool:
        """If so, a replica that answers belongs to a copy, which has the same ports and certificates."""
        paths = self._local_data_paths
        return bool(paths) and not any(path.is_dir() and is_directory_locked(path) for path in paths)

    def _iterate_response(self, replica: ReplicaEndpoints, path: str, body: bytes | None) -> Iterator[bytes]:
        connection = http.client.HTTPSConnection(
            replica.host, replica.admin_port, timeout=_CONNECT_TIMEOUT_SECONDS, context=self._ssl_context
        )
        try:
            with contextlib.closing(connection):
                was_stopped = self._is_cluster_stopped()
                connection.connect()
                if was_stopped and self._is_cluster_stopped():
                    raise InputError(
                        f"the cluster with data_directory={self._local_data_paths[0]} is stopped, and "
                        f"admin_port={replica.admin_port} belongs to a copy of it or to its original; "
                        "pass that cluster's --directory"
                    )
                connection.sock.settimeout(_RESPONSE_TIMEOUT_SECONDS)
                connection.request("GET" if body is None else "POST", path, body)
                response = connection.getresponse()
                if response.status != 200:
                    message = response.read().decode(errors="replace")
                    if message.endswith("at `$.type`"):  # during a rolling upgrade, another replica knows it
                        raise UnavailableError(_UNKNOWN_REQUEST)
                    if response.status == 403:
                        raise api.AccessDeniedError(message)
                    raise (InputError if response.status < 500 else UnavailableError)(message)
                while chunk := response.read(_CHUNK_BYTES):
                    yield chunk
                if response.length:
                    raise UnavailableError(f"the response ended with missing_bytes={response.length}")
        except ssl.SSLCertVerificationError as error:
            raise UnavailableError(_UNTRUSTED_REPLICA) from error
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{type(error).__name__}: {error}") from error

    def iterate_archive_file(self, replica: ReplicaEndpoints) -> Iterator[bytes]:
        """Yield the content of the replica's database file. The caller verifies it."""
        return self._iterate_response(replica, api.ARCHIVE_FILE_PATH, None)

    def send_request(
        self, request: api.Request, schema: type[Document], timeout_seconds: float | None = None
    ) -> Document:
        """Try every replica at least once, starting with the one that answered last."""
        body = msgspec.msgpack.encode(request)
        replicas = self._replicas
        deadline = time.monotonic() + (self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        failures: dict[str, str] = {}
        while not failures or time.monotonic() < deadline:
            time.sleep(_RETRY_INTERVAL_SECONDS if failures else 0)
            first_index = self._replica_index
            for index in [*range(first_index, len(replicas)), *range(first_index)]:
                try:
                    content = b"".join(self._iterate_response(replicas[index], api.ADMIN_PATH, body))
                except UnavailableError as error:
                    failures[replicas[index].name] = str(error)
                else:
                    self._replica_index = index
                    return msgspec.msgpack.decode(content, type=schema)
            if set(failures.values()) in ({_UNKNOWN_REQUEST}, {_UNTRUSTED_REPLICA}):
                break
        causes = "; ".join(f"{name}: {cause}" for name, cause in failures.items())
        error_types = {_UNKNOWN_REQUEST: UnknownRequestError, _UNTRUSTED_REPLICA: UntrustedClusterError}
        error_type = next(
            (t for cause, t in error_types.items() if cause in failures.values()), UnavailableError
        )
        raise error_type(f"no replica served {type(request).__name__} ({causes})")
