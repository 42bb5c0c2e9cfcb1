"""Ending a child process with its parent."""

import ctypes
import os
import signal
from collections.abc import Callable

_PR_SET_PDEATHSIG = 1


def create_parent_death_hook(parent_pid: int | None = None) -> Callable[[], None]:
    """Return a function that has Linux send SIGKILL to its caller when the thread that started it ends.

    Without `parent_pid`, this process is the parent, and the function is a `preexec_fn`.
    """
    prctl = ctypes.CDLL(None).prctl
    parent_pid = parent_pid or os.getpid()

    def bind_to_parent() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:  # The parent died before prctl took effect.
            os._exit(1)

    return bind_to_parent
