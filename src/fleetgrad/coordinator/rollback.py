"""Committing earlier weights as a new version."""

from msgspec.structs import replace

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import (
    Entry,
    JobPart,
    JobUpdate,
    LargeRollback,
    Promotion,
    Resumption,
    Rollback,
    Step,
)
from fleetgrad.coordinator.job import find_job_part
from fleetgrad.policy.update_codec import encode_update

MAX_UPDATE_BYTES = 1_000_000
"""The remainder of `MAX_ENTRY_BYTES` is for the reason, the optimizer's state and the entry's header."""


def _get_source_version(entry: Entry) -> int:
    """Return the earlier version whose weights the step of `entry` repeats. Only a round has new weights."""
    assert entry.step is not None
    match entry.body:
        case Rollback(source_version=version) | Resumption(source_version=version):
            return version
        case Promotion(policy=policy):
            return policy.source_version
        case _:
            return entry.step.version - 1


def find_origin_version(committed: CommittedState, version: int) -> int:
    """Return the version that first had the weights of `version`. Only such numbers order weights by age."""
    for entry in committed.iterate_admin_entries(Promotion, Resumption, Rollback, JobUpdate):
        if entry.step and entry.step.version < version:
            break
        if entry.step and entry.step.version == version:
            version = _get_source_version(entry)
    return version


def compute_rollback_step(committed: CommittedState, source_version: int) -> Step:
    """Return the step that gives the next version the weights of `source_version`."""
    parent_version = committed.state.version
    source = committed.get_coefficients(source_version)
    update = encode_update(source.compute_deltas_from(committed.get_coefficients(parent_version)))
    return Step(parent_version + 1, update, source.digest)


def create_rollback(committed: CommittedState, source_version: int, reason: str) -> Rollback:
    """Return the entry body of `compute_rollback_step`. It omits an update that would not fit an entry."""
    step = compute_rollback_step(committed, source_version)
    if stable := committed.state.stable_policy:  # the state compares `source_version` with its origin
        origin_version = find_origin_version(committed, source_version)
        if origin_version < stable.source_version and committed.has_version(origin_version):
            source_version = origin_version
    if len(step.update) <= MAX_UPDATE_BYTES:
        return Rollback(source_version, step, reason)
    return Rollback(source_version, replace(step, update=b""), reason, omits_update=True)


def plan_rollback(committed: CommittedState, source_version: int, reason: str) -> Rollback | JobPart:
    """Return an operator's rollback, or the next part of its weights that the log must have before it.

    Its source may be pruned, unlike that of an automatic rollback, which every snapshot pins.
    """
    rollback = create_rollback(committed, source_version, reason)
    if not rollback.omits_update or committed.state.log_format < 3:
        return rollback
    data, part_indexes = encode_update(committed.get_coefficients(source_version).blocks), []
    for offset in range(0, len(data), MAX_UPDATE_BYTES):
        part = data[offset : offset + MAX_UPDATE_BYTES]
        if (entry := find_job_part(committed, part)) is None:
            return JobPart(part)
        part_indexes.append(entry.index)
    return LargeRollback(rollback.source_version, rollback.step, reason, True, tuple(part_indexes))
