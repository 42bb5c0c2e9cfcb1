"""The old versions whose coefficients the next steps read. Replicas keep them when they prune."""

from fleetgrad.learning.defence.displacements import ANCHOR_PERIODS, get_anchor_version
from fleetgrad.learning.optimizer.state import decode_optimizer_state


def list_referenced_versions(optimizer_state: bytes, version: int) -> set[int]:
    """Return every version up to `version` that a later step can read, apart from its rows' base versions."""
    state = decode_optimizer_state(optimizer_state, version)
    first_version = state.first_consecutive_version
    versions = {state.first_version, state.trusted_version, state.safe_version, first_version}
    for period in ANCHOR_PERIODS:
        versions.update(range(get_anchor_version(first_version, version, period), version + 1, period))
    return versions
