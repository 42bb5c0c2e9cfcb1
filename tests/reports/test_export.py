import json

import numpy as np
import onnxruntime
import pytest

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.network import select_actions
from fleetgrad.reports.export import export_policy, read_exported_parameters


def create_policy(name="buildings", **settings):
    task = create_task(EnvironmentConfig(name=name, **settings))
    spec = create_basis(PolicyConfig(hidden_sizes=(16, 8)), task).spec
    return task, spec, np.random.default_rng(0).normal(0, 1, spec.parameter_count).astype(np.float32)


@pytest.mark.parametrize("name", ["buildings", "CartPole-v1"])
def test_onnx_runtime_reproduces_the_actions_from_unscaled_observations(name, tmp_path):
    task, spec, parameters = create_policy(name)
    checksum = export_policy(task, spec, parameters, tmp_path / "policy.onnx")
    session = onnxruntime.InferenceSession(tmp_path / "policy.onnx")
    metadata = session.get_modelmeta().custom_metadata_map
    schema = json.loads(metadata["observations"])
    assert metadata["checksum"] == checksum
    assert tuple(field["name"] for field in schema) == task.observation_names

    scaled = np.random.default_rng(1).normal(size=(500, len(schema)))
    unscaled = scaled * [field["scale"] for field in schema] + [field["offset"] for field in schema]
    expected = select_actions(spec, parameters, scaled)
    assert np.ptp(expected) >= 1
    actions = session.run(None, {"observations": unscaled.astype(np.float32)})[0]
    np.testing.assert_allclose(actions, expected, atol=2e-4)


def test_safetensors_round_trip_is_exact_and_detects_a_changed_bit(tmp_path):
    task, spec, parameters = create_policy()
    path = tmp_path / "policy.safetensors"
    export_policy(task, spec, parameters, path)
    np.testing.assert_array_equal(read_exported_parameters(task, spec, path), parameters)
    content = bytearray(path.read_bytes())
    content[-4] ^= 1
    path.write_bytes(content)
    with pytest.raises(InputError, match="records checksum="):
        read_exported_parameters(task, spec, path)


def test_weights_for_another_normalization_are_refused(tmp_path):
    export_policy(*create_policy("CartPole-v1"), tmp_path / "policy.safetensors")
    task, spec, _ = create_policy("CartPole-v1", observation_scale=(1.0, 1.0, 1.0, 1.0))
    with pytest.raises(InputError, match="records observations="):
        read_exported_parameters(task, spec, tmp_path / "policy.safetensors")


@pytest.mark.parametrize(("name", "message"), [("a.pkl", "suffix='.pkl'"), ("b/a.onnx", "cannot write")])
def test_invalid_output_path_leaves_no_file(name, message, tmp_path):
    with pytest.raises(InputError, match=message):
        export_policy(*create_policy(), tmp_path / name)
    assert not list(tmp_path.iterdir())


def test_initial_weights_are_verified_like_any_export(tmp_path):
    task, spec, parameters = create_policy("CartPole-v1")
    export_policy(task, spec, parameters, path := tmp_path / "policy.safetensors")
    config = PolicyConfig(hidden_sizes=(16, 8), initial_weights=str(path))
    np.testing.assert_array_equal(create_basis(config, task).initial_parameters, parameters)
    with pytest.raises(InputError, match="records observations="):
        create_basis(config, create_policy("CartPole-v1", observation_scale=(1.0,) * 4)[0])
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 0x80]))
    with pytest.raises(InputError, match="records checksum="):
        create_basis(config, task)
