"""The reduced attack matrix: the benchmark itself, on a small fleet and network."""

import json
from pathlib import Path

import pytest

from fleetgrad.bench.attack_study.matrix import list_runs
from fleetgrad.bench.attacks import run_attacks_benchmark
from fleetgrad.errors import InputError

SCENARIO_PATH = Path("scenarios/murrow.toml")
REDUCED_SIZE = (
    "hours=0.2",
    "policy.hidden_sizes=[24,24]",
    "policy.block_count=32",
    "policy.initial_schedule=none",
    "fleet.enrolled_count=200",
    "fleet.online_count=100",
    "fleet.link_options.max_delay_seconds=120",
    "coordinator.min_window_rounds=1",
    "coordinator.min_active_agents=100",
    "evaluation.episode_count=200",
)
TINY_SIZE = (*REDUCED_SIZE, "hours=0.03")
ATTACKS = ("alie", "ipm", "min_max")
MIN_RETAINED_GAIN = 0.95


def run_benchmark(directory, overrides, **options):
    return run_attacks_benchmark(SCENARIO_PATH, directory, seeds=[1], overrides=overrides, **options)


def find_run_file(directory, run_name):
    (path,) = directory.glob(f"{run_name}.*.json")
    return path


def run_reduced_matrix(directory, *overrides):
    """Return the default variant's results by attack."""
    run_benchmark(
        directory, [*REDUCED_SIZE, *overrides], jobs=[f"default.{name}.1" for name in ("none", *ATTACKS)]
    )
    run_attacks_benchmark(output_directory=directory, merge=True)
    return {result["attack"]: result for result in json.loads((directory / "summary.json").read_text())}


def list_failed_attacks(results):
    return [attack for attack in ATTACKS if results[attack]["retained_gains"][0] < MIN_RETAINED_GAIN]


def test_default_retains_the_gain_under_attack(tmp_path):
    results = run_reduced_matrix(tmp_path)
    assert list_failed_attacks(results) == []
    honest = json.loads(find_run_file(tmp_path, "default.none.1").read_text())["report"]
    assert honest["final_return"] > honest["thermostat_return"] + 0.5
    assert results["none"]["honest_refusal_rate"] < 0.02
    assert 0 < results["none"]["event_load_ratios"][0] < 1
    assert (tmp_path / "retained-gain.png").stat().st_size > 10_000


def test_the_same_check_fails_with_the_filter_disabled(tmp_path):
    results = run_reduced_matrix(tmp_path, "learning.algorithm=unfiltered", "hours=0.15")
    assert list_failed_attacks(results) == ["ipm", "min_max"]  # the shrinkage alone withstands `alie`


def test_shards_resume_from_files_and_refuse_another_scenario_or_code(tmp_path, monkeypatch):
    options = {"variants": ["default"], "attacks": ["zeros"]}
    result = run_benchmark(tmp_path, TINY_SIZE, shard_index=2, shard_count=3, **options)
    assert (result["finished_run_count"], result["missing_run_count"], result["cases"]) == (1, 2, [])
    first_content = find_run_file(tmp_path, "default.zeros.1").read_bytes()
    result = run_benchmark(tmp_path, TINY_SIZE, **options)
    assert (result["finished_run_count"], result["missing_run_count"], len(result["cases"])) == (3, 0, 1)
    assert find_run_file(tmp_path, "default.zeros.1").read_bytes() == first_content  # it holds the wall time
    changed_path = tmp_path / SCENARIO_PATH.name
    changed_path.write_text("failover_interval_minutes = 7\n" + SCENARIO_PATH.read_text())
    with pytest.raises(InputError, match="another scenario"):
        run_attacks_benchmark(changed_path, tmp_path, seeds=[1], overrides=TINY_SIZE, **options)
    monkeypatch.setattr("fleetgrad.bench.attacks.compute_source_digest", lambda: "other")
    with pytest.raises(InputError, match="other code"):
        run_benchmark(tmp_path, TINY_SIZE, **options)


def test_listed_jobs_run_separately_and_merge_into_one_table(tmp_path):
    run_benchmark(tmp_path, TINY_SIZE, variants=["valve"], attacks=["zeros"], list_jobs=True)
    names = (tmp_path / "jobs.txt").read_text().split()
    assert names == ["valve.none.1", "valve.learner_alone.1", "valve.zeros.1"]
    run_benchmark(tmp_path, TINY_SIZE, jobs=names)
    assert not (tmp_path / "table.md").exists()
    result = run_attacks_benchmark(output_directory=tmp_path, merge=True)
    assert (result["finished_run_count"], result["missing_run_count"]) == (3, 0)
    assert "| valve | zeros |" in (tmp_path / "table.md").read_text()


def test_every_attacked_run_has_an_honest_pair():
    runs = list_runs(["default", "adversaries_30"], ["ipm"], [1, 2])
    assert {run.honest_pair for run in runs} <= set(runs)
    assert {run.attack for run in runs} == {"none", "learner_alone", "ipm"}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"attacks": ["imp"]}, "attacks=.*imp"),
        ({"variants": ["x"]}, "variants"),
        ({"jobs": ["default.zeros"]}, "VARIANT.ATTACK.SEED"),
        ({"shard_index": 1}, "shard"),
    ],
)
def test_invalid_selection_is_refused(tmp_path, options, expected):
    with pytest.raises(InputError, match=expected):
        run_benchmark(tmp_path, TINY_SIZE, **options)
