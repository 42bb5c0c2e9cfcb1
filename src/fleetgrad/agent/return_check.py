"""The check of a device without a model: a sequential test of the policy against the fallback.

The preferred arm runs, except in a *pair*: two episodes, one of each arm, in the order of a fair coin. Each
pair multiplies the statistics of an e-detector, and the preference changes when they reach `THRESHOLD`.

Invariant: the scale and the margin of a pair are fixed before its coin, and its score is an odd, increasing
function. So if the policy's returns in the two episodes sum to at least the fallback's, each multiplier's
expectation over the coin is at most 1, for any history and any drift. Before each pair, at most 1 is added
to a statistic, so false refusals are on average at least `THRESHOLD` pairs apart. Past returns only schedule
and scale the pairs, and are never evidence.

clients/c/src/return_check.c makes the same decisions. See journal/decisions/randomized-return-check.md.
"""

import math
import operator
import secrets
import statistics
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Self

from fleetgrad.agent.store import Document

THRESHOLD = 100.0
BET_FRACTIONS, BET_WEIGHTS = (0.5, 0.95), (0.1, 0.9)
"""Six clear losses reach `THRESHOLD`. Five would occur by chance every 62 pairs."""
_MAX_INTERVAL, _MAX_REFUSED_INTERVAL = 45, 35
"""In episodes between two pairs. The periods, 47 and 37, are prime, so pairs visit each phase of a week."""
_SHORT_INTERVAL, _INTERVAL_FACTOR = 10, 4
_MIN_CLEAR_PAYOFF, _MAX_MARGINAL_EVIDENCE = 0.9, 1.25
"""A clear loss shortens the interval. A loss that leaves only marginal evidence lengthens it."""
_HISTORY_LENGTH, _SCALE_LENGTH, _MEDIAN_RADIUS = 256, 64, 3
_LEVEL_LENGTH, _DROP_LENGTH, _MIN_DROP = 9, 2, 1.25
"""A drop is `_DROP_LENGTH` returns that are `_MIN_DROP` scales below the median of `_LEVEL_LENGTH` others."""
_MIN_SINGLE_DROP = 3.0
"""One return that is this many scales below the whole history is a drop too."""
_LASTING_DROP_LENGTH, _LASTING_HISTORY_LENGTH, _SCALES_PER_LASTING_DROP = 4, 128, 3.0
_MAX_FALLBACK_DROP, _MAX_FALLBACK_DROP_RATIO = 0.75, 8.0
"""In scales, and in drops of the policy. A fallback's drop above both is an outlier, and not a season."""
_MIN_LASTING_DROP, _MAX_LASTING_DROP = 12.0, 1.5
"""In lower quartiles of the changes, and in scales. A drop between them shows that frequent outliers have
raised the scale, which would hide the harm. With normal noise, no drop is between them."""
_STANDARD_ERROR_COUNT = 2.0
"""With 2, up to four outliers of any size are not significant."""
_MAX_ATTEMPT_COUNT = 4
"""A pair repeats an episode without any reward, and is abandoned after this many."""
_MAX_UNMEASURED_COUNT = 16
_MAX_REWARD = 1e150
"""A larger magnitude could overflow a sum of squares, and counts as missing."""
_MIN_SCALE = 1e-150
_UINT64_MASK = 2**64 - 1


class _EventStatistics(NamedTuple):
    mean: float
    variance: float
    """Of `mean`."""


def _clip_value(value: float, limit: float) -> float:
    return min(max(value, -limit), limit)


def _add_values(values: Iterable[float]) -> float:
    """Round as a loop in C does. The built-in `sum` compensates its rounding errors."""
    total = 0.0
    for value in values:
        total += value
    return total


def _subtract_running_median(values: Sequence[float]) -> list[float]:
    return [
        value - statistics.median(values[max(index - _MEDIAN_RADIUS, 0) : index + _MEDIAN_RADIUS + 1])
        for index, value in enumerate(values)
    ]


def _summarize_events(history: Sequence[tuple[float, bool]], scale: float) -> list[_EventStatistics]:
    """Summarize the events of the policy and of the fallback: the parts of their residuals beyond `scale`.

    A return must differ from its arm's running median both with and without the level of all episodes.
    Otherwise a change of that level between an arm's rare episodes would count as an event.
    """
    returns = [value for value, _ in history]
    detrended_returns, summaries = _subtract_running_median(returns), []
    for arm in (True, False):
        indexes = [index for index, (_, is_policy) in enumerate(history) if is_policy == arm]
        columns = (_subtract_running_median([x[i] for i in indexes]) for x in (returns, detrended_returns))
        residuals = (sorted((first, second, 0.0))[1] for first, second in zip(*columns, strict=True))
        excesses = [(residual - _clip_value(residual, scale)) / len(indexes) for residual in residuals]
        summaries.append(_EventStatistics(_add_values(excesses), _add_values(x * x for x in excesses)))
    return summaries


def _subtract_rewards(first: Sequence[float], second: Sequence[float]) -> float:
    """Return the difference of the measured rewards. Episodes of equal length count the same steps."""
    if len(first) == len(second):
        return _add_values(filter(math.isfinite, map(operator.sub, first, second)))
    return _add_values(filter(math.isfinite, first)) - _add_values(filter(math.isfinite, second))


@dataclass
class ReturnCheck:
    random_state: int = field(default_factory=lambda: secrets.randbits(64))
    is_refused: bool = False
    """The verdict. If True, the fallback is the preferred arm."""
    evidence: list[float] = field(default_factory=lambda: [0.0] * len(BET_FRACTIONS))
    """Against the preferred arm, for each of `BET_FRACTIONS`."""
    follows_clear_loss: bool = False
    """Whether the preferred arm lost the last pair by at least `_MIN_CLEAR_PAYOFF` scales."""
    history: list[tuple[float, bool]] = field(default_factory=list)
    """The return of each recent episode that had all of its rewards, and whether the policy acted."""
    interval: int = _MAX_INTERVAL
    """The number of episodes between two pairs while there is no evidence."""
    elapsed_count: int = 0
    """The episodes since the last pair or, within a pair, the consecutive ones without any reward."""
    unmeasured_count: int = 0
    """The policy's consecutive episodes without any reward."""
    pair_arm: bool | None = None
    """Within a pair, whether the policy acts in the next episode."""
    first_rewards: list[float] = field(default_factory=list)
    scale: float = _MIN_SCALE
    margin: float = 0.0
    """These three are of the current pair. The margin is added to the policy's return."""

    def to_document(self) -> Document:
        return vars(self).copy()

    @classmethod
    def from_document(cls, document: Document) -> Self:
        check = cls(**document)
        check.history = [(float(value), bool(is_policy)) for value, is_policy in check.history]
        return check

    @property
    def allows_policy(self) -> bool:
        return not self.is_refused if self.pair_arm is None else self.pair_arm

    @property
    def is_unmeasured(self) -> bool:
        """Whether the policy is refused because its episodes have no rewards."""
        return self.unmeasured_count >= _MAX_UNMEASURED_COUNT

    def record_episode(self, rewards: float | Sequence[float]) -> None:
        """Record the return, or each step's reward, of an episode in which `allows_policy` chose the arm."""
        is_policy, values = self.allows_policy, _convert_rewards(rewards)
        is_measured = any(map(math.isfinite, values))
        is_complete = self._extend_history(values, is_policy)
        self.elapsed_count += 1
        if is_policy:
            self.unmeasured_count = 0 if is_measured else self.unmeasured_count + 1
        if self.is_unmeasured and not self.is_refused:
            self._reverse_verdict(_SHORT_INTERVAL)
            self._end_pair()
        elif self.pair_arm is None:
            if not self.is_refused and is_complete and self._has_dropped():
                self.interval = 0
            self._start_due_pair()
        elif not is_measured:
            if self.elapsed_count == _MAX_ATTEMPT_COUNT:
                self.interval = _MAX_INTERVAL
                self._end_pair()
        elif not self.first_rewards:
            self.first_rewards, self.pair_arm, self.elapsed_count = values, not is_policy, 0
        else:
            difference = _subtract_rewards(values, self.first_rewards)
            self._score_pair(difference if is_policy else -difference)

    def record_reference(self, rewards: float | Sequence[float]) -> None:
        """Record an episode in which the device had no policy or no permission to act."""
        self._extend_history(_convert_rewards(rewards), is_policy=False)

    def _extend_history(self, rewards: list[float], is_policy: bool) -> bool:
        """Return False, and add nothing, if one of `rewards` is missing."""
        episode_return = _add_values(rewards)
        if is_complete := math.fabs(episode_return) <= _MAX_REWARD:
            self.history = [*self.history[1 - _HISTORY_LENGTH :], (episode_return, is_policy)]
        return is_complete

    def _estimate_scale(self) -> tuple[float, bool]:
        """Return the 7/8 quantile of the recent changes between consecutive returns of one arm, and False.

        If that hides a lasting drop of the policy's returns, return a fraction of the drop, and True.
        """
        changes, previous = [], dict[bool, float]()
        for value, is_policy in self.history[-_SCALE_LENGTH:]:
            if is_policy in previous:
                changes.append(math.fabs(value - previous[is_policy]))
            previous[is_policy] = value
        # One outlier and one step of the level give three large changes, however short the history is.
        omitted_count = max(len(changes) // 8, min(len(changes) // 2, 3))
        changes = sorted(changes) or [0.0]
        scale = changes[-1 - omitted_count]
        drop = self._measure_lasting_drop(scale)
        is_hidden = _MIN_LASTING_DROP * changes[len(changes) // 4] < drop < _MAX_LASTING_DROP * scale
        return max(drop / _SCALES_PER_LASTING_DROP if is_hidden else scale, _MIN_SCALE), is_hidden

    def _measure_lasting_drop(self, scale: float) -> float:
        """Return how far all of the policy's latest returns are below the median of its earlier ones.

        The fallback's drop from its highest recent return is subtracted, since a season lowers both arms.
        """
        history = self.history[-_LASTING_HISTORY_LENGTH:]
        returns = [value for value, is_policy in history if is_policy]
        if len(returns) < _LEVEL_LENGTH + _LASTING_DROP_LENGTH:
            return 0.0
        drop = statistics.median_low(returns[:-_LASTING_DROP_LENGTH]) - max(returns[-_LASTING_DROP_LENGTH:])
        others = [value for value, is_policy in history if not is_policy] or [0.0]
        max_return, max_drop = max(others), max(_MAX_FALLBACK_DROP * scale, _MAX_FALLBACK_DROP_RATIO * drop)
        return drop - next(max_return - x for x in reversed(others) if max_return - x <= max_drop)

    def _estimate_margin(self) -> float:
        """Return the policy's advantage per episode in rare events, which clipping removes from the score.

        It exceeds `scale` only if it is significant, which bounds the effect of wrong rewards.
        Unless the policy is refused it is at least 0, so that it cannot cause a false refusal.
        """
        policy, fallback = _summarize_events(self.history, self.scale)
        advantage = policy.mean - fallback.mean
        lower_bound = advantage - _STANDARD_ERROR_COUNT * math.sqrt(policy.variance + fallback.variance)
        # The fallback's few episodes may contain no event, and the policy may have lowered the events' cost.
        return max(lower_bound, min(advantage if self.is_refused else 2 * math.fabs(advantage), self.scale))

    def _has_dropped(self) -> bool:
        returns = [value for value, _ in self.history]
        has_just_won = self.elapsed_count <= _DROP_LENGTH and self._get_mean_evidence() <= 1
        if len(returns) <= _LEVEL_LENGTH:
            return False
        single_drop, drop = min(returns[:-1]) - returns[-1], 0.0
        if len(returns) >= _LEVEL_LENGTH + _DROP_LENGTH and not has_just_won:
            level = statistics.median(returns[-_LEVEL_LENGTH - _DROP_LENGTH : -_DROP_LENGTH])
            drop = level - max(returns[-_DROP_LENGTH:])
        if max(single_drop, drop) <= 0:
            return False
        scale, _ = self._estimate_scale()
        return single_drop > _MIN_SINGLE_DROP * scale or drop > _MIN_DROP * scale

    def _get_mean_evidence(self) -> float:
        return _add_values(self.evidence) / len(self.evidence)

    def _start_due_pair(self) -> None:
        """The fourth power of the evidence divides `interval`, so clear losses make pairs consecutive."""
        scale, is_drop_hidden = self._estimate_scale()
        if is_drop_hidden and not self.is_refused:
            self.interval = 0  # an outlier decides many pairs, and must not end the series
        evidence = max(self._get_mean_evidence(), 1.0)
        square = evidence * evidence
        interval = min(self.interval, _MAX_REFUSED_INTERVAL) if self.is_refused else self.interval
        if (self.elapsed_count + 1) * square * square > interval:
            self.scale = scale
            self.margin = self._estimate_margin()
            self.pair_arm, self.elapsed_count = self._draw_bit(), 0

    def _score_pair(self, policy_advantage: float) -> None:
        score = _clip_value(policy_advantage + self.margin, self.scale) / self.scale
        payoff = score if self.is_refused else -score
        self.evidence = [
            max(value + self.follows_clear_loss, 1.0) * (1 + fraction * payoff)
            for value, fraction in zip(self.evidence, BET_FRACTIONS, strict=True)
        ]
        self.follows_clear_loss = payoff >= _MIN_CLEAR_PAYOFF
        if self._get_mean_evidence() <= (_MAX_MARGINAL_EVIDENCE if payoff > 0 else 1):
            self.interval = min(_INTERVAL_FACTOR * self.interval + 1, _MAX_INTERVAL)
        elif self.follows_clear_loss:
            self.interval //= _INTERVAL_FACTOR
        if _add_values(map(operator.mul, BET_WEIGHTS, self.evidence)) >= THRESHOLD:
            self._reverse_verdict(_SHORT_INTERVAL if self.is_refused else _MAX_INTERVAL)
        self._end_pair()
        self._start_due_pair()

    def _end_pair(self) -> None:
        self.pair_arm, self.first_rewards, self.elapsed_count = None, [], 0

    def _reverse_verdict(self, interval: int) -> None:
        self.is_refused, self.evidence = not self.is_refused, [0.0] * len(BET_FRACTIONS)
        self.follows_clear_loss, self.interval = False, interval

    def _draw_bit(self) -> bool:
        """Return the highest bit of the next output of SplitMix64, which C can reproduce."""
        self.random_state = (self.random_state + 0x9E3779B97F4A7C15) & _UINT64_MASK
        # C firmware may leave `random_state` at 0. The bits of `scale` differ between such devices.
        value = self.random_state ^ int.from_bytes(struct.pack(">d", self.scale))
        value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & _UINT64_MASK
        return bool(((value ^ value >> 27) * 0x94D049BB133111EB) >> 63 & 1)


def _convert_rewards(rewards: float | Sequence[float]) -> list[float]:
    """Return NaN for each missing reward."""
    values = rewards if isinstance(rewards, Iterable) else [rewards]
    return [float(value) if math.fabs(value) <= _MAX_REWARD else math.nan for value in values]
