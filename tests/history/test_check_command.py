import itertools
import json

import pytest
from typer.testing import CliRunner

from fleetgrad.cli.check import application
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import Fetch, Reply, Request, Schedule, UpdatePart
from fleetgrad.simulation.history.checker import check_history
from fleetgrad.simulation.history.recorder import HistoryRecorder
from fleetgrad.storage.archive import Archive

HEADER = b'{"format":"fleetgrad-client-history","format_version":1,"host":"h"}\n'


def record_reads(path, versions, start_time=0):
    recorder = HistoryRecorder(path, clock=itertools.count(start_time).__next__)
    for counter, version in enumerate(versions):
        request = Request(b"", counter, fetch=Fetch(0))
        part = UpdatePart(0, version, bytes([version]), 1, 0, b"")
        recorder.record_request(path.stem, request, now=0)
        recorder.record_reply(
            path.stem, request, Reply(b"", Schedule(0, 0, 0, 1, 2, 2, ()), part=part), now=0
        )
    recorder.close()
    return path


def run_check(*arguments):
    result = CliRunner().invoke(application, [*map(str, arguments), "--json"], catch_exceptions=False)
    return result.exit_code, json.loads(result.stdout)


def test_valid_history_exits_with_zero_and_reports_coverage(tmp_path):
    exit_code, report = run_check(record_reads(tmp_path / "a.jsonl", [1, 2, 2]))
    checked_counts = {result["promise"]: result["checked_count"] for result in report["promises"]}
    assert (exit_code, report["violation_count"], report["event_count"]) == (0, 0, 6)
    assert (checked_counts["latest_version"], checked_counts["version_durable"]) == (3, 0)


def test_violation_across_the_files_of_a_directory_exits_with_one(tmp_path):
    record_reads(tmp_path / "a.jsonl", [2])
    record_reads(tmp_path / "machine" / "b.jsonl", [1], start_time=10)
    exit_code, report = run_check(tmp_path, tmp_path / "a.jsonl")
    [violated] = [result for result in report["promises"] if result["violation_count"]]
    assert (exit_code, report["violation_count"], report["event_count"]) == (1, 1, 4)
    assert "agent=b" in violated["examples"][0]


def test_archive_without_a_served_version_violates_durability(tmp_path):
    archive = Archive(tmp_path / "archive.sqlite")
    archive.append_entries([create_genesis_entry(JobConfig())])
    archive.close()
    exit_code, report = run_check(
        record_reads(tmp_path / "a.jsonl", [1]), "--archive", tmp_path / "archive.sqlite"
    )
    assert (exit_code, report["log_entry_counts"]) == (1, [1])
    assert [r["promise"] for r in report["promises"] if r["violation_count"]] == ["version_durable"]


def test_last_line_of_a_killed_recorder_is_ignored(tmp_path):
    path = record_reads(tmp_path / "a.jsonl", [1, 2])
    path.write_bytes(path.read_bytes()[:-10])
    report = check_history([path])
    assert (report.request_count, report.unanswered_request_count) == (2, 1)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "the file is empty"),
        (b"time,agent\n", "line 1: not the header"),
        (b"\xff\xfe\x00", "line 1: not the header"),
        (HEADER.replace(b":1,", b":2,"), "format_version=2"),
        (HEADER, "nothing to check"),
        (HEADER + b'\n["request",1.0]\n', "line 3: invalid event"),
        (HEADER + b'["refusal",1.0,"a",7,1]\n', "agent=a counter=7 has no request"),
    ],
)
def test_invalid_history_is_refused_with_its_cause(tmp_path, content, message):
    (tmp_path / "a.jsonl").write_bytes(content)
    with pytest.raises(InputError, match=message):
        check_history([tmp_path / "a.jsonl"])


def test_missing_inputs_are_refused(tmp_path):
    with pytest.raises(InputError, match=r"no \*\.jsonl"):
        check_history([tmp_path])
    with pytest.raises(InputError, match="No such file"):
        check_history([tmp_path / "absent.jsonl"])
    path = record_reads(tmp_path / "a.jsonl", [1])
    with pytest.raises(InputError, match="not a readable archive"):
        check_history([path], [path])


def test_recorder_never_overwrites_a_history(tmp_path):
    with pytest.raises(InputError, match="File exists"):
        HistoryRecorder(record_reads(tmp_path / "a.jsonl", [1]))
