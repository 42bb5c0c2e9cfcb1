"""Failing with `MemoryError`, instead of hanging or crashing, under RLIMIT_AS or RLIMIT_DATA."""

import os
import resource
import signal

_BLAS_LIBRARY_BYTES = 80 << 20
"""Bounds what SciPy's OpenBLAS and its dependencies map while they load."""
_BLAS_BUFFER_BYTES = 34 << 20
_SI_KERNEL = 0x80
"""The `si_code` of a terminal's signal, which reaches the whole process group."""


def has_memory_limit() -> bool:
    limits = (resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA))
    return any(limit != resource.RLIM_INFINITY for limit in limits)


def preload_blas() -> None:
    """Load SciPy's OpenBLAS and allocate its reusable buffer, each after a trial allocation of that size.

    Before version 0.3.31, OpenBLAS retries a failed allocation without end.
    The caller must be the only thread.
    """
    if has_memory_limit():
        import numpy as np

        np.empty(_BLAS_LIBRARY_BYTES, np.uint8)
        from scipy.linalg.lapack import dpotrf

        np.empty(_BLAS_BUFFER_BYTES, np.uint8)
        dpotrf(np.eye(2))


def continue_in_child_process() -> None:
    """Under a limit, return in a forked child. The parent ends as it does, but SIGSEGV raises `MemoryError`.

    NumPy 2.4 crashes if a ufunc cannot allocate its buffer. The caller must be the only thread.
    """
    if not has_memory_limit():
        return
    from fleetgrad.parent_death import create_parent_death_hook

    bind_to_parent = create_parent_death_hook()
    signals = {signal.SIGINT, signal.SIGTERM, signal.SIGCHLD}
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # an inherited SIG_IGN would discard the child's status
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    if not (child_pid := os.fork()):
        bind_to_parent()
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        return
    while not (result := os.waitpid(child_pid, os.WNOHANG))[0]:
        received = signal.sigwaitinfo(signals)
        if received.si_signo != signal.SIGCHLD and received.si_code != _SI_KERNEL:
            os.kill(child_pid, received.si_signo)
    exit_code = os.waitstatus_to_exitcode(result[1])
    if exit_code == -signal.SIGSEGV:
        raise MemoryError
    if exit_code < 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        signal.raise_signal(-exit_code)
    raise SystemExit(exit_code)
