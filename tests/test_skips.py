"""recorded-30: a skipped test must not pass CI unnoticed."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

TESTS = """
import pytest

def test_missing_program():
    pytest.skip("chromium is not on PATH")

@pytest.mark.skipif(True, reason="no IPv6 address")
def test_missing_address():
    pass

@pytest.mark.xfail(run=False)
def test_open_bug():
    pass
"""


@pytest.mark.parametrize(
    ("variables", "expected"),
    [({}, "2 skipped, 1 xfailed"), ({"CI": "true"}, "1 failed, 1 skipped, 1 xfailed")],
)
def test_only_accepted_skips_pass_in_ci(tmp_path, variables, expected):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_example.py").write_text(TESTS)
    environment = {name: value for name, value in os.environ.items() if name != "CI"} | variables
    command = [sys.executable, "-m", "pytest", "--quiet", f"--basetemp={tmp_path / 'temporary'}"]
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert result.stdout.splitlines()[-1].startswith(expected)
