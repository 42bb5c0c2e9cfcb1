"""Writes a policy as safetensors or ONNX, with what a consumer needs to run it. No pickle is involved."""

import dataclasses
import json
from collections.abc import Mapping
from pathlib import Path

from safetensors.numpy import save

from fleetgrad.arrays import FloatArray
from fleetgrad.config.weights_file import convert_to_tensors, read_parameters
from fleetgrad.envs.description import describe_task
from fleetgrad.envs.exported_weights import describe_parameters, verify_export
from fleetgrad.envs.task import DescribedTask, Task
from fleetgrad.errors import InputError
from fleetgrad.policy.spec import PolicySpec


def _encode_observation_schema(task: Task | DescribedTask) -> list[dict[str, str | float]]:
    return [
        {"name": name, **field._asdict()} for name, field in describe_task(task).observation_schema.items()
    ]


def export_policy(
    task: Task | DescribedTask,
    spec: PolicySpec,
    parameters: FloatArray,
    path: Path,
    origin: Mapping[str, object] | None = None,
) -> str:
    """Write the format that the suffix of `path` names, and return the checksum of the parameters.

    `origin` is recorded as JSON, for example the version number and its hash.
    """
    description = describe_task(task)
    metadata = describe_parameters(spec, parameters) | {
        "spec": json.dumps(dataclasses.asdict(spec)),
        "observations": json.dumps(_encode_observation_schema(task)),
        "activation": "tanh",
        "action_description": description.action_description,
        "origin": json.dumps(dict(origin or {})),
    }
    suffix = path.suffix.lower()
    if suffix == ".safetensors":
        content = save(convert_to_tensors(spec, parameters), metadata)
    elif suffix == ".onnx":
        try:
            from fleetgrad.reports.onnx_graph import encode_onnx_model
        except ImportError as error:
            raise InputError(f"{path}: ONNX export needs: pip install 'fleetgrad[onnx]'") from error
        content = encode_onnx_model(spec, parameters, list(description.observation_schema.values()), metadata)
    else:
        raise InputError(f"{path}: suffix={path.suffix!r}; expected .safetensors or .onnx")
    # A rename, so that a failed write leaves an earlier export intact.
    partial_path = path.with_name(f"{path.name}.partial")
    try:
        partial_path.write_bytes(content)
        partial_path.replace(path)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
    return metadata["checksum"]


def read_exported_parameters(task: Task, spec: PolicySpec, path: Path) -> FloatArray:
    """Read safetensors weights. If `export_policy` wrote them, verify the checksum and the observations."""
    parameters = read_parameters(spec, path)
    verify_export(task, spec, parameters, path)
    return parameters
