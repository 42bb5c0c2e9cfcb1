"""The example of clients/c/README.md compiles, and acts on the permitted version, also after a restart."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.policy.basis import BlockBasis
from tests.agent.harness import World
from tests.c_client.conftest import SOURCE_DIRECTORY
from tests.c_client.harness import CDevice, ScriptedGateway


@pytest.fixture(scope="module")
def firmware_path(release_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("firmware")
    (example,) = re.findall(r"```c\n(.*?)```", (SOURCE_DIRECTORY / "README.md").read_text(), re.DOTALL)
    (directory / "example.inc").write_text(example)
    command = [
        *shlex.split(os.environ.get("CC", "cc")),
        "-o",
        directory / "firmware",
        Path(__file__).with_name("firmware.c"),
    ]
    command += [f"-I{path}" for path in (directory, SOURCE_DIRECTORY / "include", SOURCE_DIRECTORY / "cli")]
    command += [
        release_directory / f"cli/{name}.o" for name in ("json", "provisioning", "system", "transport")
    ]
    subprocess.run([*command, release_directory / "libfleetgrad.a", "-lsodium", "-lm"], check=True)
    return directory / "firmware"


@pytest.mark.parametrize(("round_count", "is_saved_version"), [(0, True), (1, False), (20, True)])
def test_example_has_the_permitted_parameters_after_a_restart(
    firmware_path, tmp_path, round_count, is_saved_version
):
    """After 20 rounds the update has several parts, and the first one renews the saved version's lease."""
    world = World(rotation_versions=1)
    basis = BlockBasis(world.spec)

    def check_parameters(version):
        with open(tmp_path / "parameters", "wb") as output:
            process = subprocess.Popen(
                [firmware_path, tmp_path / "device.json", tmp_path / "saved"], stdout=output
            )
        device.callback(process.kill)
        device.serve_until(lambda: process.poll() is not None)
        device.discard_requests()
        expected = basis.reconstruct(world.archive.get_coefficients(version))
        np.testing.assert_array_equal(np.fromfile(tmp_path / "parameters", "<f4"), expected)

    with CDevice(firmware_path, tmp_path, ScriptedGateway(world)) as device:
        world.commit_round()
        check_parameters(1)
        for _ in range(round_count):
            world.commit_round()
        check_parameters(1 if is_saved_version else world.version)
