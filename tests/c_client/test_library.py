"""The C client without a cluster: its build, the test vectors, fuzzing and invalid input."""

import json
import socket
import subprocess
from pathlib import Path

import numpy as np
import pytest

VECTORS_PATH = Path(__file__).parents[2] / "docs" / "protocol-vectors.json"
VECTORS = json.loads(VECTORS_PATH.read_text())


def run_program(*command):
    return subprocess.run(command, capture_output=True, text=True, timeout=300)


@pytest.fixture
def document():
    """A provisioning file whose only replica never replies."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_socket:
        silent_socket.bind(("127.0.0.1", 0))
        replicas = [{"host": "127.0.0.1", "udp_port": silent_socket.getsockname()[1]}]
        yield VECTORS["provisioning"] | {"replicas": replicas}


@pytest.fixture
def get_error(sanitized_directory, tmp_path):
    def run_failing_client(document, command="fetch", *options):
        path = tmp_path / "device.json"
        path.write_text(document if isinstance(document, str) else json.dumps(document))
        program = sanitized_directory / "fleetgrad-client"
        result = run_program(program, command, path, tmp_path / "state", "--timeout-seconds", "1", *options)
        assert (result.returncode, result.stdout) == (1, "")
        assert "Sanitizer" not in result.stderr
        return result.stderr

    return run_failing_client


def test_library_references_no_allocator_and_no_input_or_output(release_directory):
    lines = run_program("nm", "--undefined-only", release_directory / "libfleetgrad.a").stdout.splitlines()
    symbols = {line.split()[-1] for line in lines if " U " in line}
    prefixes = ("fg_", "crypto_", "mem", "__mem", "__stack_chk", "_GLOBAL_OFFSET_TABLE_")
    pure_functions = {"strlen", "sqrt", "tanhf", "hypotf", "expf", "ldexpf", "fmaxf", "fminf"}
    assert "crypto_generichash" in symbols
    assert {symbol for symbol in symbols if not symbol.startswith(prefixes)} <= pure_functions


@pytest.mark.parametrize("build_fixture", ["release_directory", "sanitized_directory"])
def test_every_section_of_the_vectors_is_reproduced(build_fixture, request):
    result = run_program(request.getfixturevalue(build_fixture) / "check_vectors", VECTORS_PATH)
    assert result.returncode == 0, result.stderr
    assert sorted(result.stdout.split()) == sorted(VECTORS)


def test_decoders_survive_mutated_input_under_sanitizers(sanitized_directory):
    result = run_program(sanitized_directory / "fuzz_decoders", VECTORS_PATH, "1", "10000")
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("block_count", 3),
        ("gradient_bits", 260),
        ("seed", 2**63),
        ("hidden_sizes", [12, 0]),
        ("hidden_sizes", [2**32 - 1, 2**32 - 1]),
        ("action_kind", "binary"),
        ("initial_weights_digest", "00"),
    ],
)
def test_invalid_spec_is_rejected_with_the_field_and_its_value(get_error, document, field, value):
    error = get_error(document | {"spec": document["spec"] | {field: value}})
    assert f"{field}={json.dumps(value)} is invalid" in error


def test_invalid_private_key_is_not_printed(get_error, document):
    error = get_error(document | {"private_key": document["private_key"][:-1]})
    assert "private_key is absent or invalid" in error
    assert document["private_key"][:16] not in error


@pytest.mark.parametrize("text", ["", '{"name": "a"', "[" * 10_000])
def test_invalid_json_is_rejected(get_error, text):
    assert "is not valid JSON" in get_error(text)


@pytest.mark.parametrize(
    ("gradient", "expected_error"),
    [(np.zeros(184), "has 736 bytes; expected 740"), (np.full(185, np.nan), "value=nan at index=0")],
)
def test_invalid_gradient_is_rejected(get_error, document, tmp_path, gradient, expected_error):
    gradient.astype("<f4").tofile(tmp_path / "gradient")
    options = ("--gradient", tmp_path / "gradient", "--base-version", "0")
    assert expected_error in get_error(document, "submit", *options)


def test_state_survives_a_timeout_and_is_refused_to_another_device(get_error, document):
    assert "timeout_seconds=1 expired (no reply" in get_error(document | {"unknown": [{"field": None}]})
    assert "use another state_directory" in get_error(document | {"name": "another"})
