"""The read interface to committed state, which `storage.archive.Archive` implements."""

from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple, Protocol

from fleetgrad.coordinator.entries import Entry, Round
from fleetgrad.coordinator.manifest import Decision
from fleetgrad.coordinator.state import State
from fleetgrad.policy.coefficients import Coefficients


class AgentRecord(NamedTuple):
    agent_index: int
    """Dense, in order of enrolment. Manifests use it."""
    name: str
    public_key: bytes
    labels_json: str
    is_revoked: bool


class CommittedState(Protocol):
    """A committed prefix of the log. Lookups reflect `state` or a longer prefix."""

    def __hash__(self) -> int: ...

    @property
    def state(self) -> State: ...

    def iterate_entries(self, first_index: int, last_index: int) -> Iterator[Entry]: ...

    def iterate_admin_entries(self, *body_types: type) -> Iterator[Entry]:
        """Yield the entries that are not rounds, newest first. With `body_types`, no other entry is read."""

    def iterate_rounds(self, first_round: int) -> Iterator[Round]: ...

    def has_version(self, version: int) -> bool: ...

    def get_coefficients(self, version: int) -> Coefficients: ...

    def find_agent(self, agent_id: int) -> AgentRecord | None: ...

    def count_enrolled_agents(self) -> int: ...

    def find_public_keys(self, agent_indexes: Collection[int]) -> dict[int, bytes]: ...

    def find_revoked(self, agent_indexes: Collection[int]) -> set[int]: ...

    def list_quarantined(self) -> frozenset[int]: ...

    def find_decision(self, agent_index: int, sequence: int) -> Decision | None: ...

    def find_decided_keys(self, keys: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        """Return those of the (agent_index, sequence) `keys` that have a decision, or are expired."""

    def is_cached_lookup(self, agent_index: int, sequence: int) -> bool:
        """Return False if `find_decision` may have to search old rounds."""

    def iterate_used_ranges(self, agent_index: int) -> Iterator[tuple[int, int]]:
        """Yield (last, first) of ranges that cover the agent's decided and expired numbers, descending."""

    def find_rollback_version(self) -> int:
        """Return the version that the latest rollback or restore created, or 0."""
