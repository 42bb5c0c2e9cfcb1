"""Checking an entry before it is appended. An invalid entry would stop the immutable log for ever."""

import zlib

import numpy as np

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import (
    ChainError,
    Entry,
    Promotion,
    Resumption,
    Rollback,
    Round,
    Step,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.state import apply_entry
from fleetgrad.policy.update_codec import UpdateDecodeError
from fleetgrad.protocol.messages import OutcomeCode

MAX_ENTRY_BYTES = 1 << 20
"""One etcd transaction."""


def validate_entry(committed: CommittedState, data: bytes) -> None:
    """Raise ChainError unless archives accept `data` after `committed.state`, and it keeps the promises."""
    if committed.state.fence_reason:
        raise ChainError(f"this cluster is fenced: {committed.state.fence_reason}")
    if len(data) > MAX_ENTRY_BYTES:
        raise ChainError(f"the entry has {len(data)} bytes; the limit is {MAX_ENTRY_BYTES}")
    entry = decode_entry(data)
    apply_entry(committed.state, entry, hash_entry(data))
    if isinstance(entry.body, Rollback):
        _validate_rollback(committed, entry.body)
    if entry.step is not None:
        _validate_step(committed, entry, entry.step)
    if isinstance(entry.body, Round):
        _validate_round(committed, entry.body)


def _validate_step(committed: CommittedState, entry: Entry, step: Step) -> None:
    state = committed.state
    if state.candidate_version is not None and not isinstance(entry.body, Resumption | Promotion | Rollback):
        raise ChainError(
            f"version={step.version} precedes the resumption of candidate_version={state.candidate_version}"
        )
    parent = committed.get_coefficients(state.version)
    try:
        coefficients = entry.apply_step(parent, state.spec, committed.get_coefficients)
    except UpdateDecodeError as error:
        raise ChainError(f"the update of version={step.version} is corrupt: {error}") from error
    if coefficients.digest != step.policy_digest:
        raise ChainError(f"the coefficients of version={step.version} do not match its policy_digest")


def _validate_rollback(committed: CommittedState, body: Rollback) -> None:
    version = body.source_version
    if not committed.has_version(version):
        raise ChainError(f"source_version={version} does not exist")
    if committed.get_coefficients(version).digest != body.step.policy_digest:
        raise ChainError(f"version={body.step.version} does not have the weights of source_version={version}")


def _validate_round(committed: CommittedState, body: Round) -> None:
    state, name = committed.state, f"round_index={body.round_index}"
    if state.candidate_version is not None:
        raise ChainError(f"{name} precedes the resumption of candidate_version={state.candidate_version}")
    if (body.step is None) != bool(body.pause_reason):
        raise ChainError(f"{name} must have either a step or a pause_reason")
    if body.step and (state.operator_pause_reason or body.step.version != state.version + 1):
        raise ChainError(f"{name} may not create version={body.step.version}")
    try:
        table = decode_manifest_table(body.manifest)
    except (zlib.error, ValueError) as error:
        raise ChainError(f"the manifest of {name} is corrupt: {error}") from error
    agent_indexes, sequences = table["agent_index"], table["sequence"]
    keys = agent_indexes.astype(np.uint64) << np.uint64(32) | sequences
    if (keys[1:] <= keys[:-1]).any() or committed.find_decided_keys(
        list(zip(agent_indexes.tolist(), sequences.tolist(), strict=True))
    ):
        raise ChainError(f"{name} decides a submission for the second time")
    codes = [OutcomeCode.STALE, OutcomeCode.MALFORMED, OutcomeCode.FILTERED, OutcomeCode.SUPERSEDED]
    if not np.isin(table["code"], [*codes, OutcomeCode.APPLIED] if body.step else codes).all():
        raise ChainError(f"{name} records an outcome that it cannot decide")
    base_versions = table["base_version"][table["code"] == OutcomeCode.APPLIED]
    if ((base_versions < state.min_base_version) | (base_versions > state.version)).any():
        raise ChainError(
            f"{name} applies a gradient whose base_version is not {state.min_base_version} to {state.version}"
        )
