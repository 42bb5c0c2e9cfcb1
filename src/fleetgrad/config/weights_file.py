"""Policy parameters as safetensors files, with the tensor names and shapes of `torch.nn.Linear` layers."""

from pathlib import Path

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load_file

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.policy.network import split_layers
from fleetgrad.policy.spec import PolicySpec


def convert_to_tensors(spec: PolicySpec, parameters: FloatArray) -> dict[str, FloatArray]:
    """Return contiguous `layers.N.weight` (output_size, input_size) and `layers.N.bias` tensors."""
    return {name: view.copy() for name, view in _get_tensor_views(spec, parameters).items()}


def read_parameters(spec: PolicySpec, path: Path) -> FloatArray:
    """Read the flat float32 parameters of a network with the shape of `spec`."""
    try:
        tensors = load_file(path)
    except (OSError, SafetensorError, TypeError) as error:
        raise InputError(f"{path}: cannot read safetensors weights: {error}") from error
    parameters = np.empty(spec.parameter_count, np.float32)
    views = _get_tensor_views(spec, parameters)
    if tensors.keys() != views.keys():
        raise InputError(f"{path}: has tensors {sorted(tensors)}, expected {sorted(views)}")
    for name, view in views.items():
        if tensors[name].shape != view.shape:
            raise InputError(
                f"{path}: {name} has shape {tensors[name].shape}, expected {view.shape} "
                f"for observation_size={spec.observation_size}, hidden_sizes={list(spec.hidden_sizes)} "
                f"and action_size={spec.action_size}"
            )
        if not (np.abs(tensors[name]) <= np.finfo(np.float32).max).all():
            raise InputError(f"{path}: {name} has a value that is not a finite float32")
        view[...] = tensors[name]
    return parameters


def _get_tensor_views(spec: PolicySpec, parameters: FloatArray) -> dict[str, FloatArray]:
    views = {}
    for layer_index, layer in enumerate(split_layers(spec, parameters)):
        views[f"layers.{layer_index}.weight"] = layer[:-1].T
        views[f"layers.{layer_index}.bias"] = layer[-1]
    return views
