"""Writes initial weights that hold the setpoint near the top of the comfort band, like a thermostat.

    python examples/initial_weights/create_weights.py examples/initial_weights/initial.safetensors
    fleetgrad simulate examples/initial_weights/scenario.toml

The tensors have the names and shapes of a PyTorch module with `layers = nn.ModuleList([nn.Linear, ...])`.
"""

import sys
from itertools import pairwise

import numpy as np
from safetensors.numpy import save_file

LAYER_SIZES = (27, 64, 64, 1)  # observations, policy.hidden_sizes, actions

rng = np.random.default_rng(0)
tensors = {}
for index, (input_size, output_size) in enumerate(pairwise(LAYER_SIZES)):
    tensors[f"layers.{index}.weight"] = rng.normal(0, input_size**-0.5, (output_size, input_size))
    tensors[f"layers.{index}.bias"] = np.zeros(output_size)
tensors["layers.2.weight"][:] = 0
tensors["layers.2.bias"][:] = 0.34  # action 0.4: 2 K above the preferred temperature
save_file({name: values.astype(np.float32) for name, values in tensors.items()}, sys.argv[1])
