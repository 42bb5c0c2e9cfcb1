import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_version_option_prints_the_release_of_both_packages():
    output = subprocess.check_output([sys.executable, "-m", "fleetgrad", "--version"], text=True)
    for path in (ROOT / "pyproject.toml", ROOT / "clients/python/pyproject.toml"):
        assert output == f"fleetgrad {tomllib.loads(path.read_text())['project']['version']}\n"
