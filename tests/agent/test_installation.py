"""The provisioning file, the runtime's arguments, and the fleetgrad-agent distribution."""

import importlib.util
import json
import shutil
import socket
import subprocess
import sys
import tomllib
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.agent.identity import ReplicaAddress, convert_to_document, read_identity, write_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.bench.controllers import footprint
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.policy.basis import BlockBasis, compute_parameter_digest
from tests.agent.vectors import IDENTITY

DISTRIBUTION_DIRECTORY = Path(__file__).parents[2] / "clients" / "python"


@pytest.fixture
def identity():
    """Its only replica is a socket that never answers."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        host, port = udp_socket.getsockname()
        yield replace(IDENTITY, replicas=(ReplicaAddress(host, port, port),))


def test_distribution_runs_with_only_numpy_and_pynacl(tmp_path, identity):
    project = tomllib.loads((DISTRIBUTION_DIRECTORY / "pyproject.toml").read_text())
    for source, target in project["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"].items():
        source_path, target_path = DISTRIBUTION_DIRECTORY / source, tmp_path / target
        target_path.parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if source_path.is_dir() else shutil.copy)(source_path, target_path)
    for name in ("numpy", "nacl", "_cffi_backend"):
        origin = Path(importlib.util.find_spec(name).origin)
        origin = origin.parent if origin.name == "__init__.py" else origin
        (tmp_path / origin.name).symlink_to(origin)
    write_identity(tmp_path / "provisioning.json", identity)
    modules = ", ".join(
        ".".join(path.relative_to(tmp_path).with_suffix("").parts)
        for path in (tmp_path / "fleetgrad").rglob("[a-z]*.py")
    )
    # With -S, the interpreter does not see site-packages.
    options = {
        "env": {"PYTHONPATH": str(tmp_path)},
        "cwd": tmp_path,
        "check": True,
        "stdout": subprocess.PIPE,
    }
    subprocess.run([sys.executable, "-S", "-c", f"import {modules}"], **options)
    # Nine gradients of 8 episodes include the return check's first pair.
    result = subprocess.run([sys.executable, "-S", footprint.__file__, "provisioning.json", "8"], **options)
    assert json.loads(result.stdout)["gradient_milliseconds"] > 0


def test_provisioning_file_round_trips_and_is_private(tmp_path):
    write_identity(tmp_path / "device.json", IDENTITY)
    assert read_identity(tmp_path / "device.json") == IDENTITY
    assert (tmp_path / "device.json").stat().st_mode & 0o077 == 0
    assert IDENTITY.private_key.hex() not in repr(IDENTITY)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"format_version": 2}, "format_version=2"),
        ({"name": 7}, "name=7"),
        ({"private_key": "00"}, "32 bytes"),
        ({"server_public_key": "xyz"}, "hexadecimal"),
        ({"replicas": []}, "replicas is empty"),
        ({"replicas": [{"host": "a", "udp_port": "1", "http_port": 2}]}, "udp_port='1'"),
        ({"spec": {}}, "hidden_sizes"),
        ({"spec": convert_to_document(IDENTITY)["spec"] | {"block_count": 3}}, "block_count=3"),
        ({"spec": convert_to_document(IDENTITY)["spec"] | {"seed": "0"}}, "not an integer"),
    ],
)
def test_invalid_provisioning_file_names_the_cause(tmp_path, changes, message):
    path = tmp_path / "device.json"
    path.write_text(json.dumps(convert_to_document(IDENTITY) | changes))
    with pytest.raises(InputError, match=f"device.json: .*{message}"):
        read_identity(path)


def test_agent_starts_with_a_state_directory_that_cannot_be_read_or_created(tmp_path, identity):
    (tmp_path / "policy").mkdir()
    (tmp_path / "file").touch()
    for state_directory in (tmp_path, tmp_path / "file" / "state"):
        with AgentRuntime(identity, state_directory, BlockBasis(identity.spec)) as runtime:
            assert runtime.policy is None


def test_state_directory_serves_one_agent_at_a_time(tmp_path, identity):
    basis = BlockBasis(identity.spec)
    with AgentRuntime(identity, tmp_path, basis), pytest.raises(FleetgradError, match="in use"):
        AgentRuntime(identity, tmp_path, basis)
    with AgentRuntime(identity, tmp_path, basis) as runtime:
        assert runtime.policy is None


def test_imported_initial_parameters_are_verified(tmp_path, identity):
    parameters = np.ones(identity.spec.parameter_count, np.float32)
    spec = replace(identity.spec, initial_weights_digest=compute_parameter_digest(parameters))
    with pytest.raises(InputError, match="initial_weights_digest"):
        AgentRuntime(replace(identity, spec=spec), tmp_path, BlockBasis(spec))
    with pytest.raises(InputError, match="not the provisioned spec"):
        AgentRuntime(identity, tmp_path, BlockBasis(spec, parameters))
    with AgentRuntime(replace(identity, spec=spec), tmp_path, BlockBasis(spec, parameters)) as runtime:
        assert runtime.policy is None
