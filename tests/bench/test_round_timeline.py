"""The timeline follows from the lines that `log_phase` writes, whatever the replicas' clocks show."""

import logging
from types import SimpleNamespace

import pytest

from benchmarks.round_timeline import build_timeline, estimate_clock_offsets, format_table, read_records
from fleetgrad.server import timeline
from fleetgrad.server.runtime import JsonFormatter

CLOSE_TIME = 1000.0


@pytest.mark.parametrize("clock_offset", [0.0, 0.07, -3.0])
def test_phases_are_timed_from_the_close_of_the_leader(clock_offset, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(timeline, "IS_ENABLED", True)
    caplog.set_level(logging.INFO)
    lines = ['{"message": "committed a round", "replica": "a", "process": "learner", "round_index": 7}']

    def record_phase(source, phase, start_time, end_time, **fields):
        origin = CLOSE_TIME + (clock_offset if source.startswith("b/") else 0)
        times = iter([origin + start_time, origin + end_time])
        monkeypatch.setattr(timeline, "time", SimpleNamespace(time=times.__next__, thread_time=lambda: 0))
        with timeline.log_phase(phase, 7, **fields):
            pass
        lines.append(JsonFormatter(*source.split("/")).format(caplog.records[-1]))

    record_phase("a/learner", "pull", 0.0, 0.05, url="https://b:1")
    record_phase("b/gateway-0", "serve_pull", 0.02, 0.03, host="b:1")
    record_phase("a/learner", "AppendEntry", 0.1, 0.15, close_time=CLOSE_TIME)
    record_phase("b/learner", "AppendEntry", 0.5, 0.6, close_time=CLOSE_TIME)  # a standby lost the race
    record_phase("b/gateway-0", "acknowledge", 0.2, 0.3)
    record_phase("a/gateway-0", "acknowledge", 0.2, 0.25)
    record_phase("a/gateway-0", "acknowledge", 9.0, 9.1)  # an operator's entry followed
    (path := tmp_path / "replica.log").write_text("\n".join([*lines, "etcd's line", lines[1][:-9]]))

    records = list(read_records([path]))
    phases = build_timeline(records, estimate_clock_offsets([records]))
    assert {phase: [(c.source, round(c.end_time, 3)) for c in cs] for phase, cs in phases.items()} == {
        "serve_pull": [("b/gateway-0", 0.03)],
        "pull": [("b/gateway-0", 0.05)],
        "AppendEntry": [("a/learner", 0.15)],
        "acknowledge": [("a/gateway-0", 0.25), ("b/gateway-0", 0.3)],
    }
    assert "| 2 | 250 (250) | 300 (300) | 300 (300) |" in format_table([phases])


def test_no_line_is_logged_by_default(monkeypatch, caplog):
    monkeypatch.setattr(timeline, "IS_ENABLED", False)
    caplog.set_level(logging.INFO)
    with timeline.log_phase("pull", 7):
        pass
    assert not caplog.records
