"""The cost of a command does not grow with the product of the exclusions and the ramps' steps."""

from fleetgrad.coordinator import rollout
from fleetgrad.coordinator.entries import FormatUpgrade
from tests.server.devices.harness import Cluster

EXCLUSION_COUNT = 100


def test_steps_of_a_ramp_do_not_each_search_the_exclusions(tmp_path, monkeypatch):
    """schedule-1."""
    cluster, find_share, searched_counts = Cluster(tmp_path), rollout.find_share, []
    cluster.coordinator.commit(FormatUpgrade(3))
    for index in range(EXCLUSION_COUNT):
        cluster.set_share(0, labels={"site": str(index)})
    cluster.counting.update_table()
    cluster.set_share(1, 30 * 86_400)
    (ramp,) = cluster.list_running_ramps()

    def count_searched_shares(searched_rollout, labels):
        searched_counts.append(len(searched_rollout.label_shares))
        return find_share(searched_rollout, labels)

    monkeypatch.setattr(rollout, "find_share", count_searched_shares)
    cluster.counting.update_table()
    assert len(searched_counts) > ramp.step_count > 100
    assert sum(searched_counts) <= 10 * EXCLUSION_COUNT
