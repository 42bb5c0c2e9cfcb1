"""Compares checks of the returns by the policy's share of episodes 140 to 504, and by their regret.

    git show e955dcd:src/fleetgrad/agent/return_check.py > earlier_check.py
    python -m experiments.return_checks earlier_check.py

Each argument is a file that defines another `ReturnCheck`. See journal/decisions/randomized-return-check.md.
"""

import math
import random
import runpy
import statistics
import sys

import numpy as np

from fleetgrad.agent.return_check import ReturnCheck
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.building_model.baselines import plan_schedule_actions

DEVICE_COUNT, EPISODE_COUNT, FIRST_INDEX = 100, 505, 140
SHAPE, INDEXES = (DEVICE_COUNT, EPISODE_COUNT), np.arange(EPISODE_COUNT)
IS_LATE = INDEXES >= FIRST_INDEX
rng = np.random.default_rng(2)  # the constants were tuned with seed 1


class FixedBoundCheck:
    """The rejected design: single randomized episodes, and a declared bound on their deviation."""

    def __init__(self, seed, max_deviation=2.0):
        self._max_deviation, self._rng = max_deviation, random.Random(seed)
        self._returns, self._evidence, self._prefers_policy = [], [0.0, 0.0], True
        self._draw_arm()

    def _draw_arm(self):
        self._probability = 0.5 if statistics.fmean(self._evidence) > 3 else 0.1
        self._uses_other_arm = self._rng.random() < self._probability
        self.allows_policy = self._prefers_policy != self._uses_other_arm

    def record_episode(self, episode_return):
        if math.isfinite(episode_return):
            deviation = episode_return - statistics.median(self._returns or [episode_return])
            score = max(-1.0, min(1.0, deviation / self._max_deviation))
            payoff = score * (self._uses_other_arm - self._probability) / (1 - self._probability)
            bets = zip(self._evidence, (0.3, 0.9), strict=True)
            self._evidence = [max(value, 1) * (1 + fraction * payoff) for value, fraction in bets]
            self._returns = [*self._returns[-8:], episode_return]
            if statistics.fmean(self._evidence) >= 100:
                self._evidence, self._prefers_policy = [0.0, 0.0], not self._prefers_policy
        self._draw_arm()


def draw_returns(fallback_mean, advantage, noise=0.3):
    """Return the (fallback, policy) returns of each device and episode."""
    return np.stack(
        [rng.normal(mean, noise, SHAPE) for mean in (fallback_mean, fallback_mean + advantage)], -1
    )


def draw_events(probability):
    return rng.random(SHAPE) < probability


def generate_tuning_cases():
    harm, seasons, drop = np.where(IS_LATE, -1, 1), -2 * np.sin(INDEXES / 58), INDEXES >= 60
    yield "harmful", draw_returns(-2, harm)
    yield "harmful, 2% outliers", draw_returns(draw_events(0.02) * rng.choice([-1e6, 1e6], SHAPE), harm)
    yield "harmful after costs fall", draw_returns(-2 - 4 * (drop & (INDEXES < 120)), harm)
    yield "harmful from the start", draw_returns(-2, -1)
    yield "harmful, half missing", draw_returns(np.where(draw_events(0.5), np.nan, -2), harm)
    yield "harmful by one deviation", draw_returns(-2, 0.3 * harm)
    yield "harmful on 3 days a week", draw_returns(-2, 0.2 - 5 * (IS_LATE & (INDEXES % 7 < 3)), 0.1)
    yield "harmful because the fallback improves", draw_returns(-1 - harm, harm)
    yield "harmful, Cauchy noise", draw_returns(0.2 * rng.standard_cauchy(SHAPE), harm, 0)
    yield "good", draw_returns(-2, 1)
    yield "good, cost steps", draw_returns(-2 - 3 * (INDEXES // 50 % 2), 1)
    events = draw_events(0.1)
    yield "good only in 10% events", draw_returns(-2 - 6 * events, np.where(events, 5, -0.2))
    yield "good only in 5% paid events", draw_returns(-0.008 * drop, 8 * draw_events(0.05) - 0.002, 0.001)
    events = draw_events(0.05)
    yield "good only in 5% costly events", draw_returns(-0.8 * drop - 10 * events, 6 * events - 0.2, 0.1)
    yield "good only in a monthly event", draw_returns(seasons, 8 * (INDEXES % 30 == 0) - 0.2, 0.1)


def generate_held_out_cases():
    task = create_task(EnvironmentConfig(heating=True, homes=True))
    members, days = (values.ravel() for values in np.indices(SHAPE))
    problem = task.create_problem("evaluation", members, days, days % 365)
    schedule = plan_schedule_actions(task.default_schedule, problem.days)
    thermostat, good, harmful = (
        problem.compute_schedule_returns(actions).reshape(SHAPE)
        for actions in (0 * schedule, schedule, 0 * schedule - 0.4)
    )
    yield "homes: good schedule", np.stack([thermostat, good], -1)
    yield "homes: harmful by 2 K", np.stack([thermostat, np.where(IS_LATE, harmful, good)], -1)
    for name, advantage in (("good", 1 + 0 * INDEXES), ("harmful", np.where(IS_LATE, -1, 1))):
        yield f"{name}, returns times 0.01", 0.01 * draw_returns(-2, advantage)
        yield f"{name}, random walk", draw_returns(rng.normal(0, 0.5, SHAPE).cumsum(axis=1), advantage)
        yield f"{name}, weekends differ by 3", draw_returns(3 * (INDEXES % 7 < 2), advantage)
        yield (
            f"{name}, returns 0 or 1",
            1.0 * np.stack([draw_events(0.5), draw_events(0.5 + 0.3 * advantage)], -1),
        )
    yield "harmful gradually", draw_returns(-2, np.maximum(1 - INDEXES / FIRST_INDEX, -1))
    yield "harmful only in 10% events", draw_returns(-2, 0.2 - 8 * IS_LATE * draw_events(0.1))
    events = draw_events(0.08).repeat(3, axis=1)[:, :EPISODE_COUNT]
    yield "good only in 3-day events", draw_returns(-2 - 9 * events, 7 * events - 0.2)
    weekdays = (INDEXES + np.arange(DEVICE_COUNT)[:, None]) % 7
    yield "harmful on 3 days a week from the start", draw_returns(-2, 0.2 - 5 * (weekdays < 3), 0.1)


def generate_recurring_event_cases():
    """Wrong rewards in both arms, and real events that look like them."""
    harm, seasons = np.where(IS_LATE, -1, 1), -2 * np.sin(INDEXES / 58)
    for probability in (0.1, 0.2):
        for reward in (-9999, 9999):
            returns = draw_returns(-2, harm, 0.1)
            returns[draw_events(probability)] = reward
            yield f"harmful, {probability:.0%} wrong rewards of {reward}", returns
    for loss, noise in ((0.2, 0.1), (0.2, 0.01), (0.5, 0.1)):
        for name, level in (("seasons", seasons), ("cost steps", -0.8 * (INDEXES // 50 % 2))):
            events = draw_events(0.15)
            returns = draw_returns(level - 10 * events, 6 * events - loss, noise)
            yield f"good only in 15% costly events, loss {loss}, noise {noise}, {name}", returns


def measure_check(create_check, returns):
    """The regret is the return that is lost against the better arm, over the difference of the two arms."""
    decisions = np.empty(SHAPE, bool)
    for device_index, rows in enumerate(returns.tolist()):
        check = create_check(1000 + device_index)
        for index, alternatives in enumerate(rows):
            decisions[device_index, index] = check.allows_policy
            check.record_episode(alternatives[check.allows_policy])
    advantages, decisions = np.diff(returns)[:, IS_LATE, 0], decisions[:, IS_LATE]
    total = np.nansum(advantages)
    regret = (max(total, 0) - np.nansum(advantages * decisions)) / abs(total)
    return f"{decisions.mean():.2f} ({regret:.2f})"


def measure_refusal_interval():
    """Return the mean number of episodes until a policy that equals the fallback is refused."""
    episode_count = 0
    for seed in range(DEVICE_COUNT):
        check = ReturnCheck(seed)
        while not check.is_refused:
            check.record_episode(rng.normal())
            episode_count += 1
    return episode_count / DEVICE_COUNT


def main():
    classes = [runpy.run_path(path)["ReturnCheck"] for path in sys.argv[1:]]
    factories = [*(lambda _, create=create: create() for create in classes), FixedBoundCheck, ReturnCheck]
    print("case", *sys.argv[1:], "fixed bound", "current", sep=" | ")
    cases = (*generate_tuning_cases(), *generate_held_out_cases(), *generate_recurring_event_cases())
    for name, returns in cases:
        print(name, *(measure_check(factory, returns) for factory in factories), sep=" | ", flush=True)
    print("episodes per false refusal:", measure_refusal_interval())


if __name__ == "__main__":
    main()
