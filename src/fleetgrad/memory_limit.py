"""Failing with `MemoryError`, instead of hanging, under RLIMIT_AS or RLIMIT_DATA."""

import resource

_BLAS_LIBRARY_BYTES = 80 << 20
"""Bounds what SciPy's OpenBLAS and its dependencies map while they load."""
_BLAS_BUFFER_BYTES = 34 << 20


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
