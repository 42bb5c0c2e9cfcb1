"""Sequences of (fallback, policy) returns, and the decisions of `ReturnCheck` on them."""

import numpy as np

from fleetgrad.agent.return_check import ReturnCheck


def create_returns(fallback_return, policy_return, episode_count):
    return np.add.outer(np.sin(np.arange(episode_count)), [fallback_return, policy_return])


def create_event_returns(policy_gains, seasonal_drop):
    """Return 20 seeds' (fallback, policy) returns of 425 days. `seasonal_drop` applies from day 60."""
    returns = np.random.default_rng(0).normal(-2, 0.1, (20, 425, 2))
    returns[:, 60:] -= seasonal_drop
    returns[:, :, 1] += policy_gains
    return returns


def run_check(returns, reference_count=0, seed=0):
    """Return 1 where the policy acted. The first `reference_count` episodes have no permission to act."""
    check, decisions = ReturnCheck(seed), []
    for fallback_return, _ in returns[:reference_count]:
        check.record_reference(fallback_return)
    for alternatives in returns[reference_count:]:
        decisions.append(int(check.allows_policy))
        check.record_episode(alternatives[decisions[-1]])
    return decisions


def measure_policy_share(returns_by_device, first_index=60):
    return np.mean([run_check(rows, seed=seed)[first_index:] for seed, rows in enumerate(returns_by_device)])
