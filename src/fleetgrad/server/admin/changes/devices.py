"""The rules that enrolled devices must satisfy."""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Device, Enrolment, Entry
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, compute_agent_id, hash_device_names
from fleetgrad.server.admin.api import MAX_LABEL_COUNT
from fleetgrad.server.admin.documents import DeviceRecord

SIMULATED_NAME_PREFIX = "simulated-"
_SIMULATED_NAME_PATTERN = re.compile(f"{SIMULATED_NAME_PREFIX}(?:0|[1-9][0-9]*)")
_SIMULATED_LINES_PATTERN = re.compile(f"(?:{_SIMULATED_NAME_PATTERN.pattern}\n)++")
MAX_TEXT_LENGTH = 128
_TEXT_RULE = f"must have 1 to {MAX_TEXT_LENGTH} printable characters, with no space at either end"

_CACHED_NAME_COUNTS = range(1000, 20_000)
_COORDINATE_MASK = 2**255 - 1
_FIELD_PRIME = 2**255 - 19
_SMALL_ORDER_COORDINATES = frozenset(
    {
        0,
        1,
        _FIELD_PRIME - 1,
        0x00B8495F16056286FDB1329CEB8D09DA6AC49FF1FAE35616AEB8413B7C7AEBE0,
        0x57119FD0DD4E22D8868E1C58C45C44045BEF839C55B1D0B1248C50A3BC959C5F,
    }
)
"""The Curve25519 points whose shared secret is zero. Listing them avoids a scalar multiplication per key."""


def _hash_names(names: Sequence[str]) -> IntArray:
    agent_ids = hash_device_names(names)
    agent_ids.flags.writeable = False
    return agent_ids


_hash_recent_names = lru_cache(4)(_hash_names)


def compute_agent_ids(names: Sequence[str]) -> IntArray:
    """The steps of a large entry's plan share one result."""
    return _hash_recent_names(tuple(names)) if len(names) in _CACHED_NAME_COUNTS else _hash_names(names)


def decode_coordinate(public_key: bytes) -> int:
    """Return the number that identifies an X25519 key. Several encodings give the same one (RFC 7748)."""
    return (int.from_bytes(public_key, "little") & _COORDINATE_MASK) % _FIELD_PRIME


def hash_public_keys(public_keys: Sequence[bytes]) -> IntArray:
    """Return a uniform 63-bit hash of each key's coordinate, with the mixing function of SplitMix64."""
    if set(map(len, public_keys)) - {KEY_SIZE}:
        public_keys = [decode_coordinate(key).to_bytes(KEY_SIZE, "little") for key in public_keys]
    words = np.frombuffer(b"".join(public_keys), "<u8").reshape(-1, 4).copy()
    words[:, 3] &= np.uint64(2**63 - 1)
    for index in np.flatnonzero(words[:, 3] == 2**63 - 1).tolist():  # these may exceed the prime
        words[index] = np.frombuffer(
            decode_coordinate(public_keys[index]).to_bytes(KEY_SIZE, "little"), "<u8"
        )
    hashes = np.zeros(len(words), np.uint64)
    for column in words.T:
        hashes += column + np.uint64(0x9E3779B97F4A7C15)
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
            hashes = (hashes ^ hashes >> np.uint64(shift)) * np.uint64(factor)
    return (hashes >> np.uint64(1)).view(np.int64)


_SMALL_ORDER_HASHES = hash_public_keys([c.to_bytes(KEY_SIZE, "little") for c in _SMALL_ORDER_COORDINATES])


def is_usable_public_key(public_key: bytes) -> bool:
    return len(public_key) == KEY_SIZE and decode_coordinate(public_key) not in _SMALL_ORDER_COORDINATES


def convert_record(record: DeviceRecord) -> Device:
    return Device(record.name, bytes.fromhex(record.public_key), record.labels)


def is_simulated_name(name: str) -> bool:
    return _SIMULATED_NAME_PATTERN.fullmatch(name) is not None


def list_name_kinds(names: Sequence[str]) -> dict[bool, int]:
    """Return the index of one name for each value of `is_simulated_name`."""
    if SIMULATED_NAME_PREFIX not in (text := "\n".join(names) + "\n"):
        return {False: 0} if names else {}
    if text.count("\n") == len(names) and _SIMULATED_LINES_PATTERN.fullmatch(text):
        return {True: len(names) - 1}
    return {match is not None: i for i, match in enumerate(map(_SIMULATED_NAME_PATTERN.fullmatch, names))}


def create_mixed_fleet_error(enrolled_name: str) -> InputError:
    """Explain why the enrolled device excludes devices of the other kind."""
    if is_simulated_name(enrolled_name):
        return InputError(
            f"the cluster has the simulated device name={enrolled_name!r}, so real devices would follow a "
            "policy that simulated agents train; create another cluster, or pass --allow-simulated-devices"
        )
    return InputError(
        f"the cluster has the real device name={enrolled_name!r}, whose policy the simulated agents and "
        "adversaries would train; choose another --directory, or run `fleetgrad fleet --allow-real-devices`"
    )


def check_concurrent_enrolments(
    entries: Iterable[Entry], devices_by_name: Mapping[str, Device], changed_names: Collection[str] = ()
) -> None:
    """Raises InputError if a write of the devices would undo one of `entries`.

    `changed_names` are those of the devices that are known to differ from the enrolled ones.
    """
    for entry in entries:
        if not isinstance(entry.body, Enrolment):
            continue
        names = [d.name for d in entry.body.devices if devices_by_name.get(d.name, d) != d]
        if agent_ids := set(entry.body.unchanged_agent_ids):
            names += [name for name in changed_names if compute_agent_id(name) in agent_ids]
        if names:
            raise InputError(f"name={names[0]!r} was changed concurrently, at index={entry.index}")


def _are_valid_texts(texts: list[str]) -> bool:
    return (
        all(texts)
        and max(map(len, texts), default=0) <= MAX_TEXT_LENGTH
        and "".join(texts).isprintable()
        and list(map(str.strip, texts)) == texts
    )


def _are_valid_labels(keys: Collection[str], values: Collection[str]) -> bool:
    return _are_valid_texts([*keys, *values]) and "=" not in "".join(keys)


def validate_name_and_labels(name: str, labels: dict[str, str]) -> None:
    """Raises ValueError with the broken rule."""
    if not _are_valid_texts([name]):
        raise ValueError(f"a name {_TEXT_RULE}")
    if len(labels) > MAX_LABEL_COUNT:
        raise ValueError(f"{len(labels)} labels exceed the limit of {MAX_LABEL_COUNT}")
    for key, value in labels.items():
        if not _are_valid_labels([key], [value]):
            raise ValueError(
                f"label {key[:200]!r}={value[:200]!r}: key and value {_TEXT_RULE}, "
                "and the key must not contain '='"
            )


def create_collision_error(name: str, other_name: str) -> InputError:
    return InputError(f"name={name!r} has the same agent ID as name={other_name!r}; rename it")


def index_devices(devices: Iterable[Device]) -> dict[int, Device]:
    """Validate `devices` and return them by agent ID. Exact repetitions are dropped."""
    devices_by_id: dict[int, Device] = {}
    names_by_key: dict[int, str] = {}
    for device in devices:
        try:
            validate_name_and_labels(device.name, device.labels)
        except ValueError as error:
            raise InputError(f"name={device.name[:200]!r}: {error}") from error
        if not is_usable_public_key(device.public_key):
            raise InputError(f"the public_key of name={device.name!r} is not a usable 32-byte X25519 key")
        first_device = devices_by_id.setdefault(compute_agent_id(device.name), device)
        if first_device.name != device.name:
            raise create_collision_error(device.name, first_device.name)
        if first_device != device:
            raise InputError(f"name={device.name!r} is listed twice, with different keys or labels")
        first_name = names_by_key.setdefault(decode_coordinate(device.public_key), device.name)
        if first_name != device.name:
            raise InputError(f"the public_key of name={device.name!r} is also the key of {first_name!r}")
    return devices_by_id


class DeviceBatch(NamedTuple):
    """Valid and distinct devices."""

    devices: list[Device]
    agent_ids: IntArray
    key_hashes: IntArray

    def list_kind_examples(self) -> list[Device]:
        """Return one device for each value of `is_simulated_name`."""
        return [self.devices[i] for i in list_name_kinds([d.name for d in self.devices]).values()]

    def select_devices(self, indexes: IntArray) -> "DeviceBatch":
        """`indexes` are ascending."""
        if len(indexes) == len(self.devices):
            return self
        devices = list(map(self.devices.__getitem__, indexes.tolist()))
        return DeviceBatch(devices, self.agent_ids[indexes], self.key_hashes[indexes])


def find_repeated_values(values: IntArray) -> IntArray:
    values = np.sort(values)
    return np.unique(values[1:][values[1:] == values[:-1]])


def create_batch(devices: list[Device]) -> DeviceBatch:
    """Apply the rules of `index_devices` to whole columns. It is called only to explain or drop a device."""
    names, keys = [d.name for d in devices], [d.public_key for d in devices]
    labels = [d.labels for d in devices]
    if not (
        _are_valid_texts(names)
        and max(map(len, labels), default=0) <= MAX_LABEL_COUNT
        and _are_valid_labels(
            set(chain.from_iterable(labels)), set(chain.from_iterable(map(dict.values, labels)))
        )
        and set(map(len, keys)) <= {KEY_SIZE}
    ):
        index_devices(devices)
    batch = DeviceBatch(devices, compute_agent_ids(names), hash_public_keys(keys))
    key_hashes = np.append(batch.key_hashes, _SMALL_ORDER_HASHES)
    if len(find_repeated_values(batch.agent_ids)) or len(find_repeated_values(key_hashes)):
        index_devices(devices)
        return batch.select_devices(np.sort(np.unique(batch.agent_ids, return_index=True)[1]))
    return batch
