"""Lengthening the default rotation when submissions that lack the active block keep rounds paused.

On a slow link, an agent predicts the active block of its slot. Agents before release 0.7.0 allow for few
pauses, so each pause makes more submissions stale, and their unused slots cause further pauses. Two blocks
of a longer rotation cover every version that such a slot can have
(journal/bugs/rounds/bound-3-pauses-on-slow-links.md).

A change that moves the active block makes the submissions in transit stale. So while both rotations have the
same active block, as in the first versions, slow rows alone are reason enough. A new fleet does not
wait for a pause, because that may come only after those versions.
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
from fleetgrad.coordinator.row_delay import are_most_rows_slow
from fleetgrad.coordinator.slots import Window
from fleetgrad.protocol.messages import get_active_block

_DEFAULT_ROTATION_VERSIONS = CoordinatorConfig().rotation_versions
_MIN_HONEST_STALE_FRACTION = 0.1
"""Of the population, beyond `max_adversary_fraction`. About 7% of the default links need a third block."""
_SLOW_ROW_MARGIN_ROUNDS = 3
"""Rows count as slow this much before a rotation, so that they show within a fleet's first rotation."""
_CHANGE_REASON = "automatic: submissions without the active block kept rounds paused"
_SLOW_ROWS_REASON = "automatic: most gradients take about a rotation or longer to arrive"


def create_rotation_change(committed: CommittedState, has_too_few_rows: bool) -> Reconfiguration | None:
    """Return the entry body that doubles `rotation_versions`, if the previous window shows the need.

    It keeps the active block unless the open round `has_too_few_rows`, so that round's step stays valid.
    """
    state, config = committed.state, committed.state.config
    if not has_too_few_rows and state.version >= config.rotation_versions:
        return None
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
    delay_rounds = config.rotation_versions - _SLOW_ROW_MARGIN_ROUNDS
    if keeps_block and are_most_rows_slow(committed, delay_rounds, searched_rounds=1):
        reason = _SLOW_ROWS_REASON
    elif has_too_few_rows and _compute_stale_fraction(committed, state.windows[0]) > max_stale_fraction:
        reason = _CHANGE_REASON
    else:
        return None
    if _has_assigned_rotation(committed):
        return None
    changed = replace(config, rotation_versions=longer_rotation)
    return Reconfiguration(changed, ("rotation_versions",), reason)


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
