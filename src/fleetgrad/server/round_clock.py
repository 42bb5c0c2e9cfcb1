"""When the open round closes, as one process sees it. All times are wall seconds on the monotonic clock."""

from fleetgrad.coordinator.slots import MAX_OVERDUE_ROUNDS
from fleetgrad.coordinator.state import State
from fleetgrad.protocol.messages import ROW_WAIT_ROUNDS

_EARLY_CLOSE_ROUNDS = 1 - ROW_WAIT_ROUNDS


class RoundClock:
    def __init__(self, state: State, now: float, unix_time: float) -> None:
        self._round_index = state.round_index
        self.close_time = now + _estimate_remaining_seconds(state, unix_time)
        self._delay_seconds = 0.0
        """After which this process observed the last round's entry."""

    def observe_state(self, state: State, now: float, unix_time: float) -> None:
        """Follow the log. Call it as soon as `state` is committed."""
        if state.round_index == self._round_index + 1:
            latest_close_time = now + state.next_close_seconds / state.config.time_scale
            self._delay_seconds = self._estimate_delay_seconds(state, latest_close_time, unix_time)
            self.close_time = latest_close_time - self._delay_seconds
        elif state.round_index > self._round_index:  # the entry was not observed when it was committed
            self.close_time = now + _estimate_remaining_seconds(state, unix_time)
        self._round_index = max(self._round_index, state.round_index)
        self.close_time = min(self.close_time, now + _get_max_remaining_seconds(state))

    def _estimate_delay_seconds(self, state: State, latest_close_time: float, unix_time: float) -> float:
        """A delay counts only as far as both the entry's timestamp and the monotonic clock show it.

        The first alone may be a difference of the wall clocks, and the second alone a new schedule.
        """
        round_seconds, age_seconds = get_round_wall_seconds(state), unix_time - state.round_unix_time
        shift_seconds = latest_close_time - (self.close_time + self._delay_seconds + round_seconds)
        is_plausible = age_seconds < MAX_OVERDUE_ROUNDS * round_seconds
        return max(min(age_seconds, shift_seconds), 0.0) if is_plausible else 0.0

    def get_earliest_close_time(self, state: State) -> float:
        """After a pause for too few rows, a round may close once its submissions were due to arrive."""
        is_short_of_rows = state.pause_reason.startswith("too_few_agents")
        return self.close_time - is_short_of_rows * _EARLY_CLOSE_ROUNDS * get_round_wall_seconds(state)

    def set_close_time(self, round_index: int, close_time: float) -> None:
        """Adopt the exact time that this process chose, so that commit latency does not accumulate."""
        self._round_index, self.close_time, self._delay_seconds = round_index, close_time, 0.0

    def choose_next_close_time(self, state: State, start_time: float, now: float) -> float:
        """Keep the schedule by which agents submit. The learner began this close at `start_time`.

        If it began a whole round late, there was an outage, and the missed rounds close at once. After more
        than `MAX_OVERDUE_ROUNDS`, a new schedule starts. If only its computation overran, the next round's
        submissions are pending, and waiting would halve the throughput (journal/decisions/ingest-limits.md).
        """
        round_seconds = get_round_wall_seconds(state)
        scheduled_time = self.close_time + round_seconds
        if start_time >= self.close_time + MAX_OVERDUE_ROUNDS * round_seconds:
            return now + round_seconds
        return scheduled_time if start_time >= scheduled_time else max(scheduled_time, now)


def get_round_wall_seconds(state: State) -> float:
    return state.config.round_seconds / state.config.time_scale


def _get_max_remaining_seconds(state: State) -> float:
    """One round, so that a shorter `round_seconds` applies at once, or a little more after an early close."""
    round_count = state.next_close_seconds / state.config.round_seconds
    return get_round_wall_seconds(state) * (round_count if 1 < round_count <= 1 + _EARLY_CLOSE_ROUNDS else 1)


def _estimate_remaining_seconds(state: State, unix_time: float) -> float:
    """Use the entry's timestamp. An implausible one, or a long outage, makes the round due at once."""
    duration_seconds, round_seconds = (
        state.next_close_seconds / state.config.time_scale,
        get_round_wall_seconds(state),
    )
    remaining_seconds = state.round_unix_time + duration_seconds - unix_time
    if remaining_seconds <= -MAX_OVERDUE_ROUNDS * round_seconds:
        return 0.0
    return min(remaining_seconds, duration_seconds, _get_max_remaining_seconds(state))
