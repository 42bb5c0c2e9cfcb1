"""The quarantined devices. They need no table: each quarantine entry names the index of the previous one."""

from fleetgrad.coordinator.entries import Quarantine
from fleetgrad.storage.entry_store import EntryStore


class QuarantineStore:
    def __init__(self, entries: EntryStore) -> None:
        self._entries = entries
        self._entry_index = 0
        self._agent_indexes: frozenset[int] = frozenset()

    def list_quarantined(self, quarantine_index: int) -> frozenset[int]:
        """Return the agents in quarantine after the entry at `quarantine_index`, which must never fall."""
        bodies, index = [], quarantine_index
        while index > self._entry_index:
            body = self._entries.read_entry(index).body
            assert isinstance(body, Quarantine)
            bodies.append(body)
            index = body.previous_index
        if bodies:
            agent_indexes = set(self._agent_indexes)
            for body in reversed(bodies):
                if body.is_release:
                    agent_indexes.difference_update(body.agent_indexes)
                else:
                    agent_indexes.update(body.agent_indexes)
            self._entry_index, self._agent_indexes = quarantine_index, frozenset(agent_indexes)
        return self._agent_indexes
