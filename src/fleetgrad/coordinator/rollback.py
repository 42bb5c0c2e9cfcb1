"""Committing earlier weights as a new version."""

from msgspec.structs import replace

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Rollback, Step
from fleetgrad.coordinator.validation import MAX_ENTRY_BYTES
from fleetgrad.policy.update_codec import encode_update

MAX_UPDATE_BYTES = MAX_ENTRY_BYTES - (16 << 10)
"""The remainder is for the reason, the optimizer's state and the entry's header."""


def compute_rollback_step(committed: CommittedState, source_version: int) -> Step:
    """Return the step that gives the next version the weights of `source_version`."""
    parent_version = committed.state.version
    source = committed.get_coefficients(source_version)
    update = encode_update(source.compute_deltas_from(committed.get_coefficients(parent_version)))
    return Step(parent_version + 1, update, source.digest)


def create_rollback(committed: CommittedState, source_version: int, reason: str) -> Rollback:
    """Return the entry body of `compute_rollback_step`. It omits an update that would not fit an entry."""
    step = compute_rollback_step(committed, source_version)
    if len(step.update) <= MAX_UPDATE_BYTES:
        return Rollback(source_version, step, reason)
    return Rollback(source_version, replace(step, update=b""), reason, omits_update=True)
