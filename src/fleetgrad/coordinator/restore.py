"""The entries with which a restored cluster continues a log.

Invariant: they set every share to 0 and raise the version above any that the lost cluster can have served.
Devices, exclusions, pauses, settings and the learner's state stay as the log has them.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from fleetgrad.config.replica import Membership, ReplicaEndpoints, ReplicaRecord
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import (
    LOG_FORMAT,
    RESTORE_REASON,
    EntryBody,
    Fork,
    FormatUpgrade,
    RepositoryLink,
    Restore,
    RestoreKind,
    Rollback,
    Step,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.pauses import create_planned_entry
from fleetgrad.coordinator.rollback import compute_rollback_step
from fleetgrad.coordinator.rollout import change_rollout
from fleetgrad.coordinator.state import apply_entry, create_entry
from fleetgrad.learning.optimizer.state import restore_optimizer_state

VERSION_GAP = 1 << 26
"""Exceeds the versions that a cluster commits after its last upload: 63 years of rounds of 30 s."""
MIN_RESTORED_VERSION = 1 << 42
"""Exceeds, until the year 2109, the Unix time in milliseconds, the version of a restore before 0.8.0."""


def _create_restore(
    committed: CommittedState,
    kind: RestoreKind,
    known_version: int,
    repository: RepositoryLink | None,
    replaces_server_key: bool,
    addresses: Sequence[ReplicaEndpoints],
) -> Restore:
    state = committed.state
    source_version = state.version if state.candidate_version is None else state.candidate_version
    optimizer_state = state.optimizer_state
    if isinstance(planned_body := create_planned_entry(committed), Rollback):
        source_version, optimizer_state = planned_body.source_version, planned_body.step.optimizer_state
    version = max(max(state.version, known_version) + VERSION_GAP, MIN_RESTORED_VERSION)
    step = compute_rollback_step(committed, source_version)
    optimizer_state = restore_optimizer_state(optimizer_state, state.version, version)
    step = Step(version, step.update, step.policy_digest, optimizer_state)
    fork = None
    if kind is RestoreKind.COPY and (link := state.repository):
        fork = Fork(link.url, link.repository_id, version, replaces_server_key)
    # Supervisors adopt the highest version, and an archive that replays the log reports each earlier record.
    membership_version = state.membership.version + 1 if state.membership else 1
    membership = Membership(membership_version, tuple(map(ReplicaRecord, addresses))) if addresses else None
    return Restore(source_version, step, kind=kind, repository=repository, fork=fork, membership=membership)


def create_restore_entries(
    committed: CommittedState,
    kind: RestoreKind,
    unix_time: float,
    known_version: int = 0,
    repository: RepositoryLink | None = None,
    replaces_server_key: bool = False,
    addresses: Sequence[ReplicaEndpoints] = (),
    abandoned_fork_versions: tuple[int, ...] | None = None,
    earlier_repositories: tuple[RepositoryLink, ...] = (),
) -> list[bytes]:
    """Return the successors of `committed.state`. They never pass through etcd, so they have no size limit.

    The last one is the `Restore`. It also completes an automatic rollback that the log has only planned.

    Args:
        known_version: The highest version that another continuation of this log is known to have reached.
        repository: Set for a takeover. Any other restored cluster gets a new one.
        addresses: Of the restored cluster. A device may know only some of them.
    """
    state, entries = committed.state, []
    bodies: list[EntryBody] = [FormatUpgrade(LOG_FORMAT)] if state.log_format < LOG_FORMAT else []
    bodies.append(change_rollout(state.rollout, 0.0, {}, False, RESTORE_REASON))
    restore = _create_restore(committed, kind, known_version, repository, replaces_server_key, addresses)
    bodies.append(
        replace(
            restore,
            abandoned_fork_versions=abandoned_fork_versions,
            earlier_repositories=earlier_repositories,
        )
    )
    for body in bodies:
        entries.append(data := create_entry(state, body, unix_time))
        state = apply_entry(state, decode_entry(data), hash_entry(data))
    return entries
