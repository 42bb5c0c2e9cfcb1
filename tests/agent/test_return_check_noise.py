"""The return check on noisy returns, and with few complete pairs."""

import math

import numpy as np

from fleetgrad.agent.return_check import ReturnCheck


def test_stationary_noisy_returns_cause_no_refusal():
    check, policy_count = ReturnCheck(0), 0
    for alternatives in np.random.default_rng(0).normal((-2, -1), 1, (2000, 2)):
        policy_count += check.allows_policy
        check.record_episode(alternatives[int(check.allows_policy)])
        assert not check.is_refused
    assert policy_count >= 1900


def test_gradual_harm_is_refused_with_one_fallback_return_in_four():
    check, fallback_count = ReturnCheck(0), 0
    for policy_return in np.linspace(0, -20, 200):
        fallback_count += not check.allows_policy
        fallback_return = policy_return + 4 if fallback_count % 4 == 0 else math.nan
        check.record_episode(policy_return if check.allows_policy else fallback_return)
    assert check.is_refused
