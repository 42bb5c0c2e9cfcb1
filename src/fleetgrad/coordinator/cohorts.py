"""The adversary bound of a sampled round.

The round's **cohort** is the agents that were told of a sampled slot in it, or used one. `sampling` makes it
a uniform sample of the agents that were seen within the horizon, and only its members can have a row.

Invariant: if at most `max_adversary_fraction` of the seen agents are adversarial, their rows exceed the bound
with at most `bound_failure_probability`, whichever of them are online and whichever honest ones are cut off.
The seen agents count up to `MAX_SEEN_FACTOR` times the population.

More adversaries can be seen if they stay **silent**, by using no slot. They could then fill one round, so the
bound also covers the rows beyond the usual honest ones, as far as recently silent agents could supply them.
"""

from msgspec.structs import replace

from fleetgrad.coordinator.adversary_bound import (
    compute_adversary_bound,
    compute_min_honest_slots,
    compute_sampling_bound,
)
from fleetgrad.coordinator.entries import Forecast, Round, SamplingPlan
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.population import MIN_PARTICIPATION
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS, extend_sampling_plan
from fleetgrad.coordinator.selection import Selection, limit_row_count
from fleetgrad.coordinator.state import State

MAX_SEEN_FACTOR = 1.5
"""Without a limit, short sessions or silent adversaries would raise the bound until no round commits."""


def select_cohort_rows(
    state: State, forecast: Forecast, probability: float, rows: list[Candidate], cohort_size: int
) -> Selection:
    """Bound the adversaries among `rows`. Each agent had a sampled slot with `probability`."""
    assert forecast.sampling is not None
    config, active_count = state.config, round(len(rows) / probability)
    population = max(forecast.population, active_count)
    # A gateway that fails loses its invitations, so those of the recent rounds count too.
    recent_silent_count = max(forecast.sampling.silent_counts)
    seen_count = max(round(cohort_size / probability), active_count + recent_silent_count, population)
    bound = compute_adversary_bound(config, min(seen_count, int(MAX_SEEN_FACTOR * population)), probability)

    usual_count = max(forecast.recent_active_count, int(MIN_PARTICIPATION * forecast.population))
    surplus = len(rows) - compute_min_honest_slots(config, usual_count, probability)
    suspect_count = int(config.max_adversary_fraction * forecast.population) + recent_silent_count
    bound = max(bound, min(surplus, compute_sampling_bound(config, suspect_count, probability)))

    if population < config.min_active_agents:  # all adversaries of the usual fleet may have stayed online
        usual_bound = compute_adversary_bound(config, config.min_active_agents, probability)
        may_be_alone = 0 < state.active_count <= config.max_adversary_fraction * config.min_active_agents
        bound = max(bound, usual_bound if may_be_alone else min(usual_bound, (len(rows) - 1) // 2))
    return limit_row_count(config, Selection(rows, bound, len(rows) / (population * probability)))


def advance_sampling_plan(state: State, body: Round) -> SamplingPlan | None:
    """Return the plan for the round after `body`, whose forecast still has the current plan."""
    forecast = body.forecast
    assert forecast is not None
    if state.log_format < 2:
        return None
    plan, agent_count = forecast.sampling, forecast.population
    if plan and body.sampling_rate < 1:
        probability = body.sampling_rate * state.slot_span.slot_probability
        last_count, current_count = plan.silent_counts
        current_count = max(current_count, round((body.cohort_size - body.row_count) / probability))
        is_period_over = (body.round_index + 1) % HORIZON_ROUNDS == 0
        plan = replace(
            plan, silent_counts=(current_count, 0) if is_period_over else (last_count, current_count)
        )
        agent_count = max(agent_count, round(body.row_count / probability))
    span = state.slot_span.advance_round(body.consumes_slots, body.next_window_rounds)
    return extend_sampling_plan(
        state.config, plan, span, forecast.window_rounds, agent_count, state.round_index + HORIZON_ROUNDS
    )
