"""`make campaign-test`: fixed seeds of `python -m tests.faults.audit.campaign`."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [pytest.mark.fault, pytest.mark.campaign, pytest.mark.timeout(3600)]

COMMON_PROMISES = {"acting_policy", "change_committed", "device_converges", "output_correct", "valid_served"}


@pytest.mark.parametrize(
    ("seed", "step_count", "features", "promises"),
    [
        (3, 8, ["stops", "promotion", "devices"], {"stop_counted", "promotion_restores"}),
        (
            72,
            3,
            ["membership", "restores", "keys"],
            {"membership_valid", "restore_continues", "key_generation"},
        ),
    ],
)
def test_random_commands_and_faults_keep_every_promise(tmp_path, seed, step_count, features, promises):
    command = [sys.executable, "-m", "tests.faults.audit.campaign", tmp_path / "campaign"]
    command += [f"--seed={seed}", f"--step-count={step_count}", *(f"--feature={name}" for name in features)]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr + result.stdout
    assert json.loads(result.stdout)["checked_counts"].keys() >= COMMON_PROMISES | promises
