"""What the commands that take a study file share."""

import argparse
import contextlib
import multiprocessing
import os
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

from fleetgrad.errors import FleetgradError

from .plant import REPOSITORY
from .study import Case, create_cases, load_study


def create_parser(program: str, description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(program, description=description)
    parser.add_argument("study", type=Path, help="a study file, such as examples/energyplus/study.toml")
    parser.add_argument("python", type=Path, help="the interpreter of the simulator's virtual environment")
    parser.add_argument("--scenario", type=Path, default=REPOSITORY / "scenarios/homes.toml")
    parser.add_argument("--workers", type=int, help="processes; default: one per core")
    return parser


@contextlib.contextmanager
def open_study(arguments: argparse.Namespace) -> Iterator[tuple[list[Case], Executor]]:
    """Yield the cases and a process pool. An expected error in the block exits with its message."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for workers, plants and replicas
    with tempfile.TemporaryDirectory() as directory:
        pool = ProcessPoolExecutor(arguments.workers, multiprocessing.get_context("spawn"))
        try:
            study = load_study(arguments.study, arguments.python)
            yield create_cases(study, arguments.python, Path(directory)), pool
        except (FleetgradError, OSError) as error:
            sys.exit(f"error: {error}")
        finally:
            pool.shutdown(cancel_futures=True)
