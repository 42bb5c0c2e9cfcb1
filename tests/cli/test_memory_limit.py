import signal
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
SIMULATE_ARGUMENTS = ["-m", "fleetgrad", "simulate", ROOT / "scenarios/valve.toml", "--hours=0.02"]
SIMULATE_ARGUMENTS += ["--workers=1", "--set=fleet.enrolled_count=100", "--set=fleet.online_count=50"]
REPORT_CHILD_PROGRAM = """
from fleetgrad.reports.rollout.workers import _run_with_polars
_run_with_polars(lambda: __import__("fleetgrad.reports.rollout.report"))
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "arguments",
    [SIMULATE_ARGUMENTS, ["-m", "fleetgrad", "rollout", "report", "--help"], ["-c", REPORT_CHILD_PROGRAM]],
    ids=["simulate", "report", "report_child"],
)
def test_command_ends_under_every_memory_limit(arguments, monkeypatch):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    if REPORT_CHILD_PROGRAM in arguments:
        monkeypatch.setenv("MALLOC_ARENA_MAX", "1")  # as `run_in_child_process` does
    for megabytes in range(150, 450, 10):
        limits = ["prlimit", f"--as={megabytes << 20}", "--cpu=20", "--core=0"]
        exit_code = subprocess.run([*limits, sys.executable, *arguments], capture_output=True).returncode
        assert exit_code != -signal.SIGKILL, f"it reached the limit of CPU time with {megabytes=}"


def test_rollout_stop_loads_no_scipy_blas_under_a_memory_limit():
    command = [sys.executable, "-X", "importtime", "-m", "fleetgrad", "rollout", "set", "--help"]
    result = subprocess.run(
        ["prlimit", f"--as={8 << 30}", *command], capture_output=True, text=True, check=True
    )
    assert "numpy" in result.stderr
    assert "scipy.linalg" not in result.stderr


def start_limited_simulation(body, command_name="simulate"):
    """Run `body` as the command under a memory limit."""
    program = f"""
import sys, types
from fleetgrad.cli.main import main
sys.modules["fleetgrad.cli.{command_name}"] = types.SimpleNamespace(application=lambda **_: exec({body!r}))
main()
"""
    command = ["prlimit", f"--as={8 << 30}", "--core=0", sys.executable, "-c", program, command_name]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


FAILING_UFUNC_PROGRAM = """
import ctypes, resource, numpy as np
singles, doubles = np.ones((300, 300), np.float32), np.ones((300, 300))
allocate = ctypes.CDLL(None).malloc
allocate.restype = ctypes.c_void_p
resource.setrlimit(resource.RLIMIT_AS, (1, 1))
while allocate(30_000):
    pass
doubles += singles
"""


@pytest.mark.parametrize("command_name", ["simulate", "policy", "agents", "backup"])
def test_failed_allocation_of_a_ufunc_buffer_is_reported(command_name):
    process = start_limited_simulation(FAILING_UFUNC_PROGRAM, command_name)
    assert "ran out of memory" in process.communicate(timeout=60)[1]
    assert process.returncode == 1


def test_replica_keeps_its_process_id_under_a_memory_limit():
    process = start_limited_simulation("import os; print(os.getpid())", "replica")
    assert process.communicate(timeout=60)[0] == f"{process.pid}\n"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_ends_a_simulation_under_a_memory_limit(signal_number):
    process = start_limited_simulation("""
import signal, time
signal.signal(signal.SIGINT, lambda *_: sys.exit(130))
print(flush=True)
for _ in range(600):
    time.sleep(0.1)
""")
    process.stdout.readline()
    process.send_signal(signal_number)
    assert process.communicate(timeout=30) == ("", "")  # a remaining process would keep the pipes open
    assert process.returncode == (130 if signal_number == signal.SIGINT else -signal_number)


def test_signal_without_a_sender_pid_is_forwarded():
    """A signal from outside the PID namespace has `si_pid` 0."""
    program = """
import os, signal, time, types
from fleetgrad.memory_limit import continue_in_child_process
wait_for_signal = signal.sigwaitinfo
def remove_sender(signals):
    received = wait_for_signal(signals)
    return types.SimpleNamespace(si_signo=received.si_signo, si_code=received.si_code, si_pid=0)
signal.sigwaitinfo = remove_sender
continue_in_child_process()
os.kill(os.getppid(), signal.SIGTERM)
time.sleep(20)
"""
    command = ["prlimit", f"--as={8 << 30}", sys.executable, "-c", program]
    assert subprocess.run(command).returncode == -signal.SIGTERM


def test_duplicate_sigint_under_a_memory_limit_keeps_the_result():
    process = start_limited_simulation("""
from fleetgrad.cli import runs
from fleetgrad.config.scenario import Scenario
def start_run(report_progress):
    from signal import SIGINT, raise_signal
    report_progress(None)
    raise_signal(SIGINT)
    raise_signal(SIGINT)
runs.show_progress = lambda *_: __import__("contextlib").nullcontext(lambda _: None)
runs.print_run_result = lambda *_: print("result", flush=True)
runs.run_scenario(Scenario(), start_run, None, False)
""")
    assert process.communicate(timeout=60)[0] == "result\n"
