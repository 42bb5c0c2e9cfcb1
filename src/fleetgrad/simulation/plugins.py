"""Creating the models that a scenario names."""

import inspect
import warnings
from collections.abc import Callable, Mapping
from typing import Any, TypeVar

import msgspec
import numpy as np

from fleetgrad.config.files import import_object
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.episode_source import defines_derivatives, get_training_task

Model = TypeVar("Model")


def _check_options(
    factory: Callable[..., object], arguments: tuple[Any, ...], options: Mapping[str, Any]
) -> None:
    signature = inspect.signature(factory)
    signature.bind(*arguments, **options)
    for name, parameter in signature.parameters.items():
        if name in options and parameter.annotation in (bool, int, float, str):
            msgspec.convert(options[name], parameter.annotation)


def create_plugin(
    field_name: str,
    name: str,
    built_ins: Mapping[str, Callable[..., Model]],
    options: Mapping[str, Any],
    *arguments: Any,
) -> Model:
    """Call the built-in factory `name`, or the one at the import path `name`."""
    if name not in built_ins and ":" not in name and "." not in name:
        raise InputError(
            f"{field_name}={name!r} is neither an import path (package.module:name) nor one of: "
            + ", ".join(built_ins)
        )
    factory: Callable[..., Model] = built_ins.get(name) or import_object(name)
    try:
        _check_options(factory, arguments, options)
    except (TypeError, msgspec.ValidationError) as error:
        raise InputError(f"{field_name}={name!r} with options {dict(options)}: {error}") from error
    return factory(*arguments, **options)


def _has_pathwise_gradients(task: Task) -> bool:
    indexes = np.arange(1)
    return getattr(task, "has_derivatives", False) and defines_derivatives(
        task.start_episodes("fleet", indexes, indexes)
    )


def apply_task_wrapper(wrap_task: Callable[[Task], Task], task: Task) -> Task:
    """Wrap the training task, and warn if the wrapper loses its derivatives without declaring it."""
    original = get_training_task(task)
    wrapped = wrap_task(original)
    is_checked = wrapped is not original and getattr(wrapped, "has_derivatives", True)
    if is_checked and _has_pathwise_gradients(original) and not _has_pathwise_gradients(wrapped):
        warnings.warn(
            f"{wrap_task.__qualname__} returned a task without derivatives, so its adversaries use the "
            "score-function estimator, which is far noisier than the honest agents' pathwise one. Set "
            "has_derivatives=True on the task and define backpropagate_step on its episodes, or set "
            "has_derivatives=False to confirm",
            stacklevel=1,
        )
    return wrapped
