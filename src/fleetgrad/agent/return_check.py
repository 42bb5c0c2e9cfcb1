"""The check of a device without a model: it compares the measured returns of the policy and the fallback.

clients/c/src/return_check.c makes the same decisions, but has no `is_partial`.
"""

import math
import sys

_MIN_EPISODE_COUNT, _AVERAGED_EPISODE_COUNT = 8, 32
_DRIFT_ALLOWANCE, _MAX_DROP, _TRIAL_THRESHOLD = 3.0, 5.0, 4.0
"""Of Page's cumulative sum, in standard deviations of the returns. A trial needs three bad episodes."""
_TRIAL_EPISODE_COUNT, _REFUSAL_EPISODE_COUNT = 8, 32
_PAIR_COUNT = _TRIAL_EPISODE_COUNT // 2
_MAX_RETURN = 1e150
"""A larger magnitude could overflow the variance."""


def _convert_return(episode_return: float) -> float:
    """Return NaN, which marks a missing return, unless the magnitude is at most `_MAX_RETURN`."""
    return float(episode_return) if math.fabs(episode_return) <= _MAX_RETURN else math.nan


class ReturnCheck:
    """After a lasting drop of the returns, episodes alternate between the fallback and the policy.

    If the fallback wins this trial, it runs alone until the next one. So a cold week alone causes no refusal.
    """

    def __init__(self) -> None:
        self._episode_count = self._remaining_count = 0
        """The second counts down the episodes of a refusal and then those of the trial that follows it."""
        self._mean = self._variance = self._cumulative_drop = self._policy_advantage = 0.0
        self._fallback_return = self._fallback_sum = 0.0
        self._keeps_reference = False
        """True if a return is missing or an episode partial. A lasting drop then repeats the trial."""
        self._delay_count = 0
        """The episodes until a trial may start. Firmware may never measure the fallback's returns."""
        self._min_mean = -math.inf
        """The highest of the reference's lower limits so far and the fallback's mean in the last trial."""
        self._decline_delay_count = 0
        """The episodes until a mean below `_min_mean` may start a trial."""
        self._pair_margin = 0.0
        """By how much the fallback must win the running trial, per complete pair."""
        self._is_refused = self._is_fallback_partial = False

    @property
    def allows_policy(self) -> bool:
        count = self._remaining_count
        return count == 0 or (count < _TRIAL_EPISODE_COUNT and count % 2 == 1)

    def record_episode(self, episode_return: float, is_partial: bool = False) -> None:
        """Call it after each episode in which the policy acted whenever `allows_policy` was true.

        An episode with `is_partial` lacks some actions or rewards. It can start a refusal, but it cannot
        end one, or make the policy's returns the reference.
        """
        episode_return = _convert_return(episode_return)
        if self._remaining_count:
            self._keeps_reference |= is_partial
            if is_partial and self._is_refused:
                episode_return = math.nan
            if not self.allows_policy:
                self._fallback_return, self._is_fallback_partial = episode_return, is_partial
            elif math.isfinite(advantage := episode_return - self._fallback_return):
                self._policy_advantage += advantage + self._pair_margin
                self._fallback_sum += self._fallback_return
            else:
                self._keeps_reference = True
                if math.isfinite(episode_return) and not self._is_fallback_partial:
                    self._delay_count = _REFUSAL_EPISODE_COUNT
            self._remaining_count -= 1
            if self._remaining_count == _TRIAL_EPISODE_COUNT:
                self._policy_advantage = -sys.float_info.min  # without a complete pair, the refusal stays
            elif self._remaining_count == 0:
                self._is_refused = self._policy_advantage < 0
                if self._is_refused:
                    self._remaining_count = _REFUSAL_EPISODE_COUNT + _TRIAL_EPISODE_COUNT
                if self._remaining_count or not self._keeps_reference:
                    self._episode_count = self._delay_count = 0
                    self._min_mean = -math.inf if self._is_refused else self._fallback_sum / _PAIR_COUNT
                self._policy_advantage = self._fallback_sum = self._pair_margin = 0.0
                self._keeps_reference, self._decline_delay_count = False, _AVERAGED_EPISODE_COUNT
            return
        if self._episode_count >= _MIN_EPISODE_COUNT and math.isfinite(episode_return):
            drop = (self._mean - episode_return) / (math.sqrt(self._variance) + 1e-12)
            self._cumulative_drop = max(self._cumulative_drop + min(drop, _MAX_DROP) - _DRIFT_ALLOWANCE, 0.0)
        if self._cumulative_drop == 0:
            self.record_reference(episode_return)
        self._delay_count = max(self._delay_count - 1, 0)
        self._decline_delay_count = max(self._decline_delay_count - 1, 0)
        has_declined = self._episode_count == _AVERAGED_EPISODE_COUNT and self._mean < self._min_mean
        if self._delay_count:
            self._cumulative_drop = min(self._cumulative_drop, _TRIAL_THRESHOLD)
        elif self._cumulative_drop > _TRIAL_THRESHOLD:
            self._cumulative_drop, self._remaining_count = 0.0, _TRIAL_EPISODE_COUNT
        elif has_declined and not self._decline_delay_count:
            self._cumulative_drop, self._remaining_count = 0.0, _TRIAL_EPISODE_COUNT
            # Each season starts such trials, so the fallback must win by one standard deviation per pair.
            self._pair_margin = math.sqrt(self._variance)

    def record_reference(self, episode_return: float) -> None:
        """Call it after each episode in which the device had no policy or no permission to act."""
        if math.isfinite(episode_return := _convert_return(episode_return)):
            self._episode_count = min(self._episode_count + 1, _AVERAGED_EPISODE_COUNT)
            weight, error = 1 / self._episode_count, episode_return - self._mean
            self._mean += weight * error
            self._variance = (1 - weight) * (self._variance + weight * error * error)
            if self._episode_count == _AVERAGED_EPISODE_COUNT:
                limit = self._mean - _DRIFT_ALLOWANCE * math.sqrt(self._variance)
                self._min_mean = max(self._min_mean, limit)
