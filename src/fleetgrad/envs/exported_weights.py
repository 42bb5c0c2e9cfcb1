"""What an exported policy records about its weights, and its verification against a task."""

import json
from pathlib import Path

import numpy as np
from safetensors import safe_open

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.description import describe_task
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.policy.basis import compute_parameter_digest
from fleetgrad.policy.heads import MEAN_LIMIT
from fleetgrad.policy.spec import PolicySpec

FORMAT_VERSION = "1"
_OUTPUT_RULES = {
    "continuous": f"clip({MEAN_LIMIT} * output / sqrt(1 + output^2), -1, 1)",
    "discrete": "argmax(output)",
}


def describe_parameters(spec: PolicySpec, parameters: FloatArray) -> dict[str, str]:
    return {
        "fleetgrad_format_version": FORMAT_VERSION,
        "checksum": compute_parameter_digest(parameters),
        "action_rule": _OUTPUT_RULES[spec.action_kind],
    }


def _verify_observations(task: Task, text: str, path: Path) -> None:
    """The descriptions may differ, because they do not affect the actions."""
    schema = describe_task(task).observation_schema
    try:
        fields = [
            (field["name"], float(field["offset"]), float(field["scale"])) for field in json.loads(text)
        ]
        pairs = list(zip(fields, ((name, f.offset, f.scale) for name, f in schema.items()), strict=True))
    except (ValueError, KeyError, TypeError) as error:
        raise InputError(f"{path}: records invalid observations={text[:200]!r}") from error
    for recorded, expected in pairs:
        if recorded[0] != expected[0] or not np.allclose(recorded[1:], expected[1:], rtol=1e-6, atol=0):
            raise InputError(
                f"{path}: records observations={recorded} as (name, offset, scale), but the scenario gives "
                f"{expected}; use the export's environment, observation_offset and observation_scale"
            )


def verify_export(task: Task, spec: PolicySpec, parameters: FloatArray, path: Path) -> None:
    """If `parameters` are from an export, raise InputError unless they act in `task` as they did there."""
    with safe_open(path, "numpy") as file:
        metadata = file.metadata() or {}
    if "fleetgrad_format_version" not in metadata:
        return
    for name, expected in describe_parameters(spec, parameters).items():
        if metadata.get(name) != expected:
            raise InputError(
                f"{path}: records {name}={metadata.get(name, '')[:200]!r}, but its weights and "
                f"the scenario give {expected!r}"
            )
    _verify_observations(task, metadata.get("observations", ""), path)
