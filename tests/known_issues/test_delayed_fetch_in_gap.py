"""Open bugs of the counts when fetches are delayed or repeated."""

import pytest

from fleetgrad.protocol.messages import DeviceActivity
from tests.server.test_delayed_fetches import answer_fetch, commit_command
from tests.server.test_missing_reports import Replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followup-1: the higher counter was lost")
def test_delayed_fetch_hides_no_device_whose_newer_report_was_lost(tmp_path, monkeypatch):
    replica = Replica(tmp_path, monkeypatch, agent_count=1)
    replica.set_rollout(1.0)
    answer_fetch(replica, 2)
    replica.start_worker()  # a crash before the next collection
    replica.set_rollout(0.0)
    answer_fetch(replica, 1)
    assert replica.count_devices() == (1, 0)


@pytest.fixture
def replica(tmp_path, monkeypatch):
    replica = Replica(tmp_path, monkeypatch, agent_count=1)
    replica.set_rollout(1.0)
    return replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="counter-2: a sent reply counts as read")
def test_retry_in_flight_at_a_stop_hides_no_device(replica):
    answer_fetch(replica, 1)
    commit_command(replica, "stop")
    answer_fetch(replica, 2, delay_seconds=5)  # the `fetch` of release 0.6.0 exits after the first reply
    assert replica.count_devices() == (1, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="counter-3: the last answer sets the activity")
def test_delayed_request_replaces_no_newer_activity(replica):
    commit_command(replica, "stop")
    answer_fetch(replica, 2)
    answer_fetch(replica, 1, activity=DeviceActivity.LATEST_VERSION)
    assert replica.summarize_devices().activity_counts == {"off": 1}
