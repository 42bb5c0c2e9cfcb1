import os
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.c_client.harness import CDevice, PythonDevice, create_gateway, fetch_policy

SOURCE_DIRECTORY = Path(__file__).parents[2] / "clients" / "c"
SANITIZER_FLAGS = "-O1 -g -fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all"


def find_missing_tool():
    compiler = shlex.split(os.environ.get("CC", "cc"))
    for program in ("make", compiler[0]):
        if not shutil.which(program):
            return program
    probe = subprocess.run([*compiler, "-E", "-"], input=b"#include <sodium.h>", capture_output=True)
    return "sodium.h" if probe.returncode else None


def build_programs(build_directory, *variables):
    if missing_tool := find_missing_tool():
        pytest.skip(f"the C client needs {missing_tool}: install build-essential and libsodium-dev")
    command = ["make", "--jobs=2", f"BUILD_DIRECTORY={build_directory}", *variables, "all", "checks"]
    subprocess.run(command, cwd=SOURCE_DIRECTORY, check=True)
    return build_directory


@pytest.fixture(scope="session")
def release_directory(tmp_path_factory):
    return build_programs(tmp_path_factory.mktemp("release"))


@pytest.fixture(scope="session")
def sanitized_directory(tmp_path_factory):
    return build_programs(tmp_path_factory.mktemp("sanitized"), f"CFLAGS={SANITIZER_FLAGS}")


@pytest.fixture(autouse=True)
def check_sanitizer_reports(tmp_path_factory, monkeypatch):
    """An on-demand daemon has no standard error, so the sanitizers write to files."""
    directory = tmp_path_factory.mktemp("sanitizer")
    for name in ("ASAN_OPTIONS", "UBSAN_OPTIONS"):
        monkeypatch.setenv(name, f"log_path={directory / 'report'}")
    yield
    assert [path.read_text() for path in directory.iterdir()] == []


@pytest.fixture
def new_device(sanitized_directory, tmp_path):
    with CDevice(sanitized_directory / "fleetgrad-client", tmp_path, create_gateway()) as device:
        device.world.commit_round()
        yield device


@pytest.fixture
def device(new_device):
    """It may act on version 1."""
    assert fetch_policy(new_device)["may_act"]
    return new_device


@pytest.fixture(params=["python", "c"])
def client(request, gateway, tmp_path):
    """Each of the two clients, connected to the module's `gateway`."""
    if request.param == "python":
        yield PythonDevice(gateway)
        return
    program = request.getfixturevalue("sanitized_directory") / "fleetgrad-client"
    with CDevice(program, tmp_path, gateway) as device:
        yield device
