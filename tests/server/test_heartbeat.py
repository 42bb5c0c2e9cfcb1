"""The supervisor kills a silent process, but not one that is paused with it, starved or slow to start."""

import asyncio
import os
import signal
import sys
from types import SimpleNamespace

import msgspec
import psutil
import pytest

from fleetgrad.server import cpu_wait, heartbeat
from fleetgrad.server.heartbeat import HANG_TIMEOUT_SECONDS, Heartbeat
from fleetgrad.server.supervisor import watchdog
from fleetgrad.server.supervisor.processes import MonitoredProcess
from fleetgrad.server.supervisor.reports import EtcdRole, ProcessReport, ReplicaReport
from tests.cluster.harness import wait_until


@pytest.fixture
def process(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(heartbeat, "time", clock)
    monkeypatch.setattr(cpu_wait, "time", clock)
    with open(os.devnull) as lock_file:
        yield (process := MonitoredProcess("child", lock_file.fileno()))
        asyncio.run(process.stop(timeout_seconds=0))


def start_suspended(process):
    process.start(["sleep", "600"], os.environ)
    child = psutil.Process(process.get_report().pid)
    child.suspend()
    wait_until(lambda: child.status() == psutil.STATUS_STOPPED)


def advance_clock(process, seconds, poll_seconds=0.5):
    for _ in range(round(seconds / poll_seconds)):
        heartbeat.time.seconds += poll_seconds
        process.kill_if_hung()


def assert_killed_after(process, seconds, caplog):
    caplog.clear()
    advance_clock(process, seconds - 1)
    assert "killing" not in caplog.text
    advance_clock(process, 3)
    assert wait_until(process.reap) == -signal.SIGKILL


def test_process_is_killed_after_the_timeout_that_it_announced(process, caplog):
    start_suspended(process)
    process.monitor.sender.send(msgspec.msgpack.encode(Heartbeat(600, "cause")))
    assert_killed_after(process, 600, caplog)
    assert (process.get_report().is_hung, process.get_report().problem) == (True, "cause")


def test_each_start_without_a_heartbeat_doubles_the_timeout(process, caplog):
    for factor in (1, 2, 4):
        start_suspended(process)
        assert_killed_after(process, factor * HANG_TIMEOUT_SECONDS, caplog)


@pytest.mark.parametrize("command", ["exit 1", "kill -SEGV $$", "kill -ABRT $$", "kill -KILL $$"])
def test_second_early_exit_is_reported_until_a_start_is_stable(process, command):
    for is_failure_expected in (False, True):
        process.start(["sh", "-c", f"ulimit -c 0; {command}"], os.environ)
        wait_until(process.reap)
        assert process.get_report().is_failing == is_failure_expected
    process.start(["sleep", "600"], os.environ)
    assert process.get_report().is_failing
    process.start_time -= 15
    assert not process.get_report().is_failing


def test_pause_of_the_supervisor_does_not_count(process):
    start_suspended(process)
    advance_clock(process, 3600, poll_seconds=3600)
    assert not process.get_report().is_hung


def test_runnable_process_is_charged_only_its_cpu_time(process, caplog):
    process.start([sys.executable, "-c", "while True: pass"], os.environ)
    child = psutil.Process(process.get_report().pid)
    wait_until(lambda: child.cpu_times().user > 0.2)
    advance_clock(process, 10 * HANG_TIMEOUT_SECONDS)
    assert "killing" not in caplog.text
    process.monitor.sender.send(msgspec.msgpack.encode(Heartbeat(1.8)))
    assert wait_until(lambda: advance_clock(process, 0.5) or process.reap()) == -signal.SIGKILL


@pytest.mark.parametrize(("wait_seconds", "is_restarted"), [(0.0, True), (0.9, False)])
def test_etcd_is_not_restarted_for_the_time_that_it_waited_for_a_cpu(monkeypatch, wait_seconds, is_restarted):
    now = 0
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    hang, stall, connection = watchdog.HangWatchdog(), watchdog.Watchdog(), watchdog.ConnectionWatchdog(2, 3)
    report = ReplicaReport(
        "a", None, etcd_role=EtcdRole.DISCONNECTED, processes={"etcd": ProcessReport(1, 1)}
    )
    for now in range(1, 40):
        for detector in (hang, stall, connection):
            detector.record_cpu_wait(wait_seconds)
        peers = [] if 1 < now < 30 else [report]
        results = [
            hang.detect_hang(now == 1),
            stall.detect_stall(report, True),
            connection.detect_stall(True, peers),
        ]
    assert results == [is_restarted] * 3
