"""The attack benchmark's figures, from run files with known values."""

import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from fleetgrad.bench.attack_study.files import RunFile
from fleetgrad.bench.attack_study.final_policy import FinalPolicy, evaluate_final_policy
from fleetgrad.bench.attack_study.matrix import Run, Setting, list_runs
from fleetgrad.bench.attack_study.variants import VARIANTS
from fleetgrad.bench.attacks import run_attacks_benchmark
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis
from fleetgrad.reports.evaluation import evaluate_policy
from fleetgrad.simulation.progress import RunResult
from fleetgrad.simulation.report import CurvePoint, GroupResult, Report

SETTING = Setting("year", ())
THERMOSTAT_RETURN = -10


def write_run(
    directory, attack, gains, setting=SETTING, workshop_gain=4.0, heating_ratio=0.1, variant="default"
):
    """`gains` has the gain over the thermostat at each full hour. The tuned schedule gains 1."""
    curve = [CurvePoint(hour, hour, THERMOSTAT_RETURN + gain) for hour, gain in enumerate(gains)]
    defaults = {field.name: field.type() for field in msgspec.structs.fields(Report) if field.required}
    values = {
        "final_return": curve[-1].mean_return,
        "realized_return": curve[-1].mean_return - 0.2,
        "thermostat_return": THERMOSTAT_RETURN,
        "baseline_returns": {"thermostat": THERMOSTAT_RETURN, "precooling": THERMOSTAT_RETURN + 1},
        "groups": [GroupResult("honest", None, None, 1, None, {}, 0.0)],
        "curve": curve,
    }
    ratios = {"all": 0.2, "heating": heating_ratio, "cooling": 0.3}
    final_policy = FinalPolicy(16_000, {"house": 1.0, "workshop": workshop_gain}, ratios)
    directory.mkdir(exist_ok=True)
    path = directory / Run(variant, attack, 1).get_file_name(setting)
    path.write_bytes(msgspec.json.encode(RunFile("", setting, "", Report(**defaults | values), final_policy)))


def merge_runs(directory):
    run_attacks_benchmark(output_directory=directory, merge=True)
    results = json.loads((directory / "summary.json").read_text())
    return {(result["setting"], result["attack"]): result for result in results}


def test_figures_compare_an_attack_with_the_honest_run_and_the_learner_alone(tmp_path):
    write_run(tmp_path / "node0", "none", [0.5, 1.5, 2.0])
    write_run(tmp_path / "node1", "learner_alone", [0.5, 0.6, 1.2])
    write_run(tmp_path / "node2", "ipm", [0.5, 0.9, 1.6], workshop_gain=1.0, heating_ratio=0.17)
    result = merge_runs(tmp_path)["year", "ipm"]
    expected = {
        "gains": [1.6],
        "retained_gains": [0.8],
        "retained_gains_over_precooling": [0.6],
        "min_retained_gain_after_first_hour": 0.6,
        "gains_over_learner_alone": [0.2],
        "realized_gain_shares": [0.875],
        "min_group_retained_gains": {"house": 1.0, "workshop": 0.25},
    }
    for name, value in expected.items():
        assert result[name] == pytest.approx(value), name
    table = (tmp_path / "table.md").read_text()
    assert "| default | -8.000 | 2.000 | 1.200 | 1.000 | 0.900 |" in table
    assert "| 1.600 ipm | 0.800 ipm | 0.600 ipm | 0.600 ipm |" in table  # the learner alone is no attack
    assert "| 0.250 ipm (workshop) | 7.0% ipm | 0.0% |" in table


def test_oracle_share_compares_a_wrong_simulator_with_the_honest_run_of_the_right_one(tmp_path):
    write_run(tmp_path, "none", [1.0, 1.9, 2.0], variant="year")
    write_run(tmp_path, "none", [1.0, 1.5, 1.6], variant="fabric")
    write_run(tmp_path, "ipm", [1.0, 0.7, 1.2], variant="fabric")
    merge_runs(tmp_path)
    assert (
        "| fabric | ipm | 1.200 | 0.600 | 0.750 | -0.300 | -0.300 | 0 |"
        in (tmp_path / "table.md").read_text()
    )
    assert Run("year_july", "none", 1) in list_runs(["fabric_july"], [], [1])


def test_runs_with_other_overrides_have_their_own_honest_pair_and_plot(tmp_path):
    other = Setting("year", ("fleet.online_count=500",))
    for setting, honest_gain in ((SETTING, 2.0), (other, 4.0)):
        write_run(tmp_path, "none", [0, honest_gain], setting)
        write_run(tmp_path, "ipm", [0, 1.0], setting)
    results = merge_runs(tmp_path)
    assert [results[setting.name, "ipm"]["retained_gains"] for setting in (SETTING, other)] == [[0.5], [0.25]]
    assert len(list(tmp_path.glob("retained-gain.*.png"))) == 2


def test_conflicting_files_of_one_run_are_refused(tmp_path):
    write_run(tmp_path / "first", "none", [0, 1])
    write_run(tmp_path / "second", "none", [0, 2])
    with pytest.raises(InputError, match="another file of the same run"):
        merge_runs(tmp_path)


def test_final_policy_agrees_with_the_evaluation_report():
    scenario = load_scenario(
        Path("scenarios/year.toml"), ["policy.hidden_sizes=[16]", "policy.initial_schedule=none"]
    )
    task = create_task(scenario.environment)
    basis = create_basis(scenario.policy, task)
    arguments = (task, basis.spec, basis.initial_parameters)
    final = evaluate_final_policy(RunResult(SimpleNamespace(evaluation_episode_count=40), *arguments))
    expected = evaluate_policy(*arguments, episode_count=320, include_bound=False)
    assert final.group_gains == pytest.approx(
        {group: returns.differences["policy"].value for group, returns in expected.returns_by_group.items()}
    )
    for season in ("heating", "cooling"):
        power = expected.metrics_by_season[season]["event_kw"].estimates
        # The report weights days equally, and the benchmark weights hours equally.
        assert final.event_load_ratios[season] == pytest.approx(
            power["policy"].value / power["thermostat"].value, rel=0.02
        )


def test_unattacked_runs_start_first_and_then_slow_attacks():
    runs = list_runs(["default", "valve"], ["ipm", "optimal_minority", "adaptive"], [1])
    attacks = ("none", "learner_alone", "adaptive", "optimal_minority", "ipm")
    assert [run.attack for run in runs] == [attack for attack in attacks for _ in range(2)]


@pytest.mark.parametrize("variant", VARIANTS)
def test_attack_options_apply_only_to_attacked_runs(variant):
    def load_options(attack):
        scenario = Run(variant, attack, 1).load_scenario(
            Path("scenarios/murrow.toml"), ["fleet.attack_options.scale=2"]
        )
        return scenario.fleet.attack_options

    assert load_options("ipm")
    assert load_options("none") == load_options("learner_alone") == {}


def test_goal_runs_differ_from_their_honest_pairs_only_in_the_adversaries():
    runs = list_runs(["goals"], ["optimal_costliest_day", "ipm"], [1])
    scenarios = {run: run.load_scenario(Path("scenarios/murrow.toml"), []) for run in runs}
    for run, scenario in scenarios.items():
        honest = scenarios[run.honest_pair]
        fleet = msgspec.structs.replace(
            scenario.fleet, attack="none", adversary_fraction=honest.fleet.adversary_fraction
        )
        assert scenario.learning.fleet_weight == (run.attack != "learner_alone")
        learning = msgspec.structs.replace(scenario.learning, fleet_weight=1)
        assert msgspec.structs.replace(scenario, fleet=fleet, learning=learning) == honest
        assert run.learner_alone_pair in scenarios
    assert {scenario.fleet.date.month for scenario in scenarios.values() if scenario.fleet.date} == {1, 7}
    assert scenarios[runs[0]].hours == 24
