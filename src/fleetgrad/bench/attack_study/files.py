"""Simulating one run into its file, and reading a directory of such files."""

import hashlib
from functools import cache
from pathlib import Path

import msgspec

import fleetgrad
from fleetgrad.bench.attack_study.final_policy import FinalPolicy, evaluate_final_policy
from fleetgrad.bench.attack_study.matrix import Run, Setting, parse_run
from fleetgrad.bench.attack_study.variants import VARIANTS
from fleetgrad.config.scenario import Scenario
from fleetgrad.errors import InputError
from fleetgrad.simulation.report import Report
from fleetgrad.simulation.runner import simulate_scenario


class RunFile(msgspec.Struct):
    scenario_repr: str
    """Not a `Scenario`, because JSON cannot hold its infinite values."""
    setting: Setting
    source_digest: str
    report: Report
    final_policy: FinalPolicy


@cache
def compute_source_digest() -> str:
    paths = sorted(Path(fleetgrad.__file__).parent.rglob("*.py"))
    return hashlib.blake2b(b"".join(path.read_bytes() for path in paths), digest_size=8).hexdigest()


def simulate_run(scenario: Scenario, setting: Setting, worker_count: int, path: Path) -> None:
    source_digest = compute_source_digest()
    result = simulate_scenario(scenario, worker_count)
    run_file = RunFile(repr(scenario), setting, source_digest, result.report, evaluate_final_policy(result))
    temporary_path = path.with_suffix(".partial")
    temporary_path.write_bytes(msgspec.json.encode(run_file))
    temporary_path.replace(path)


def read_run_file(path: Path) -> RunFile:
    try:
        return msgspec.json.decode(path.read_bytes(), type=RunFile)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a run of this benchmark: {error}") from error


def read_run_files(directory: Path) -> dict[Setting, dict[Run, RunFile]]:
    """Return every run in `directory` and its subdirectories, by setting and in the order of `VARIANTS`."""
    runs = {
        path: parse_run(".".join(path.name.split(".")[:3])) for path in sorted(directory.rglob("*.*.*.json"))
    }
    files: dict[Setting, dict[Run, RunFile]] = {}
    for path, run in sorted(runs.items(), key=lambda item: (list(VARIANTS).index(item[1].variant), item[1])):
        file = read_run_file(path)
        if files.setdefault(file.setting, {}).setdefault(run, file) != file:
            raise InputError(f"{path} differs from another file of the same run in {directory}; remove one")
    return dict(sorted(files.items()))
