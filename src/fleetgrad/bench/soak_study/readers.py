"""The reads of a cluster in service: scrapes, the dashboard, old versions and devices' requests."""

import contextlib
import http.client
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from fleetgrad.agent.identity import Identity
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.cluster.local import LocalCluster
from fleetgrad.simulation.faults.live.clients import ClientGroup

_INTERVAL_SECONDS = 1.0
_TIMEOUT_SECONDS = 60.0


def _read_replica(cluster: LocalCluster, name: str, devices: ClientGroup, rng: random.Random) -> None:
    address = cluster.configs[name].address
    connection = http.client.HTTPConnection(address.host, address.metrics_port, _TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("GET", "/metrics")
        connection.getresponse().read()
    admin = AdminClient(cluster.layout.directory, _TIMEOUT_SECONDS, name)
    admin.get_coefficients(rng.randint(0, admin.get_dashboard().status.version))
    devices.request_head(cluster.names.index(name), _INTERVAL_SECONDS)


@contextlib.contextmanager
def run_readers(cluster: LocalCluster, identities: list[Identity], seed: int) -> Iterator[None]:
    """Read from one replica after another for the duration of the context."""
    stop_requested, rng = threading.Event(), random.Random(seed)

    def read_until_stopped() -> None:
        with ClientGroup(identities, cluster.layout.directory.with_name("history.jsonl")) as devices:
            while not stop_requested.wait(_INTERVAL_SECONDS):
                _read_replica(cluster, rng.choice(cluster.names), devices, rng)

    with ThreadPoolExecutor(1) as executor:
        reads = executor.submit(read_until_stopped)
        try:
            yield
        finally:
            stop_requested.set()
        reads.result()
