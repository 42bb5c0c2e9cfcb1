"""The administrator's synchronous client. It fails over between replicas."""

import contextlib
import http.client
import os
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from fleetgrad.config.replica import ReplicaAddress, load_administrator_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import COMMIT_ID_SIZE, Device
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.server.admin import api
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.devices import index_devices
from fleetgrad.server.cluster.tls import create_client_context

__all__ = ["AdminClient", "Job", "Policy", "UnavailableError"]

Document = TypeVar("Document")
Item = TypeVar("Item")

_CONNECT_TIMEOUT_SECONDS = 1.0
_RESPONSE_TIMEOUT_SECONDS = 15.0
_RETRY_INTERVAL_SECONDS = 0.1


class Job(NamedTuple):
    config: JobConfig
    spec: PolicySpec


class Policy(NamedTuple):
    version: int
    coefficients: Coefficients


def _split_into_writes(items: Iterable[Item]) -> Iterator[list[Item]]:
    batch: list[Item] = []
    byte_count = 0
    for item in items:
        item_bytes = len(msgspec.msgpack.encode(item))
        if byte_count + item_bytes > api.MAX_WRITE_BYTES:
            yield batch
            batch, byte_count = [], 0
        batch.append(item)
        byte_count += item_bytes
    if batch:
        yield batch


class AdminClient:
    """Every read reflects all earlier commits, and every write takes effect at most once.

    Methods raise `InputError` for an invalid request, and `UnavailableError` if no replica serves it within
    `timeout_seconds`. An instance holds no connection, and may be shared between threads.
    """

    def __init__(self, directory: Path | str, timeout_seconds: float = 30.0) -> None:
        """`directory` is the cluster directory, its `administrator` directory, or `administrator.toml`."""
        self._config = load_administrator_config(Path(directory))
        self._ssl_context = create_client_context(self._config)
        self._timeout_seconds = timeout_seconds
        self._replica_index = 0

    def _post_request(self, replica: ReplicaAddress, body: bytes) -> bytes:
        connection = http.client.HTTPSConnection(
            replica.host, replica.admin_port, timeout=_CONNECT_TIMEOUT_SECONDS, context=self._ssl_context
        )
        try:
            with contextlib.closing(connection):
                connection.connect()
                connection.sock.settimeout(_RESPONSE_TIMEOUT_SECONDS)
                connection.request("POST", api.ADMIN_PATH, body)
                response = connection.getresponse()
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{type(error).__name__}: {error}") from error
        if response.status != 200:
            error_type = InputError if response.status < 500 else UnavailableError
            raise error_type(content.decode(errors="replace"))
        return content

    def send_request(
        self, request: api.Request, schema: type[Document], timeout_seconds: float | None = None
    ) -> Document:
        """Try every replica at least once, starting with the one that answered last."""
        body = msgspec.msgpack.encode(request)
        replicas = self._config.replicas
        deadline = time.monotonic() + (self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        failures: dict[str, str] = {}
        while not failures or time.monotonic() < deadline:
            time.sleep(_RETRY_INTERVAL_SECONDS if failures else 0)
            first_index = self._replica_index
            for index in [*range(first_index, len(replicas)), *range(first_index)]:
                try:
                    content = self._post_request(replicas[index], body)
                except UnavailableError as error:
                    failures[replicas[index].name] = str(error)
                else:
                    self._replica_index = index
                    return msgspec.msgpack.decode(content, type=schema)
        causes = "; ".join(f"{name}: {cause}" for name, cause in failures.items())
        raise UnavailableError(f"no replica served {type(request).__name__} ({causes})")

    def _create_write_id(self, after_index: int | None = None) -> api.WriteId:
        return api.WriteId(os.urandom(COMMIT_ID_SIZE), after_index or self.get_head_index())

    def get_status(self, requires_quorum: bool = True) -> api.ClusterStatus:
        """Unless `requires_quorum`, try each replica once, and then accept a status without a quorum."""
        if requires_quorum:
            return self.send_request(api.GetStatus(), api.ClusterStatus)
        with contextlib.suppress(UnavailableError):
            return self.send_request(api.GetStatus(), api.ClusterStatus, timeout_seconds=0)
        return self.send_request(api.GetStatus(requires_quorum=False), api.ClusterStatus, timeout_seconds=0)

    def get_head_index(self) -> int:
        return self.send_request(api.GetHeadIndex(), int)

    def get_job(self) -> Job:
        """Return the job, with its current coordinator settings, and its policy specification."""
        return self.send_request(api.GetJob(), Job)

    def get_coefficients(self, version: int | None = None) -> Policy:
        """Return `version`, or the latest version."""
        policy = self.send_request(api.GetPolicy(version), api.PolicyDocument)
        blocks = decode_update(policy.update, policy.block_size, policy.block_count)
        return Policy(policy.version, Coefficients(policy.block_size).add_deltas(blocks))

    def iterate_entry_pages(self, first_index: int = 1) -> Iterator[list[bytes]]:
        """Yield the encoded entries from `first_index` to the head at the time of the call."""
        head_index = self.get_head_index()
        while first_index <= head_index:
            request = api.ReadEntries(first_index, min(head_index - first_index + 1, api.MAX_PAGE_SIZE))
            page = self.send_request(request, list[bytes])
            first_index += len(page)
            yield page

    def read_entries(self, first_index: int = 1) -> list[bytes]:
        """Return the encoded entries from `first_index` to the head. See `entries.decode_entry`."""
        return [entry for page in self.iterate_entry_pages(first_index) for entry in page]

    def enrol_devices(self, devices: Iterable[Device]) -> int:
        """Add devices or replace their keys and labels. Return how many were new or different.

        All of `devices` are validated before the first write. After an interruption, repeat the call.
        """
        changed_count, head_index = 0, None
        for batch in _split_into_writes(index_devices(devices).values()):
            request = api.EnrolDevices(self._create_write_id(head_index), batch)
            result = self.send_request(request, api.WriteResult)
            changed_count, head_index = changed_count + result.device_count, result.head_index
        return changed_count
