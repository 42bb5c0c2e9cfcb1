"""The reads of a cluster in service: scrapes, the dashboard, old versions and devices' fetches."""

import contextlib
import http.client
import itertools
import random
import select
import socket
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from fleetgrad.agent.identity import Identity
from fleetgrad.config.replica import ReplicaConfig, ReplicaEndpoints
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import (
    NONCE_SIZE,
    REQUEST_OVERHEAD,
    SessionKeys,
    compute_agent_id,
    read_request_nonce,
)
from fleetgrad.protocol.messages import LATEST_VERSION, MAX_DATAGRAM_SIZE, Fetch, Reply, Request
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.archive import Archive

READER_COUNT = 4096
"""The soak's round lasts a day, so rate limits hardly refill, and each device can send about 64 requests."""

_INTERVAL_SECONDS = 1.0
_TIMEOUT_SECONDS = 60.0
_REPLY_TIMEOUT_SECONDS = 1.0
_ONLINE_FETCH_COUNT = 10
_MAX_ONLINE_LAG = 60
_OLD_FETCH_COUNT = 80


def _read_admin_process(cluster: LocalCluster, name: str, rng: random.Random) -> None:
    address = cluster.configs[name].address
    connection = http.client.HTTPConnection(address.host, address.metrics_port, _TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("GET", "/metrics")
        connection.getresponse().read()
    admin = AdminClient(cluster.layout.directory, _TIMEOUT_SECONDS, name)
    admin.get_coefficients(rng.randint(0, admin.get_dashboard().status.version))


def _draw_fetches(head_version: int, rng: random.Random) -> list[Fetch]:
    """Return the fetches of a new device, of online ones, and between any two versions, which miss caches."""
    lags = (rng.randint(0, _MAX_ONLINE_LAG) for _ in range(_ONLINE_FETCH_COUNT))
    pairs = (sorted(rng.randint(0, head_version) for _ in range(2)) for _ in range(_OLD_FETCH_COUNT))
    return [Fetch(0), *(Fetch(max(head_version - lag, 0)) for lag in lags), *itertools.starmap(Fetch, pairs)]


class _Devices:
    """Sends each fetch from the next device, in a padded request, which needs no address cookie."""

    def __init__(self, identities: list[Identity], rng: random.Random) -> None:
        self._devices = itertools.cycle(
            (i, SessionKeys.derive_for_agent(i.private_key, i.server_public_key)) for i in identities
        )
        self._counters = itertools.count(1)
        self._rng = rng

    def send_fetches(self, address: ReplicaEndpoints, archive: Archive, fetches: list[Fetch]) -> int:
        """Return the number of fetches that were served."""
        pending: dict[bytes, tuple[Fetch, SessionKeys]] = {}
        served_count = 0
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.connect((address.host, address.agent_udp_port))
            for fetch, (identity, keys) in zip(fetches, self._devices, strict=False):
                nonce = self._rng.randbytes(NONCE_SIZE)
                # Replicas would record a fetch without sections, as old firmware, in an entry of their own.
                request = Request(
                    identity.spec.fingerprint, next(self._counters), fetch=fetch, has_sections=True
                )
                plaintext = encode_request(request).ljust(MAX_DATAGRAM_SIZE - REQUEST_OVERHEAD, b"\0")
                udp_socket.send(keys.seal_request(compute_agent_id(identity.name), nonce, plaintext))
                pending[nonce] = fetch, keys
            while pending and select.select([udp_socket], [], [], _REPLY_TIMEOUT_SECONDS)[0]:
                datagram = udp_socket.recv(MAX_DATAGRAM_SIZE)
                if (nonce := read_request_nonce(datagram)) not in pending:
                    continue  # a late reply to an earlier socket with the same port
                fetch, keys = pending.pop(nonce)
                if isinstance(reply := decode_reply(keys.open_reply(datagram)), Reply):
                    _check_reply(fetch, reply, archive.entries.read_pruned_end().version)
                    served_count += 1
        return served_count


def _check_reply(fetch: Fetch, reply: Reply, pruned_version: int) -> None:
    """A replica replaces a pruned base with version 0, and a pruned target with a later version."""
    versions = reply.part and (reply.part.base_version, reply.part.target_version)
    is_base_right = versions and (
        versions[0] == fetch.base_version or (versions[0] == 0 and fetch.base_version <= pruned_version)
    )
    is_target_right = versions and (
        fetch.target_version in (LATEST_VERSION, versions[1])
        or fetch.target_version <= min(pruned_version, versions[1])
    )
    if not (is_base_right and is_target_right):
        raise FleetgradError(f"{fetch} was answered with the update between versions={versions}")


@contextlib.contextmanager
def run_readers(
    cluster: LocalCluster, identities: list[Identity], get_version: Callable[[], int], seed: int
) -> Iterator[Counter[str]]:
    """Read from the replicas during the context. After it, the counter holds the `sent` and `served` fetches.

    Args:
        get_version: Returns a recent version that every replica has.
    """
    stop_requested, fetch_counts = threading.Event(), Counter[str]()

    def read_until_stopped() -> None:
        rng = random.Random(seed)
        while not stop_requested.wait(_INTERVAL_SECONDS):
            _read_admin_process(cluster, rng.choice(cluster.names), rng)

    def fetch_until_stopped(config: ReplicaConfig) -> Counter[str]:
        rng, counts = random.Random(f"{seed} {config.name}"), Counter[str]()
        devices = _Devices(identities, rng)
        with contextlib.closing(Archive(config.archive_path, read_only=True)) as archive:
            while not stop_requested.wait(_INTERVAL_SECONDS):
                fetches = _draw_fetches(get_version(), rng)
                counts.update(
                    sent=len(fetches), served=devices.send_fetches(config.address, archive, fetches)
                )
        return counts

    with ThreadPoolExecutor(1 + len(cluster.names)) as executor:
        reader = executor.submit(read_until_stopped)
        fetchers = [executor.submit(fetch_until_stopped, c) for c in cluster.configs.values()]
        try:
            yield fetch_counts
        finally:
            stop_requested.set()
        reader.result()
        for fetcher in fetchers:
            fetch_counts += fetcher.result()
