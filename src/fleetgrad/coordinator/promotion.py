"""Holding devices on a stable policy, while a canary group acts on the newest version.

Invariant: a device joins the stable group only with a new stable version, which exceeds every version that it
has seen. So each change of the stable policy or the canary's share is a `Promotion`. Until its
`Resumption`, only an entry that names its weights can create a version, so training loses nothing.
See journal/decisions/promotion.md.
"""

import os

from msgspec.structs import replace

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Promotion, Resumption, StablePolicy, Step
from fleetgrad.coordinator.rollback import MAX_UPDATE_BYTES, compute_rollback_step, find_origin_version
from fleetgrad.coordinator.rollout import KEY_SIZE, compute_threshold, compute_threshold_limit
from fleetgrad.errors import InputError
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import CANARY


def is_canary(policy: StablePolicy, agent_id: int) -> bool:
    return compute_threshold(policy.key, agent_id) < compute_threshold_limit(policy.canary_fraction)


def get_stable_version(policy: StablePolicy | None, agent_id: int) -> int | None:
    """Return the device's `Reply.stable_version`."""
    if policy is None:
        return None
    return CANARY if is_canary(policy, agent_id) else policy.version


def _create_step(committed: CommittedState, source_version: int) -> Step:
    return replace(
        compute_rollback_step(committed, source_version), optimizer_state=committed.state.optimizer_state
    )


def create_promotion(
    committed: CommittedState, source_version: int | None, canary_fraction: float | None, reason: str
) -> Promotion:
    """An argument of None keeps the stable policy's value. The first promotion has no canary group."""
    state = committed.state
    policy = state.stable_policy or StablePolicy(0, 0, 0.0, os.urandom(KEY_SIZE))
    if source_version is None and state.stable_policy is None:
        raise InputError("every device follows the newest version; run `rollout promote VERSION` first")
    weights_version = policy.version if source_version is None else source_version
    step = _create_step(committed, weights_version)
    candidate = committed.get_coefficients(
        state.version if state.candidate_version is None else state.candidate_version
    )
    resumption_update = encode_update(
        candidate.compute_deltas_from(committed.get_coefficients(weights_version))
    )
    if (size := max(len(step.update), len(resumption_update))) > MAX_UPDATE_BYTES:
        raise InputError(
            f"version={weights_version} differs from the newest by {size} bytes, above {MAX_UPDATE_BYTES}"
        )
    policy = StablePolicy(
        step.version,
        find_origin_version(committed, weights_version),
        policy.canary_fraction if canary_fraction is None else canary_fraction,
        policy.key,
    )
    return Promotion(policy, step, reason)


def create_resumption(committed: CommittedState) -> Resumption | None:
    version = committed.state.candidate_version
    return None if version is None else Resumption(version, _create_step(committed, version))
