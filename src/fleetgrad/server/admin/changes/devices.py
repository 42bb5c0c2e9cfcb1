"""The rules that enrolled devices must satisfy."""

import re
from collections.abc import Collection, Iterable, Mapping

from fleetgrad.coordinator.entries import Device, Enrolment, Entry
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE, compute_agent_id
from fleetgrad.server.admin.api import MAX_LABEL_COUNT
from fleetgrad.server.admin.documents import DeviceRecord

SIMULATED_NAME_PREFIX = "simulated-"
_SIMULATED_NAME_PATTERN = re.compile(f"{SIMULATED_NAME_PREFIX}(0|[1-9][0-9]*)")
MAX_TEXT_LENGTH = 128
_TEXT_RULE = f"must have 1 to {MAX_TEXT_LENGTH} printable characters, with no space at either end"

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


def decode_coordinate(public_key: bytes) -> int:
    """Return the number that identifies an X25519 key. Several encodings give the same one (RFC 7748)."""
    return (int.from_bytes(public_key, "little") & _COORDINATE_MASK) % _FIELD_PRIME


def is_usable_public_key(public_key: bytes) -> bool:
    return len(public_key) == KEY_SIZE and decode_coordinate(public_key) not in _SMALL_ORDER_COORDINATES


def convert_record(record: DeviceRecord) -> Device:
    return Device(record.name, bytes.fromhex(record.public_key), record.labels)


def is_simulated_name(name: str) -> bool:
    return _SIMULATED_NAME_PATTERN.fullmatch(name) is not None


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


def _is_valid_text(text: str) -> bool:
    return 0 < len(text) <= MAX_TEXT_LENGTH and text.isprintable() and text == text.strip()


def validate_name_and_labels(name: str, labels: dict[str, str]) -> None:
    """Raises ValueError with the broken rule."""
    if not _is_valid_text(name):
        raise ValueError(f"a name {_TEXT_RULE}")
    if len(labels) > MAX_LABEL_COUNT:
        raise ValueError(f"{len(labels)} labels exceed the limit of {MAX_LABEL_COUNT}")
    for key, value in labels.items():
        if not (_is_valid_text(key) and _is_valid_text(value)) or "=" in key:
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
