"""Creating the models that a scenario names."""

import inspect
from collections.abc import Callable, Mapping
from typing import Any, TypeVar

import msgspec

from fleetgrad.config.files import import_object
from fleetgrad.errors import InputError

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
