"""The attack matrix: retained gain under every attack, against paired honest runs. See docs/results.md."""

import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Any

import msgspec

from fleetgrad.bench.attack_study.files import (
    compute_source_digest,
    read_run_file,
    read_run_files,
    simulate_run,
)
from fleetgrad.bench.attack_study.matrix import (
    DEFAULT_SCENARIO_PATH,
    UNATTACKED,
    Run,
    Setting,
    list_runs,
    parse_run,
)
from fleetgrad.bench.attack_study.results import CaseResult, summarize_runs
from fleetgrad.bench.attack_study.tables import format_tables
from fleetgrad.bench.attack_study.variants import DEFAULT_VARIANT
from fleetgrad.config.scenario import Scenario
from fleetgrad.errors import InputError
from fleetgrad.simulation.workers import count_usable_cores

_REPORT_SEEDS = (7101, 7102, 7103)
"""Never used for tuning."""


def _simulate_missing_runs(
    scenarios: dict[Run, Scenario], setting: Setting, directory: Path, workers_per_run: int
) -> None:
    paths = {run: directory / run.get_file_name(setting) for run in scenarios}
    finished = {run: read_run_file(path) for run, path in paths.items() if path.exists()}
    for run, file in finished.items():
        if file.source_digest != compute_source_digest() or file.scenario_repr != repr(scenarios[run]):
            raise InputError(
                f"{paths[run]} is from another scenario or other code; choose another output_directory"
            )
    process_count = max(count_usable_cores() // workers_per_run, 1)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        futures = {
            pool.submit(simulate_run, scenario, setting, workers_per_run, paths[run]): run
            for run, scenario in scenarios.items()
            if run not in finished
        }
        for count, future in enumerate(as_completed(futures), 1):
            future.result()
            print(f"{count}/{len(futures)} {paths[futures[future]]}", file=sys.stderr)


def _merge_runs(directory: Path, expected_runs: set[tuple[Setting, Run]]) -> dict[str, Any]:
    # Matplotlib is slow to import in every process.
    from fleetgrad.bench.attack_study.plots import write_plots

    settings = read_run_files(directory)
    results: list[CaseResult] = []
    for setting, run_files in settings.items():
        cases, reports = summarize_runs(run_files), {run: file.report for run, file in run_files.items()}
        write_plots(reports, cases, directory, setting.file_suffix if len(settings) > 1 else "")
        results += cases
    (directory / "table.md").write_text(format_tables(results))
    (directory / "summary.json").write_bytes(msgspec.json.encode(results))
    files = {(setting, run): file for setting in settings for run, file in settings[setting].items()}
    expected_runs = expected_runs | {(setting, run.honest_pair) for setting, run in files}
    attacked = [result for result in results if result.attack not in UNATTACKED]
    default_cases = [result for result in attacked if result.variant == DEFAULT_VARIANT]
    worst = min(default_cases, key=lambda result: min(result.retained_gains), default=None)
    return {
        "output_directory": str(directory),
        "source_digests": sorted({file.source_digest for file in files.values()}),
        "file_suffixes": {setting.name: setting.file_suffix for setting in settings},
        "finished_run_count": len(files),
        "missing_run_count": len(expected_runs - files.keys()),
        "worst_attack": worst and worst.attack,
        "worst_retained_gain": worst and min(worst.retained_gains),
        "cases": [
            {
                "setting": r.setting,
                "variant": r.variant,
                "attack": r.attack,
                "min_retained_gain": min(r.retained_gains),
                "min_oracle_share": min(r.oracle_shares, default=None),
            }
            for r in attacked
        ],
    }


def run_attacks_benchmark(
    scenario_path: Path = DEFAULT_SCENARIO_PATH,
    output_directory: Path = Path("output/attacks"),
    variants: list[str] | None = None,
    attacks: list[str] | None = None,
    seeds: list[int] | None = None,
    overrides: list[str] | None = None,
    shard_index: int = 0,
    shard_count: int = 1,
    workers_per_run: int = 1,
    list_jobs: bool = False,
    jobs: list[str] | None = None,
    merge: bool = False,
) -> dict[str, Any]:
    """Simulate the missing runs of one shard, then write the tables and plots of all finished runs.

    Each run is one file in `output_directory`. The default is every variant and attack, on seeds 7101 to
    7103. For several machines, --list-jobs writes the runs' names to jobs.txt, --jobs VARIANT.ATTACK.SEED
    only simulates that run, and --merge only summarizes the files, including those in subdirectories. Runs
    with another scenario file or other --overrides get separate files, tables and plots.
    """
    if not 0 <= shard_index < shard_count or workers_per_run < 1:
        raise InputError(
            f"expected 0 <= shard_index={shard_index} < shard_count={shard_count} "
            f"and workers_per_run={workers_per_run} >= 1"
        )
    if merge:
        if not output_directory.is_dir():
            raise InputError(f"output_directory={output_directory} does not exist")
        return _merge_runs(output_directory, set())
    runs = [parse_run(name) for name in jobs or ()]
    runs = runs or list_runs(variants or (), attacks or (), seeds or _REPORT_SEEDS)
    shard, setting = runs[shard_index::shard_count], Setting(scenario_path.stem, tuple(overrides or ()))
    output_directory.mkdir(parents=True, exist_ok=True)
    if list_jobs:
        (output_directory / "jobs.txt").write_text("".join(f"{run.name}\n" for run in shard))
    else:
        scenarios = {run: run.load_scenario(scenario_path, setting.overrides) for run in shard}
        _simulate_missing_runs(scenarios, setting, output_directory, workers_per_run)
    if list_jobs or jobs:
        return {"output_directory": str(output_directory), "jobs": [run.name for run in shard]}
    return _merge_runs(output_directory, {(setting, run) for run in runs})
