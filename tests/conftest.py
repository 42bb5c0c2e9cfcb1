import gc
import hashlib
import os

import pytest
from hypothesis import HealthCheck, settings

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

settings.register_profile(
    "seeded", derandomize=True, deadline=None, database=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("seeded")


ACCEPTED_SKIP_REASONS = (
    "no IPv6 address",
    "the CPU lacks",
    "mount namespaces are not available",
    "the file system has no birth times",
    "this checkout lacks commit",
    "`make maintained-etcd-test` runs it",
)
"""What `.ci/run` cannot install. See journal/decisions/skipped-tests.md."""


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """In CI, a skip with another reason is a failure."""
    report = yield
    if report.skipped and "CI" in os.environ and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2]
        if not any(text in reason for text in ACCEPTED_SKIP_REASONS):
            report.outcome, report.longrepr = "failed", f"CI must run this test: {reason}"
    return report


def pytest_collection_finish():
    """Keep the garbage collector from scanning every module and test item again and again."""
    gc.freeze()
    gc.set_threshold(20_000)


@pytest.fixture(scope="session", autouse=True)
def isolate_state_directory(tmp_path_factory):
    """Keep records of restores out of the user's home. Each cluster's are under its own key."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture
def minio(tmp_path_factory, monkeypatch):
    """A running `MinioServer`. The `AWS_*` variables of this process and its children point to it."""
    from tests.repository.minio import MinioServer

    with MinioServer(tmp_path_factory.mktemp("minio")) as server:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture(scope="session", autouse=True)
def isolate_runtime_directory(tmp_path_factory):
    """Keep the devices' leases out of /dev/shm, which concurrent test processes share."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FLEETGRAD_RUNTIME_DIRECTORY", str(tmp_path_factory.mktemp("runtime")))
        yield


@pytest.fixture(scope="session", autouse=True)
def disable_starvation_detector():
    """The intervals of code that runs in this process must not depend on the machine's load."""
    from fleetgrad.server import pacing

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(pacing, "detector", pacing.StarvationDetector(lambda: pacing.SchedulerTotals(0.0, 0)))
        yield


def cache_by_arrays(function, list_arrays):
    """Call `function` once for each distinct result of `list_arrays`, which takes the same arguments."""
    results = {}

    def get_result(*arguments):
        key = hashlib.sha256(b"".join(array.tobytes() for array in list_arrays(*arguments))).digest()
        if key not in results:
            results[key] = function(*arguments)
        return results[key]

    return get_result


@pytest.fixture(scope="session", autouse=True)
def reuse_fits():
    """Many tests create the same job. Its version 0 and its tuned baseline each take seconds to compute."""
    import numpy as np  # only after OPENBLAS_NUM_THREADS is set

    from fleetgrad.estimation.building_model import baselines
    from fleetgrad.learning import imitation

    def list_fit_inputs(basis, record_examples):
        return [np.array(repr(basis.spec)), *record_examples(np.random.default_rng(0))]

    def list_tuning_inputs(problem):
        planned = baselines.plan_tuned_precooling(problem.days)
        noisy = np.random.default_rng(0).uniform(-1, 1, planned.shape)
        return [planned, *map(problem.compute_schedule_returns, (planned, noisy))]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(imitation, "_fit_examples", cache_by_arrays(imitation._fit_examples, list_fit_inputs))
        patch.setattr(
            baselines, "tune_precooling", cache_by_arrays(baselines.tune_precooling, list_tuning_inputs)
        )
        yield
