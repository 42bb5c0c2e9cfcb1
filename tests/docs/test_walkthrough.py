"""Runs the `sh` blocks of docs/walkthrough.md in the installed environment."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
ADVERSARY_COUNT = 150
"""In scenarios/small.toml. The adversaries have the lowest member indexes."""


def run_command(command, working_directory):
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "COLUMNS": "200",
    }
    environment.pop("FLEETGRAD_CLUSTER", None)
    return subprocess.run(
        shlex.split(command), cwd=working_directory, env=environment, capture_output=True, text=True
    )


@pytest.mark.fault
@pytest.mark.campaign
def test_walkthrough_finds_adversaries_and_measures_the_pilot(tmp_path):
    for name in ("examples", "scenarios"):
        (tmp_path / name).symlink_to(ROOT / name)
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/walkthrough.md").read_text(), re.DOTALL)
    outputs = {}
    try:
        for command in "".join(blocks).splitlines():
            result = run_command(command, tmp_path)
            print(f"$ {command}\n{result.stderr}{result.stdout}")
            assert result.returncode == 0, command
            outputs[" ".join(command.split()[1:3])] = result.stdout
    finally:
        run_command("fleetgrad cluster down", tmp_path)
    suspect_indexes = [int(index) for index in re.findall(r"simulated-(\d+)", outputs["agents suspects"])]
    assert max(suspect_indexes[:5]) < ADVERSARY_COUNT
    metrics = re.findall(
        r"^\W*(\w+) .* (?:lower|higher|inconclusive)", outputs["rollout report"], re.MULTILINE
    )
    assert metrics == ["cost", "energy_kwh", "event_kw", "fleet_peak_kw"]
    assert (tmp_path / "output/pilot/savings.png").is_file()
