import json
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.errors import FleetgradError
from fleetgrad.learning.factory import create_learner
from fleetgrad.learning.interface import StepResult
from fleetgrad.simulation.runner import simulate_scenario

REPOSITORY = Path(__file__).parents[2]
SMALL_NETWORK = [
    "policy.hidden_sizes=[48, 48]",
    "policy.block_count=16",
    "fleet.enrolled_count=600",
    "fleet.online_count=300",
    "coordinator.min_window_rounds=3",
    "evaluation.episode_count=300",
    "learning.episodes_per_gradient=16",
]


def simulate(*overrides, worker_count=1):
    return simulate_scenario(load_scenario(None, [*SMALL_NETWORK, *overrides]), worker_count).report


def run_command(*arguments, directory):
    command = [sys.executable, "-m", "fleetgrad", "simulate", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, cwd=directory)


@pytest.mark.slow
def test_command_trains_under_attack_within_the_budget_and_saves_its_outputs(tmp_path):
    options = [argument for override in SMALL_NETWORK for argument in ("--set", override)]
    scenario_path = REPOSITORY / "scenarios" / "small.toml"
    process = run_command(
        scenario_path,
        "--hours",
        1,
        "--workers",
        2,
        "--output-directory",
        "run",
        "--json",
        *options,
        directory=tmp_path,
    )
    report = json.loads(process.stdout)
    assert report["thermostat_return"] < report["returns_by_hour"][0] < report["final_return"]
    assert report["committed_versions"] > 60
    assert 0 < report["mean_bytes_per_online_hour"] < report["max_bytes_in_any_hour"] <= 300_000
    assert {path.name for path in (tmp_path / "run").iterdir()} == {
        "report.json",
        "report.png",
        "policy.safetensors",
    }


@pytest.mark.slow
def test_result_depends_on_the_seed_and_not_on_the_worker_count():
    reports = [
        simulate("hours=0.1", f"seed={seed}", worker_count=worker_count)
        for seed, worker_count in [(1, 1), (1, 4), (2, 1)]
    ]
    first, second, third = (msgspec.structs.replace(report, wall_seconds=0) for report in reports)
    assert first == second
    assert first.committed_versions > 0
    assert first.final_return != third.final_return


@pytest.mark.slow
def test_attack_that_inspects_the_learner_gives_the_same_result_after_it_ran_in_its_own_process():
    overrides = ("hours=0.04", "fleet.attack=subgroup", "learning.episodes_per_gradient=2")
    expected, actual = (simulate(*overrides, worker_count=count) for count in (1, 4))
    assert actual.committed_versions > 2
    assert (actual.curve, actual.mean_diagnostics) == (expected.curve, expected.mean_diagnostics)


def test_failover_replaces_the_learner_at_its_interval(monkeypatch):
    learners = []

    def record_learner(*arguments):
        learners.append(Mock(wraps=create_learner(*arguments)))
        return learners[-1]

    monkeypatch.setattr("fleetgrad.simulation.learner_host.create_learner", record_learner)
    simulate("hours=0.1", "failover_interval_minutes=2.5", "learning.episodes_per_gradient=2")
    assert [learner.prepare_step.call_count for learner in learners] == [4, 5, 3]


def test_fleet_trains_on_after_an_automatic_rollback_which_the_report_counts(monkeypatch):
    def compute_step(context, batch):
        row_count, block_size = batch.gradients.shape
        rollback = {"pause_reason": "fell", "rollback_version": 1} if context.parent_version == 3 else {}
        return StepResult(np.ones(row_count, bool), np.ones(block_size, np.int32), **rollback)

    monkeypatch.setattr(
        "fleetgrad.simulation.learner_host.create_learner", lambda *_: Mock(compute_step=compute_step)
    )
    report = simulate("hours=0.37", "fleet.attack=none", "learning.episodes_per_gradient=2")
    assert (report.rollback_count, report.paused_rounds["automatic_rollback"]) == (1, 20)
    assert report.curve[-1].version > 6


@pytest.mark.slow
def test_plugins_replace_the_link_and_availability_models(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "examples")
    report = simulate(
        "hours=0.5",
        "fleet.attack=none",
        "fleet.enrolled_count=300",
        "fleet.link_model=fleet_models:TwoCarriers",
        "fleet.availability_model=fleet_models:RegionalOutage",
        "fleet.availability_options={start_hours=0.15, end_hours=0.35}",
    )
    version_by_minute = {round(60 * point.hours): point.version for point in report.curve}
    assert report.paused_rounds["too_few_agents"] > 10
    assert 0 < version_by_minute[15] == version_by_minute[20] < version_by_minute[30]


@pytest.mark.parametrize(
    ("override", "expected_message"),
    [
        ("fleet.attack=alei", "fleet.attack='alei' is neither"),
        ("fleet.link_model=missing.module:Links", "cannot import 'missing.module:Links'"),
        ("fleet.link_options={max_delay=3}", "unexpected keyword argument 'max_delay'"),
        ("fleet.link_options={loss_probability=2}", "loss_probability=2"),
        ("fleet.link_options={jitter='high'}", "jitter"),
        ("learning.algorithm=sgd", "sgd"),
        ("policy.hidden_sizes=[200, 200]", "fit a datagram"),
    ],
)
def test_invalid_scenario_gets_a_clear_error(override, expected_message):
    with pytest.raises(FleetgradError, match=expected_message):
        simulate("hours=0.01", override)


def test_missing_scenario_file_is_an_error_without_a_traceback(tmp_path):
    process = run_command("absent.toml", directory=tmp_path)
    assert (process.returncode, process.stdout) == (1, "")
    assert process.stderr.startswith("error: absent.toml")
