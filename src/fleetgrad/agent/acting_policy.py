"""On which weights a device may act, as a pure function of what it holds and has been told.

Invariant: a device starts to act only on the policy that the cluster last named for it. It continues on a
replaced stable policy until the next one has arrived, but only while its permission is uninterrupted.
Every stop, rollback, expiry and reboot is such an interruption. See journal/decisions/acting-policy.md.
"""

from dataclasses import replace
from typing import NamedTuple

from fleetgrad.agent.policy_sync import Policy


class StableState(NamedTuple):
    stable_version: int | None = None
    """As in `Reply.stable_version`."""
    confirmed_version: int = 0
    """The gateway that stated `stable_version` had at least this version."""
    held: Policy | None = None
    """The last stable policy, or the one on which the device acted before the first promotion."""
    continues_on_held: bool = False
    """True if the device has acted on `held` without an interruption since the cluster replaced it."""

    @property
    def held_version(self) -> int:
        return self.held.version if self.held else 0


def select_acting_policy(state: StableState, newest: Policy | None, min_valid_version: int) -> Policy | None:
    """Return the policy that a lease permits, or None for the fallback. `is_stable` marks `state.held`."""
    if not state.stable_version and newest and newest.version >= state.held_version:
        return newest
    # A rollback leaves the stable version valid only if a gateway that had the rollback has named it.
    is_named = state.held_version == state.stable_version and state.confirmed_version >= min_valid_version
    if state.held and (is_named or state.continues_on_held):
        return replace(state.held, min_valid_version=state.held.version, is_stable=True)
    return None


def apply_stable_version(
    state: StableState, stable_version: int | None, acting: Policy | None
) -> StableState:
    """Return the state after the cluster has changed `stable_version`. `acting` is None on the fallback."""
    if acting and state.stable_version is None and stable_version:
        state = state._replace(held=Policy(acting.version, acting.coefficients), continues_on_held=True)
    else:
        state = state._replace(continues_on_held=bool(acting and acting.is_stable))
    return state._replace(stable_version=stable_version)


def apply_permission(
    state: StableState, may_act: bool, newest: Policy | None, min_valid_version: int
) -> StableState:
    """End `continues_on_held` at an interruption, and once the named policy has arrived."""
    ended = state._replace(continues_on_held=False)
    return state if may_act and not select_acting_policy(ended, newest, min_valid_version) else ended
