"""The attack matrix: retained gain under every attack, against paired honest runs. See docs/results.md."""

import hashlib
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

import fleetgrad
from fleetgrad.bench.attack_study.matrix import DEFAULT_VARIANT, HONEST, VARIANTS, Run, list_runs
from fleetgrad.bench.attack_study.results import format_table, summarize_runs
from fleetgrad.config.scenario import Scenario, load_scenario
from fleetgrad.errors import InputError
from fleetgrad.simulation.report import Report
from fleetgrad.simulation.runner import simulate_scenario
from fleetgrad.simulation.workers import count_usable_cores

_FORMAT_VERSION = 2
_REPORT_SEEDS = (7101, 7102, 7103)
"""Never used for tuning."""


class _RunFile(msgspec.Struct):
    format_version: int
    scenario_repr: str
    """Not a `Scenario`, because JSON cannot hold its infinite values."""
    report: Report
    source_digest: str = ""
    """Format 1 has none."""


@cache
def _compute_source_digest() -> str:
    """Identify the code, so that the runs of two releases are never mixed in one table."""
    paths = sorted(Path(fleetgrad.__file__).parent.rglob("*.py"))
    return hashlib.blake2b(b"".join(path.read_bytes() for path in paths), digest_size=8).hexdigest()


def _simulate_run(scenario: Scenario, worker_count: int, path: Path) -> None:
    source_digest = _compute_source_digest()
    report = simulate_scenario(scenario, worker_count).report
    temporary_path = path.with_suffix(".partial")
    run_file = _RunFile(_FORMAT_VERSION, repr(scenario), report, source_digest)
    temporary_path.write_bytes(msgspec.json.encode(run_file))
    temporary_path.replace(path)


def _read_report(path: Path, scenario: Scenario) -> Report:
    try:
        run_file = msgspec.json.decode(path.read_bytes(), type=_RunFile)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a run of this benchmark: {error}") from error
    if (run_file.source_digest, run_file.scenario_repr) != (_compute_source_digest(), repr(scenario)):
        raise InputError(f"{path} is from another scenario or other code; choose another output_directory")
    return run_file.report


def _read_reports(scenarios: dict[Run, Scenario], directory: Path) -> dict[Run, Report]:
    return {
        run: _read_report(directory / run.file_name, scenario)
        for run, scenario in scenarios.items()
        if (directory / run.file_name).exists()
    }


def run_attacks_benchmark(
    scenario_path: Path = Path("scenarios/murrow.toml"),
    output_directory: Path = Path("output/attacks"),
    variants: list[str] | None = None,
    attacks: list[str] | None = None,
    seeds: list[int] | None = None,
    overrides: list[str] | None = None,
    shard_index: int = 0,
    shard_count: int = 1,
    workers_per_run: int = 1,
) -> dict[str, Any]:
    """Simulate the missing runs of one shard, then write the table and plots of all finished runs.

    Each run is one file in `output_directory`. To merge shards, copy their files together and run again.
    The default is every variant and attack, on seeds 7101 to 7103.
    """
    from fleetgrad.bench.attack_study.plots import (
        write_plots,
    )  # Matplotlib is slow to import in every process

    if not 0 <= shard_index < shard_count or workers_per_run < 1:
        raise InputError(
            f"expected 0 <= shard_index={shard_index} < shard_count={shard_count} "
            f"and workers_per_run={workers_per_run} >= 1"
        )
    scenarios = {
        run: load_scenario(
            scenario_path,
            [
                *(overrides or ()),
                f"seed={run.seed}",
                f"fleet.attack={run.attack}",
                "fleet.attack_options={}",
                *VARIANTS[run.variant].overrides,
            ],
        )
        for run in list_runs(variants or (), attacks or (), seeds or _REPORT_SEEDS)
    }
    output_directory.mkdir(parents=True, exist_ok=True)
    finished = _read_reports(scenarios, output_directory)
    missing = [run for run in list(scenarios)[shard_index::shard_count] if run not in finished]
    process_count = max(count_usable_cores() // workers_per_run, 1)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        futures = {
            pool.submit(_simulate_run, scenarios[run], workers_per_run, output_directory / run.file_name): run
            for run in missing
        }
        for count, future in enumerate(as_completed(futures), 1):
            future.result()
            print(f"{count}/{len(missing)} {futures[future].file_name}", file=sys.stderr)
    reports = _read_reports(scenarios, output_directory)
    results = summarize_runs(reports)
    (output_directory / "table.md").write_text(format_table(results))
    (output_directory / "summary.json").write_bytes(msgspec.json.encode(results))
    write_plots(reports, results, output_directory)
    attacked = [r for r in results if r.variant == DEFAULT_VARIANT and r.attack != HONEST]
    worst = min(attacked, key=lambda result: min(result.retained_gains), default=None)
    return {
        "output_directory": str(output_directory),
        "finished_run_count": len(reports),
        "missing_run_count": len(scenarios) - len(reports),
        "worst_attack": worst and worst.attack,
        "worst_retained_gain": worst and min(worst.retained_gains),
        "cases": [
            {"variant": r.variant, "attack": r.attack, "min_retained_gain": min(r.retained_gains)}
            for r in results
            if r.attack != HONEST
        ],
    }
