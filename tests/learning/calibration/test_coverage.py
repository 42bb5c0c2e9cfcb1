"""A fifth of the devices can neither raise nor hide the coverage alert."""

import math
import sys
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from fleetgrad.cli import training
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator import job_inputs
from fleetgrad.coordinator.entries import Promotion, StablePolicy, Step
from fleetgrad.learning.calibration.distribution import ParameterSpace
from fleetgrad.learning.calibration.members import create_calibrated_task, draw_member_indexes, draw_members
from fleetgrad.learning.calibration.report import create_coverage_report
from fleetgrad.learning.calibration.state import create_initial_calibration, encode_calibration
from fleetgrad.learning.defence.majority import MajorityState, encode_majority_state
from fleetgrad.learning.optimizer.state import OptimizerState, decode_optimizer_state, encode_optimizer_state
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning.calibration.harness import ParameterTask, calibrate_fleet
from tests.learning.harness import Fleet, GroupedTask


def draw_masses(low, high):
    masses = strategies.floats(math.log(low), math.log(high)).map(math.exp)
    return strategies.tuples(masses, masses)


@strategies.composite
def draw_fleets(draw, honest_masses, min_signal):
    """The most harmful adversaries lie a few deviations of a row from the honest devices."""
    masses, signal = draw(honest_masses), draw(strategies.floats(min_signal, 8))
    offset = draw(strategies.sampled_from([-12, -4, -2, -1, 1, 2, 4, 12]))
    hostile_masses = np.multiply(masses, math.exp(offset / signal))
    return masses, hostile_masses, signal, draw(strategies.floats(0, 2)), draw(strategies.integers(0, 2**32))


@pytest.mark.slow
@settings(max_examples=30, deadline=None, derandomize=True)
@given(draw_fleets(draw_masses(1, 2), 4) | draw_fleets(strategies.just((1, 2)), 2))
def test_no_fifth_raises_the_alert_for_a_fleet_within_the_ranges(fleet):
    assert {report.coverage for report in calibrate_fleet(*fleet)} == {"unknown", "covered"}


@pytest.mark.slow
@settings(max_examples=30, deadline=None, derandomize=True)
@given(draw_fleets(draw_masses(4, 10) | draw_masses(0.2, 0.5), 2))
def test_no_fifth_hides_the_alert_for_a_fleet_far_from_the_ranges(fleet):
    for report in calibrate_fleet(*fleet)[30:]:
        assert report.coverage == "ranges_off" and report.ranges[0].is_off


@pytest.mark.parametrize("hostile_mass", [0.01, 1.5, 5, 100])
def test_a_fifth_cannot_hide_a_wrong_range(hostile_mass):
    report = calibrate_fleet((5, 5), (hostile_mass, hostile_mass))[-1]
    assert report.coverage == "ranges_off"
    assert [entry.is_off for entry in report.ranges] == [True, False]
    assert report.ranges[0].calibrated_median == pytest.approx(5, rel=0.3)


@pytest.mark.parametrize("hostile_mass", [0.01, 4, 100])
def test_a_fifth_cannot_discredit_a_range_even_if_the_fleet_is_at_its_end(hostile_mass):
    report = calibrate_fleet((1.95, 1.95), (hostile_mass, hostile_mass))[-1]
    assert report.coverage == "covered"
    assert report.ranges[0].calibrated_median == pytest.approx(1.95, rel=0.3)


def test_a_fifth_cannot_discredit_a_range_that_rows_hardly_reveal():
    reports = calibrate_fleet((1, 2), (100, 100), signal=1, hostile_noise=0)
    assert {report.coverage for report in reports[30:]} == {"covered"}


@pytest.mark.parametrize("signal", [1, 2])
def test_an_honest_fleet_corrects_a_range_that_rows_hardly_reveal(signal):
    report = calibrate_fleet((4, 4), (4, 4), signal)[-1]
    assert report.ranges[0].is_off
    assert report.ranges[0].calibrated_median == pytest.approx(4, rel=0.25)


@pytest.mark.slow
def test_honest_fleet_within_the_ranges_raises_no_coverage_alert():
    overrides = ["hours=0.4", "environment.simulator.ranges.departure_hour=[12, 15]"]
    scenario = load_scenario(Path("scenarios/wrong_simulator/charger.toml"), overrides)
    assert simulate_scenario(scenario, 1).report.mean_diagnostics["range_error"] < 0.1


@pytest.mark.parametrize(("step_index", "expected"), [(0, "unknown"), (29, "unknown"), (30, "covered")])
def test_simulator_that_is_declared_exact_is_not_covered_before_the_fleet_has_voted(step_index, expected):
    state = OptimizerState(step_index, 0, 0, 0)
    assert create_coverage_report(GroupedTask(gains=(0.5, 0.5)), state).coverage == expected


def test_changed_ranges_discard_the_calibration():
    space, task = ParameterSpace(ParameterTask()), ParameterTask(mass=(1.0, 3.0))
    calibration = encode_calibration(space, create_initial_calibration(space))
    assert create_calibrated_task(task, calibration) is task
    state = OptimizerState(1, 0, 0, 0, calibration=calibration)
    assert create_coverage_report(task, state).coverage == "unknown"
    state = state._replace(majority=encode_majority_state(MajorityState(correction=1)))
    assert create_coverage_report(task, state).coverage == "model_error"


@pytest.mark.parametrize("majority", [MajorityState(correction=1), MajorityState(rejection=1)])
def test_coverage_follows_the_committed_state_of_a_version_without_diagnostics(majority, monkeypatch):
    """learning-4 (0.8.0): only a round has diagnostics, and a promotion copies the optimizer's state."""
    state = OptimizerState(1, 0, 0, 0, majority=encode_majority_state(majority))
    step, client, reports = Step(2, b"", b"", encode_optimizer_state(state)), Mock(), []
    client.read_version_entry().body = Promotion(StablePolicy(2, 0, 0.0, b""), step, "")
    monkeypatch.setattr(training, "AdminClient", lambda directory: client)
    monkeypatch.setattr(training, "print_result", lambda report, as_json: reports.append(report))
    monkeypatch.setattr(job_inputs, "load_job", lambda *_: Mock(task=GroupedTask(gains=(0.5, 0.5))))
    training.print_coverage()
    assert [(report.coverage, report.simulator_correction) for report in reports] == [("model_error", 1)]


@pytest.mark.parametrize(
    "limits", [(0, math.inf), (-math.inf, 3), (0.5, math.inf), (-sys.float_info.max, sys.float_info.max)]
)
def test_unbounded_limit_gives_finite_members(limits):
    """learning-3 (0.8.0)."""
    task = ParameterTask()
    task.simulator_limits = {"mass": limits}
    space = ParameterSpace(task)
    indexes = draw_member_indexes(600, b"calibrated", np.random.default_rng(0))
    members = draw_members(space, create_initial_calibration(space), indexes)
    assert np.abs(members.values).max() < 20 and members.values[0, members.is_probe].max() > 2.5


def test_a_task_with_too_many_ranges_is_reported_as_not_calibrated():
    task = ParameterTask()
    task.simulator_ranges = {f"mass_{index}": (1, 2) for index in range(49)}
    assert create_coverage_report(task, OptimizerState(0, 0, 0, 0)).coverage == "not_calibrated"


def test_a_log_that_release_0_7_reads_gets_no_calibration():
    fleet = Fleet(GroupedTask())
    for _ in range(3):
        fleet.context = replace(fleet.context, is_state_extensible=False)
        result = fleet.train_policy(1)
        assert result.optimizer_state[0] == 5 and "range_error" not in result.diagnostics
        assert max(decode_optimizer_state(result.optimizer_state, 0).retained_members) < 2**31
