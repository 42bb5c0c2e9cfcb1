"""An in-memory store with injected faults, and a log without an archive."""

import os

from fleetgrad.coordinator.entries import GENESIS_PARENT_HASH, Entry, Rollback, Step, encode_entry, hash_entry
from fleetgrad.repository.errors import UnreachableRepositoryError


class MemoryStore:
    """Stores that share `objects` are clients of one service, each with its own faults."""

    url = "s3://memory"

    def __init__(self, objects=None):
        self.objects = {} if objects is None else objects
        self.is_reachable = True
        self.loses_next_reply = False
        self.before_next_create = None
        """Called once, between a writer's reads and its write."""
        self.request_count = 0

    def _start_request(self):
        self.request_count += 1
        if not self.is_reachable:
            raise UnreachableRepositoryError("injected outage")

    def create_object(self, key, data):
        callback, self.before_next_create = self.before_next_create, None
        if callback:
            callback()
        self._start_request()
        is_created = key not in self.objects
        self.objects.setdefault(key, data)
        if self.loses_next_reply:
            self.loses_next_reply = False
            raise UnreachableRepositoryError("injected loss of a reply")
        return is_created

    def read_object(self, key):
        self._start_request()
        return self.objects.get(key)

    def has_object(self, key):
        return self.read_object(key) is not None

    def sync_object(self, key):
        pass

    def list_names(self, prefix):
        self._start_request()
        prefix = prefix and f"{prefix}/"
        return list(
            {key.removeprefix(prefix).split("/")[0] for key in self.objects if key.startswith(prefix)}
        )


class MemoryLog:
    """A hash chain in which the entry at each index creates version `10 * index`."""

    def __init__(self, entries=()):
        self.entries = list(entries)

    @property
    def head_index(self):
        return len(self.entries)

    def find_hash(self, index):
        return hash_entry(self.read_entries(index, 1)[0]) if index else GENESIS_PARENT_HASH

    def read_entries(self, first_index, max_count):
        return self.entries[first_index - 1 : first_index - 1 + max_count]

    def append_entry(self, payload=b""):
        index = self.head_index + 1
        parent_hash = hash_entry(self.entries[-1]) if self.entries else GENESIS_PARENT_HASH
        body = Rollback(0, Step(10 * index, payload, b""))
        self.entries.append(encode_entry(Entry(index, parent_hash, os.urandom(16), 0.0, body)))
        return self
