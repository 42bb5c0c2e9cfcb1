"""Entering Linux namespaces in which a program may change routes and mounts without privileges."""

import os
import sys

_MARKER_VARIABLE = "FLEETGRAD_SANDBOX"


def is_in_sandbox() -> bool:
    return os.environ.get(_MARKER_VARIABLE) == str(os.getpid())


def enter_sandbox() -> None:
    """Execute this program again in new user, network and mount namespaces, unless that has happened."""
    if not is_in_sandbox():
        command = [
            "unshare",
            "--user",
            "--map-root-user",
            "--net",
            "--mount",
            sys.executable,
            *sys.orig_argv[1:],
        ]
        os.execvpe("unshare", command, {**os.environ, _MARKER_VARIABLE: str(os.getpid())})
