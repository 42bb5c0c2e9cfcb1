import subprocess
import sys
import tomllib
from pathlib import Path
from unittest.mock import Mock

import pytest

from fleetgrad.cli.main import main

ROOT = Path(__file__).parents[2]


def test_version_option_prints_the_release_of_both_packages():
    output = subprocess.check_output([sys.executable, "-m", "fleetgrad", "--version"], text=True)
    for path in (ROOT / "pyproject.toml", ROOT / "clients/python/pyproject.toml"):
        assert output == f"fleetgrad {tomllib.loads(path.read_text())['project']['version']}\n"


@pytest.mark.parametrize(
    "error", [MemoryError(), ExceptionGroup("tasks", [MemoryError()]), ImportError("failed to map segment")]
)
def test_exhausted_memory_is_reported_in_one_line(monkeypatch, error):
    monkeypatch.setattr("fleetgrad.cli.training.application", Mock(side_effect=error))
    monkeypatch.setattr(sys, "argv", ["fleetgrad", "training", "update"])
    with pytest.raises(SystemExit, match="error: `fleetgrad training` ran out of memory"):
        main()
