"""Every public key that a log has enrolled, including the replaced ones."""

import threading
from collections.abc import Sequence
from itertools import takewhile

import numpy as np

from fleetgrad.arrays import IntArray
from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.protocol.envelope import KEY_SIZE, compute_agent_id
from fleetgrad.server.admin.changes.devices import decode_coordinate, is_simulated_name
from fleetgrad.storage.archive import Archive


def _hash_keys(devices: Sequence[Device]) -> IntArray:
    """Python's hash of bytes is SipHash with a random key, so a collision lasts only for this process."""
    return np.array([hash(decode_coordinate(d.public_key).to_bytes(KEY_SIZE)) for d in devices], np.int64)


class KeyHistory:
    """An index in memory, of 16 bytes per enrolment, that is built from the log at its first use."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._head_index = 0
        self._key_hashes: IntArray = np.empty(0, np.int64)
        self._agent_ids: IntArray = np.empty(0, np.int64)
        self.device_kinds: set[bool] = set()
        """The values of `is_simulated_name` among the enrolled devices."""

    def read_new_entries(self, archive: Archive) -> None:
        with self._lock:
            key_hashes, agent_ids = [self._key_hashes], [self._agent_ids]
            entries = archive.entries.iterate_admin_entries()
            for entry in takewhile(lambda entry: entry.index > self._head_index, entries):
                if isinstance(entry.body, Enrolment):
                    names = [device.name for device in entry.body.devices]
                    key_hashes.append(_hash_keys(entry.body.devices))
                    agent_ids.append(np.fromiter(map(compute_agent_id, names), np.int64))
                    self.device_kinds.update(map(is_simulated_name, names))
            all_hashes = np.concatenate(key_hashes)
            order = all_hashes.argsort(kind="stable")  # linear in the sorted prefix
            self._key_hashes, self._agent_ids = all_hashes[order], np.concatenate(agent_ids)[order]
            self._head_index = max(self._head_index, archive.head_index)

    def find_holders(self, devices: Sequence[Device]) -> list[tuple[Device, int]]:
        """Pair each of `devices` with the agent ID of every device that has or had its public key."""
        key_hashes = _hash_keys(devices)
        with self._lock:
            starts = self._key_hashes.searchsorted(key_hashes, "left")
            ends = self._key_hashes.searchsorted(key_hashes, "right")
            return [
                (devices[index], agent_id)
                for index in np.flatnonzero(ends > starts).tolist()
                for agent_id in set(self._agent_ids[starts[index] : ends[index]].tolist())
            ]
