"""The reduced attack matrix: the benchmark itself, on a small fleet and network."""

import json
from pathlib import Path

import pytest

from fleetgrad.bench.attack_study.matrix import list_runs
from fleetgrad.bench.attacks import run_attacks_benchmark
from fleetgrad.errors import InputError

SCENARIO_PATH = Path("scenarios/murrow.toml")
REDUCED_SIZE = (
    "hours=0.3",
    "policy.hidden_sizes=[24,24]",
    "policy.block_count=32",
    "fleet.enrolled_count=200",
    "fleet.online_count=100",
    "fleet.link_options.max_delay_seconds=120",
    "coordinator.min_window_rounds=1",
    "coordinator.min_active_agents=100",
    "evaluation.episode_count=300",
    "learning.episodes_per_gradient=16",
)
TINY_SIZE = (*REDUCED_SIZE, "hours=0.03")
ATTACKS = ("alie", "ipm", "min_max")
MIN_RETAINED_GAIN = 0.8


def run_benchmark(directory, overrides, **options):
    return run_attacks_benchmark(SCENARIO_PATH, directory, seeds=[1], overrides=overrides, **options)


def test_retained_gain_holds_with_the_filter_and_fails_without_it(tmp_path):
    run_benchmark(tmp_path, REDUCED_SIZE, variants=["default", "unfiltered"], attacks=ATTACKS)
    results = {(r["variant"], r["attack"]): r for r in json.loads((tmp_path / "summary.json").read_text())}
    gains = {case: result["retained_gains"][0] for case, result in results.items()}
    assert {a for a in ATTACKS if gains["default", a] < MIN_RETAINED_GAIN} == set(), gains
    assert {a for a in ATTACKS if gains["unfiltered", a] < MIN_RETAINED_GAIN} == set(ATTACKS), gains
    honest = json.loads((tmp_path / "default.none.1.json").read_text())["report"]
    assert honest["final_return"] > honest["thermostat_return"] + 0.5
    assert results["default", "none"]["honest_refusal_rate"] < 0.02
    assert (tmp_path / "retained-gain.png").stat().st_size > 10_000


def test_shards_resume_from_files_and_refuse_another_scenario(tmp_path):
    options = {"variants": ["unfiltered"], "attacks": ["zeros"]}
    result = run_benchmark(tmp_path, TINY_SIZE, shard_index=1, shard_count=2, **options)
    assert (result["finished_run_count"], result["missing_run_count"], result["cases"]) == (1, 1, [])
    first_content = (tmp_path / "unfiltered.zeros.1.json").read_bytes()
    result = run_benchmark(tmp_path, TINY_SIZE, **options)
    assert (result["finished_run_count"], result["missing_run_count"], len(result["cases"])) == (2, 0, 1)
    assert (tmp_path / "unfiltered.zeros.1.json").read_bytes() == first_content  # it holds the wall time
    with pytest.raises(InputError, match="another scenario"):
        run_benchmark(tmp_path, REDUCED_SIZE, **options)


def test_every_attacked_run_has_an_honest_pair():
    runs = list_runs(["unfiltered", "adversaries_30"], ["ipm"], [1, 2])
    assert {run.honest_pair for run in runs} <= set(runs)
    assert {run.attack for run in runs} == {"none", "ipm"}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"attacks": ["imp"]}, "attacks=.*imp"),
        ({"variants": ["x"]}, "variants"),
        ({"shard_index": 1}, "shard"),
    ],
)
def test_invalid_selection_is_refused(tmp_path, options, expected):
    with pytest.raises(InputError, match=expected):
        run_benchmark(tmp_path, TINY_SIZE, **options)
