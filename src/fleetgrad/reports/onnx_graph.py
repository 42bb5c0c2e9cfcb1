"""The deployed policy as an ONNX graph, from unscaled `observations` to `actions`."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from onnx import NodeProto, TensorProto, checker, helper, numpy_helper

from fleetgrad.arrays import FloatArray
from fleetgrad.config.weights_file import convert_to_tensors
from fleetgrad.estimation.episode_source import ObservationField
from fleetgrad.policy.heads import MEAN_LIMIT
from fleetgrad.policy.spec import PolicySpec

_OPSET_VERSION = 13  # old enough for embedded runtimes


def encode_onnx_model(
    spec: PolicySpec, parameters: FloatArray, fields: Sequence[ObservationField], metadata: dict[str, str]
) -> bytes:
    constants: dict[str, Any] = {
        "observation_offset": [field.offset for field in fields],
        "observation_scale": [field.scale for field in fields],
        **convert_to_tensors(spec, parameters),
    }
    nodes: list[NodeProto] = []

    def add_node(operator: str, *inputs: str, **attributes: Any) -> str:
        output = f"{operator}_{len(nodes)}"
        nodes.append(helper.make_node(operator, inputs, [output], **attributes))
        return output

    values = add_node("Div", add_node("Sub", "observations", "observation_offset"), "observation_scale")
    for index in range(len(spec.layer_shapes)):
        values = add_node("Gemm", values, f"layers.{index}.weight", f"layers.{index}.bias", transB=1)
        if index < len(spec.hidden_sizes):
            values = add_node("Tanh", values)
    if spec.action_kind == "discrete":
        add_node("ArgMax", values, axis=1, keepdims=0)
        output = helper.make_tensor_value_info("actions", TensorProto.INT64, ["rows"])
    else:
        constants |= {"one": 1, "minus_one": -1, "mean_limit": MEAN_LIMIT}
        norms = add_node("Sqrt", add_node("Add", add_node("Mul", values, values), "one"))
        add_node("Clip", add_node("Mul", add_node("Div", values, norms), "mean_limit"), "minus_one", "one")
        output = helper.make_tensor_value_info("actions", TensorProto.FLOAT, ["rows", spec.action_size])
    nodes[-1].output[0] = "actions"

    graph = helper.make_graph(
        nodes,
        "policy",
        [helper.make_tensor_value_info("observations", TensorProto.FLOAT, ["rows", spec.observation_size])],
        [output],
        [numpy_helper.from_array(np.asarray(value, np.float32), name) for name, value in constants.items()],
    )
    model = helper.make_model_gen_version(
        graph, producer_name="fleetgrad", opset_imports=[helper.make_opsetid("", _OPSET_VERSION)]
    )
    helper.set_model_props(model, metadata)
    checker.check_model(model, full_check=True)
    content: bytes = model.SerializeToString()
    return content
