import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.numpy

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "cartpole.toml"


@pytest.mark.parametrize(
    ("algorithm", "signal_number"),
    [("default", signal.SIGINT), ("default", signal.SIGTERM), ("fedpg-br", signal.SIGTERM)],
)
def test_signal_to_the_process_group_saves_the_policy_and_the_report(tmp_path, algorithm, signal_number):
    command = [sys.executable, "-m", "fleetgrad", "simulate", SCENARIO_PATH, "--algorithm", algorithm]
    command += ["--hours", "20", "--workers", "2", "--output-directory", tmp_path, "--json"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True
    ) as process:
        assert process.stderr.readline() == "starting\n"
        assert process.stderr.readline().startswith("fleet hour 0.01")
        os.killpg(process.pid, signal_number)
        output, _ = process.communicate()
    assert process.returncode == 128 + signal_number
    report = json.loads((tmp_path / "report.json").read_text())
    assert report == json.loads(output)
    assert 0 < report["fleet_hours"] == report["curve"][-1]["hours"] < 20
    assert safetensors.numpy.load_file(tmp_path / "policy.safetensors")["layers.0.weight"].shape == (16, 4)
