import pytest

from benchmarks.failover import Commit, create_trial


def test_paused_rounds_delay_the_version_but_not_the_round():
    pauses = [Commit(101.5 + 7.5 * index, "too_few_agents") for index in range(7)]
    trial = create_trial("replica", 99.0, [*pauses, Commit(152.6, ""), Commit(160.1, "")], 100.0, 7.5)
    assert (trial.commit_delay_seconds, trial.round_delay_seconds) == pytest.approx((52.6, 1.5))
    assert trial.pause_reasons == ["too_few_agents"] * 7


def test_slow_takeover_delays_both():
    trial = create_trial("replica", 99.0, [Commit(104.0, ""), Commit(107.6, "")], 100.0, 7.5)
    assert (trial.commit_delay_seconds, trial.round_delay_seconds, trial.pause_reasons) == (4.0, 4.0, [])
