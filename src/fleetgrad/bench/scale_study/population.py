"""The names, labels and keys of the generated devices, and their enrolment."""

import hashlib
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from fleetgrad.coordinator.entries import Device
from fleetgrad.protocol.envelope import KEY_SIZE, SessionKeys, derive_public_key
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.tls import PRIVATE_KEY_FILE
from fleetgrad.simulation.shard import format_member_name
from fleetgrad.simulation.workers import WorkerPool

_FIRST_MEMBER_INDEX = 100_000_000
"""Above those of the real agents that run beside the generated devices."""
_UTILITY_COUNT = 199
_SAMPLE_PERIOD = 500
_MIN_KEYS_PER_PROCESS = 50_000


def format_device_name(device_index: int) -> str:
    return format_member_name(_FIRST_MEMBER_INDEX + device_index)


def create_labels(device_index: int) -> dict[str, str]:
    """Region `r1` has half of the devices, `r2` a quarter, and the last region has one device."""
    number = device_index + 1
    return {"region": f"r{(number & -number).bit_length()}", "utility": f"u{number % _UTILITY_COUNT}"}


@dataclass(frozen=True)
class DeviceKeys:
    secret: bytes = field(repr=False)
    server_public_key: bytes

    @classmethod
    def derive_for_cluster(cls, client: AdminClient) -> "DeviceKeys":
        """Every run and machine with the same administrator credentials gets the same keys."""
        private_key = (client.credentials_path / PRIVATE_KEY_FILE).read_bytes()
        secret = hashlib.blake2b(private_key, person=b"fleetgrad-scale")
        return cls(secret.digest(), client.get_server_key().public_key)

    def _derive_private_key(self, device_index: int) -> bytes:
        return hashlib.blake2b(str(device_index).encode(), key=self.secret, digest_size=KEY_SIZE).digest()

    def derive_public_keys(self, device_indexes: Sequence[int]) -> bytes:
        return b"".join(derive_public_key(self._derive_private_key(index)) for index in device_indexes)

    def derive_session_keys(self, device_index: int) -> SessionKeys:
        return SessionKeys.derive_for_agent(self._derive_private_key(device_index), self.server_public_key)


def _is_enrolled(client: AdminClient, keys: DeviceKeys, enrolled_count: int) -> bool:
    """Compare a sample that has several devices of each entry, since an enrolment can be interrupted."""
    indexes = range(enrolled_count - 1, -1, -_SAMPLE_PERIOD)
    records = client.find_devices(map(format_device_name, indexes))
    public_keys = {record.public_key for record in records.values()}
    return public_keys == {keys.derive_public_keys([index]).hex() for index in indexes}


def enrol_population(
    client: AdminClient, keys: DeviceKeys, enrolled_count: int, core_count: int
) -> float | None:
    """Return the enrolments per second without the derivation of keys, or None if all were enrolled."""
    if _is_enrolled(client, keys, enrolled_count):
        return None
    size = max(math.ceil(enrolled_count / core_count), _MIN_KEYS_PER_PROCESS)
    parts = [range(enrolled_count)[start : start + size] for start in range(0, enrolled_count, size)]
    with WorkerPool(DeviceKeys, [(keys.secret, keys.server_public_key)] * len(parts)) as pool:
        pool.start_calls("derive_public_keys", [(part,) for part in parts])
        data = b"".join(pool.wait_for_results())
    start_time = time.monotonic()
    client.enrol_devices(
        Device(format_device_name(index), data[offset : offset + KEY_SIZE], create_labels(index))
        for index, offset in enumerate(range(0, len(data), KEY_SIZE))
    )
    return enrolled_count / (time.monotonic() - start_time)
