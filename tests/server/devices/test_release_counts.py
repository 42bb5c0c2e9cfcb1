import numpy as np

from fleetgrad.server.devices import summary
from tests.server.devices.harness import Cluster


def test_first_report_during_a_summary_is_not_counted_as_old_firmware(tmp_path, monkeypatch):
    """release-1 (0.8.0): the report is merged directly after the summary has read the releases."""
    cluster = Cluster(tmp_path)
    cluster.set_rollout(1.0)
    expected = cluster.summarize_rollout().release_counts
    cluster.fetch_policy(0)

    class RacingNumpy:
        def __getattr__(self, name):
            return getattr(np, name)

        def maximum(self, values, limit):
            result = np.maximum(values, limit)
            if np.isscalar(limit) and limit == summary.MIN_ROLLOUT_RELEASE - 1:
                monkeypatch.undo()
                cluster.counting.synchronize_table([cluster.serving])
            return result

    monkeypatch.setattr(summary, "np", RacingNumpy())
    assert cluster.counting.summarize_rollout(None).release_counts == expected
    assert cluster.summarize_rollout().release_counts != expected
