import numpy as np

from fleetgrad.learning.watchdog import ExclusionWatchdog

RETURNS = np.random.default_rng(0).standard_normal(256)


def run_rounds(watchdog, round_count, excluded_fraction, offset):
    for _ in range(round_count):
        watchdog.check_round(excluded_fraction, lambda: RETURNS + offset)
    return watchdog.is_suspended


def test_filters_stay_on_while_the_return_holds():
    watchdog = ExclusionWatchdog()
    assert not any(run_rounds(watchdog, 8, 0.2, offset) for offset in (0, 0.5, 0.48, 1))


def test_each_fall_of_the_return_reverses_the_decision():
    watchdog = ExclusionWatchdog()
    decisions = [run_rounds(watchdog, 8, 0.2, offset) for offset in (0, -0.1, 0, -0.1, -0.1)]
    assert decisions == [False, True, True, False, False]


def test_suspension_ends_by_itself():
    watchdog = ExclusionWatchdog()
    run_rounds(watchdog, 8, 0.2, 0)
    assert run_rounds(watchdog, 100, 0.2, -1)
    assert not run_rounds(watchdog, 30, 0.2, -1)


def test_suspension_lasts_while_the_return_recovers():
    watchdog = ExclusionWatchdog()
    run_rounds(watchdog, 8, 0.2, 0)
    assert all(run_rounds(watchdog, 100, 0.2, offset) for offset in (-1, -0.8, -0.6, -0.4))


def test_loss_without_an_exclusion_does_not_count():
    watchdog = ExclusionWatchdog()
    run_rounds(watchdog, 8, 0.2, 0)
    run_rounds(watchdog, 8, 0, -1)
    assert not run_rounds(watchdog, 8, 0.2, -1)


def test_non_finite_returns_do_not_hide_a_later_fall():
    watchdog = ExclusionWatchdog()
    assert [run_rounds(watchdog, 8, 0.2, offset) for offset in (np.nan, 0, -1)] == [False, False, True]


def test_simulator_does_not_run_without_an_exclusion():
    watchdog, calls = ExclusionWatchdog(), []
    for _ in range(20):
        watchdog.check_round(0.02, lambda: calls.append(1))
    assert calls == []
