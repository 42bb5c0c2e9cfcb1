"""Simulating one run into its file, and reading a directory of such files."""

import hashlib
from functools import cache
from pathlib import Path

import msgspec

import fleetgrad
from fleetgrad.bench.attack_study.matrix import VARIANTS, Run, parse_run
from fleetgrad.config.scenario import Scenario
from fleetgrad.errors import InputError
from fleetgrad.reports.evaluation import MAX_EPISODE_COUNT, MIN_EPISODE_COUNT, evaluate_policy
from fleetgrad.simulation.report import Report
from fleetgrad.simulation.runner import simulate_scenario


class RunFile(msgspec.Struct):
    scenario_repr: str
    """Not a `Scenario`, because JSON cannot hold its infinite values."""
    overrides: list[str]
    source_digest: str
    report: Report
    event_kw: dict[str, float]
    """A building's mean power in events, under the final `policy` and each baseline. Empty in other tasks."""


@cache
def compute_source_digest() -> str:
    paths = sorted(Path(fleetgrad.__file__).parent.rglob("*.py"))
    return hashlib.blake2b(b"".join(path.read_bytes() for path in paths), digest_size=8).hexdigest()


def simulate_run(scenario: Scenario, overrides: list[str], worker_count: int, path: Path) -> None:
    source_digest = compute_source_digest()
    result = simulate_scenario(scenario, worker_count)
    episode_count = min(max(scenario.evaluation.episode_count, MIN_EPISODE_COUNT), MAX_EPISODE_COUNT)
    final = evaluate_policy(result.task, result.spec, result.final_parameters, episode_count, False)
    estimates = final.metrics["event_kw"].estimates if "event_kw" in final.metrics else {}
    event_kw = {name: float(estimate.value) for name, estimate in estimates.items()}
    run_file = RunFile(repr(scenario), overrides, source_digest, result.report, event_kw)
    temporary_path = path.with_suffix(".partial")
    temporary_path.write_bytes(msgspec.json.encode(run_file))
    temporary_path.replace(path)


def read_run_files(directory: Path) -> dict[Run, RunFile]:
    """Return every run in `directory`, in the order of `VARIANTS`."""
    files = {}
    for path in sorted(directory.glob("*.*.*.json")):
        try:
            files[parse_run(path.stem)] = msgspec.json.decode(path.read_bytes(), type=RunFile)
        except msgspec.DecodeError as error:
            raise InputError(f"{path} is not a run of this benchmark: {error}") from error
    if len(overrides := {tuple(file.overrides) for file in files.values()}) > 1:
        raise InputError(f"{directory} mixes runs with different overrides: {sorted(overrides)}")
    return dict(sorted(files.items(), key=lambda item: list(VARIANTS).index(item[0].variant)))
