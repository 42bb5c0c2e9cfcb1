"""See journal/followup-1-delayed-fetch-hides-device.md."""

import pytest

from tests.server.test_delayed_fetches import answer_fetch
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
