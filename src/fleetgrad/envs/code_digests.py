"""Digests of an environment's Python source, which show the changes that `envs.probe` does not reach.

A digest covers the syntax tree, so comments, docstrings, formatting and the Python version do not change it.
Installed libraries are left to the probe, because a rolling upgrade of one must not stop training.
"""

import ast
import functools
import hashlib
import importlib.util
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

from fleetgrad.envs.task import Task

_LIBRARY_PACKAGES = sys.stdlib_module_names | {"__main__", "fleetgrad", "gymnasium"}
_LIBRARY_DIRECTORIES = {"site-packages", "dist-packages"}


class _Source(NamedTuple):
    digest: str
    imported_names: list[str]
    is_installed: bool


def _serialize_tree(node: object) -> object:
    """Omit empty fields, which later Python versions add, and statements that are only a constant."""
    if isinstance(node, list):
        return [
            _serialize_tree(child)
            for child in node
            if not (isinstance(child, ast.Expr) and isinstance(child.value, ast.Constant))
        ]
    if isinstance(node, ast.AST):
        fields = [(name, _serialize_tree(value)) for name, value in ast.iter_fields(node)]
        return type(node).__name__, [(name, value) for name, value in fields if value not in (None, [])]
    return node


def _iterate_imported_names(tree: ast.AST, package: str | None) -> Iterator[str]:
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and (package or not node.level):
            name = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            yield from (name, *(f"{name}.{alias.name}" for alias in node.names))


@functools.cache
def _read_source(module: ModuleType | None) -> _Source | None:
    """Cached, because a process keeps running the code that it imported when the file changes."""
    path = Path(getattr(module, "__file__", None) or "")
    if module is None or path.suffix != ".py" or not path.is_file():
        return None
    tree = ast.parse(path.read_bytes())
    return _Source(
        hashlib.blake2b(ascii(_serialize_tree(tree)).encode(), digest_size=16).hexdigest(),
        list(_iterate_imported_names(tree, module.__package__)),
        is_installed=not _LIBRARY_DIRECTORIES.isdisjoint(path.parts),
    )


def _get_package(module_name: str) -> str:
    return module_name.partition(".")[0]


def compute_code_digests(
    environment_name: str, task: Task, extra_names: Iterable[str] = ()
) -> dict[str, str]:
    """Return the digests of the environment's modules and their imports, by module name.

    Only loaded modules count, so run the probe first. `extra_names` count even in installed libraries.
    """
    pending_names = [*environment_name.split(":")[:-1], *getattr(task, "module_names", ()), *extra_names]
    own_packages, digests = set(map(_get_package, pending_names)), dict[str, str]()
    while pending_names:
        name = pending_names.pop()
        if name in digests or _get_package(name) in _LIBRARY_PACKAGES:
            continue
        source = _read_source(sys.modules.get(name))
        if source and (_get_package(name) in own_packages or not source.is_installed):
            digests[name] = source.digest
            pending_names += source.imported_names
    return dict(sorted(digests.items()))


def list_changed_modules(expected: dict[str, str], actual: dict[str, str]) -> list[str]:
    """An added or removed module changes the module that imports it."""
    return [name for name, digest in expected.items() if actual.get(name, digest) != digest]
