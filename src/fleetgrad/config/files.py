"""Reading TOML files into strict schemas, and resolving import paths."""

import pkgutil
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fleetgrad.errors import InputError

Schema = TypeVar("Schema")


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Base class of configuration tables. An unknown key is an error."""


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, UnicodeDecodeError, tomllib.TOMLDecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def convert_table(table: dict[str, Any], schema: type[Schema], source: str) -> Schema:
    """Validate `table` against `schema`. An error names `source` and the field."""
    try:
        return msgspec.convert(table, schema)
    except msgspec.ValidationError as error:
        raise InputError(f"{source}: {error}") from error


def import_object(import_path: str) -> Any:
    """Resolve a plug-in named as `package.module:attribute`."""
    try:
        return pkgutil.resolve_name(import_path)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"cannot import {import_path!r} (expected package.module:name): {error}") from error
