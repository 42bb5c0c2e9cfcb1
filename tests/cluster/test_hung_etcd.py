"""A hung etcd is restarted whatever the state of its peers, and a slow or paused one is not."""

import signal
from types import SimpleNamespace

import pytest

from fleetgrad.server.supervisor import watchdog

A, B, C = (f"replica-{index}" for index in range(3))


@pytest.mark.parametrize(
    ("probe_times", "answer_times", "expected_kill_times"),
    [
        pytest.param(range(1, 60), [*range(10), *range(25, 30), *range(45, 60)], [24, 44], id="two hangs"),
        pytest.param(range(1, 200), range(100, 200), [15, 45], id="a start takes 55 s"),
        pytest.param([1, 2, 100, 101], [1, 101], [], id="the whole replica is paused"),
    ],
)
def test_hang_is_detected_by_the_silence_that_the_supervisor_observed(
    monkeypatch, probe_times, answer_times, expected_kill_times
):
    now, kill_times = 0, []
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: now))
    hang_watchdog = watchdog.HangWatchdog()
    for now in probe_times:
        if hang_watchdog.detect_hang(now in answer_times):
            kill_times.append(now)
            hang_watchdog.record_start()
    assert kill_times == expected_kill_times


@pytest.mark.cluster
@pytest.mark.fault
@pytest.mark.parametrize("hung_names", [[B], [B, C]], ids=["one_down", "two_hung"])
def test_hang_that_costs_the_quorum_is_reported_and_ended(cluster, hung_names):
    member_id = cluster.get_member_id(B)
    cluster.stop_replicas(*{B, C}.difference(hung_names))
    for name in hung_names:
        cluster.signal_process(name, "etcd", signal.SIGSTOP)
    cluster.wait_for_report(B, lambda report: "process=etcd does not answer" in report.detail)
    for name in hung_names:
        cluster.wait_for_report(name, lambda report: report.processes["etcd"].start_count > 1)
    cluster.assert_recovered()
    assert cluster.get_member_id(B) == member_id
