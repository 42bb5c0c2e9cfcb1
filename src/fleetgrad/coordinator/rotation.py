"""Lengthening the default rotation when submissions that lack the active block keep rounds paused.

On a slow link, an agent predicts the active block of its slot. Agents before release 0.7.0 allow for few
pauses, so each pause makes more submissions stale, and their unused slots cause further pauses. Two blocks
of a longer rotation cover every version that such a slot can have
(journal/bugs/rounds/bound-3-pauses-on-slow-links.md).

A change that moves the active block makes the submissions in transit stale. So while both rotations have the
same active block, as in the first versions, slow rows alone are reason enough.
"""

from functools import lru_cache
from itertools import islice

from msgspec.structs import replace

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.diagnosis import INACTIVE_BLOCK_RULE, decode_diagnosis
from fleetgrad.coordinator.entries import Reconfiguration, Round
from fleetgrad.coordinator.expected_agents import find_recent_agents
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.coordinator.slots import Window
from fleetgrad.protocol.messages import OutcomeCode, get_active_block

_DEFAULT_ROTATION_VERSIONS = CoordinatorConfig().rotation_versions
_MIN_HONEST_STALE_FRACTION = 0.1
"""Of the population, beyond `max_adversary_fraction`. About 7% of the default links need a third block."""
_CHANGE_REASON = "automatic: submissions without the active block kept rounds paused"
_SLOW_ROWS_REASON = "automatic: rounds pause, and most gradients take longer than a rotation to arrive"


def create_rotation_change(committed: CommittedState) -> Reconfiguration | None:
    """Return the entry body that doubles `rotation_versions`, if the previous window shows the need."""
    state, config = committed.state, committed.state.config
    # Any other value is an operator's choice, or the result of this change.
    is_default = config.rotation_versions == _DEFAULT_ROTATION_VERSIONS
    needs_prediction = config.rotation_versions < config.max_version_lag and state.spec.block_count > 2
    if not (is_default and needs_prediction and len(state.windows) > 1):
        return None
    longer_rotation = 2 * config.rotation_versions
    keeps_block = (
        get_active_block(state.version, longer_rotation, state.spec.block_count) == state.active_block
    )
    max_stale_fraction = config.max_adversary_fraction + _MIN_HONEST_STALE_FRACTION
    if keeps_block and _are_most_rows_slow(committed):
        reason = _SLOW_ROWS_REASON
    elif _compute_stale_fraction(committed, state.windows[0]) > max_stale_fraction:
        reason = _CHANGE_REASON
    else:
        return None
    if _has_assigned_rotation(committed):
        return None
    changed = replace(config, rotation_versions=longer_rotation)
    return Reconfiguration(changed, ("rotation_versions",), reason)


def _are_most_rows_slow(committed: CommittedState) -> bool:
    """Return True if the previous round's step had mostly rows of versions replaced over a rotation earlier.

    Most rows of a committed round are honest, so adversaries cannot cause this.
    """
    state = committed.state
    if next(committed.iterate_rounds(state.round_index - 1)).step is None:
        return False
    rounds = list(committed.iterate_rounds(max(state.round_index - 1 - state.config.rotation_versions, 0)))
    earlier_version = min(body.step.version for body in rounds if body.step) - 1
    table = decode_manifest_table(rounds[-1].manifest)
    base_versions = table["base_version"][table["code"] == OutcomeCode.APPLIED]
    return bool(2 * (base_versions < earlier_version).sum() > len(base_versions))


def _has_assigned_rotation(committed: CommittedState) -> bool:
    return any(
        isinstance(entry.body, Reconfiguration) and "rotation_versions" in entry.body.assigned_names
        for entry in committed.iterate_admin_entries(Reconfiguration)
    )


@lru_cache(maxsize=1)
def _compute_stale_fraction(committed: CommittedState, window: Window) -> float:
    """Return the share of the active agents that lacked the active block, or 0 if most rounds committed.

    Only agents that had a row before `window` count, so that other enrolled devices cannot raise the share.
    """
    rounds = list(islice(committed.iterate_rounds(window.first_round), window.round_count))
    forecast = rounds[0].forecast
    if forecast is None or 2 * sum(body.step is None for body in rounds) <= len(rounds):
        return 0.0
    active_agents = find_recent_agents(
        committed, window.first_round, window.first_round, forecast.population, committed.list_quarantined()
    )
    stale_agents = {index for body in rounds for index in _list_agents_without_active_block(body)}
    return len(stale_agents & active_agents) / max(len(active_agents), forecast.population)


def _list_agents_without_active_block(body: Round) -> list[int]:
    diagnosis = decode_diagnosis(body.diagnosis)
    if diagnosis is None:
        return []
    agent_indexes = decode_manifest_table(body.manifest)["agent_index"].tolist()
    records = zip(agent_indexes, diagnosis.rule_indexes, strict=True)
    return [index for index, rule_index in records if diagnosis.rules[rule_index] == INACTIVE_BLOCK_RULE]
