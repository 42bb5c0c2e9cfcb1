"""Converting enrolments to the table's columns, which is the table's only work in Python for each device.

Invariant: the result depends only on the entry, so it is the same in any process and at any later head.
"""

from itertools import chain, count

import msgspec
import numpy as np
from msgspec.structs import replace

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Device, Enrolment, Entry
from fleetgrad.coordinator.rollout import hash_agent_ids
from fleetgrad.server.admin.changes.devices import compute_agent_ids
from fleetgrad.server.devices.columns import Column
from fleetgrad.server.devices.labels import hash_label
from fleetgrad.storage.archive import Archive


class EnrolledColumns(Enrolment, frozen=True, kw_only=True):
    """Replaces an enrolment's body. `devices` is empty, and each column has one item for each of `rows`."""

    rows: IntArray
    agent_ids: IntArray
    label_hashes: Column
    """(label_count, row_count)."""
    rollout_key: bytes | None
    thresholds: Column
    """Under `rollout_key`, if there is one."""


def _find_devices(archive: Archive, devices: list[Device]) -> tuple[list[Device], IntArray, IntArray]:
    """Return the devices that take effect, their agent indexes and their IDs."""
    names = [device.name for device in devices]
    for first_index in archive.agents.find_agent_indexes(compute_agent_ids(names[:1])).tolist():
        if (agent_ids := archive.agents.read_agent_ids(first_index, names)) is not None:
            return devices, np.arange(first_index, first_index + len(names)), agent_ids
    rows = archive.agents.find_agent_indexes(agent_ids := compute_agent_ids(names))
    if not rows.all():
        raise archive.report_damage(f"table=agents lacks the enrolled name={names[rows.argmin()]!r}")
    agents = archive.agents.find_agents("agent_index", rows.tolist())  # the IDs may collide
    offsets = list({row: i for i, row in enumerate(rows.tolist()) if agents[row].name == names[i]}.values())
    return [devices[i] for i in offsets], rows[offsets], agent_ids[offsets]


def compute_thresholds(rollout_key: bytes, agent_ids: IntArray) -> Column:
    return np.frombuffer(hash_agent_ids(rollout_key, agent_ids.astype("<u8").view("V8").tolist()), "<u8")


def _hash_labels(labels: list[dict[str, str]]) -> Column:
    """Equal label sets are hashed once."""
    first_indexes: dict[bytes, int] = {}
    texts = msgspec.json.Encoder().encode_lines(labels).splitlines()
    indexes = np.fromiter(map(first_indexes.setdefault, texts, count()), np.intp)
    distinct_labels = [labels[index].items() for index in first_indexes.values()]
    label_counts = np.fromiter(map(len, distinct_labels), np.intp)
    is_used = np.arange(label_counts.max(initial=0)) < label_counts[:, None]
    hashes = np.zeros(is_used.shape, np.uint64)
    hashes[is_used] = np.fromiter(map(hash_label, chain.from_iterable(distinct_labels)), np.uint64)
    numbers = np.cumsum(indexes == np.arange(len(indexes))) - 1
    return np.asarray(hashes.T.take(numbers.take(indexes), axis=1))


def convert_enrolment(archive: Archive, body: Enrolment, rollout_key: bytes | None) -> EnrolledColumns:
    devices, rows, agent_ids = _find_devices(archive, body.devices)
    return EnrolledColumns(
        [],
        rows=rows,
        agent_ids=agent_ids,
        label_hashes=_hash_labels([device.labels for device in devices]),
        rollout_key=rollout_key,
        thresholds=np.empty(0, np.uint64)
        if rollout_key is None
        else compute_thresholds(rollout_key, agent_ids),
    )


def convert_entry(rollout_key: bytes | None, archive: Archive, entry: Entry) -> Entry:
    assert isinstance(entry.body, Enrolment)
    return replace(entry, body=convert_enrolment(archive, entry.body, rollout_key))
