"""The digests by which the audit trail shows that an input of the job has changed."""

import hashlib

import msgspec
import safetensors.numpy

from fleetgrad.envs.buildings.calendar import Calendar


def compute_digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=16).hexdigest()


def compute_file_digests(encoded_calendar: bytes, nameplates: bytes) -> dict[str, str]:
    """Return the digest of each parsed file by its name. The arguments are fields of `JobInputs`."""
    contents: dict[str, bytes] = {}
    if encoded_calendar:
        calendar = Calendar.from_arrays(safetensors.numpy.load(encoded_calendar))
        tariff = None if calendar.prices is None else [calendar.prices]
        groups = {"weather": calendar.weather, "tariff": tariff, "events": calendar.events}
        contents |= {name: b"".join(a.tobytes() for a in arrays) for name, arrays in groups.items() if arrays}
        for name, changes in (("tariff", calendar.price_changes), ("events", calendar.event_changes)):
            if changes is not None:
                contents[name] += changes.tobytes()
        if calendar.event_records:
            contents["event_columns"] = msgspec.msgpack.encode(calendar.event_records)
    if nameplates:
        contents["environment.simulator.nameplates"] = nameplates
    return {name: compute_digest(data) for name, data in contents.items()}
