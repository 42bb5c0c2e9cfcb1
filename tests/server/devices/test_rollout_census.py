"""The summary for scrapes has no gap while counts are slow or unavailable."""

import asyncio

import pytest

from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.monitoring import rollout_census


@pytest.mark.parametrize("is_slow", [False, True])
def test_metrics_keep_the_last_summary_after_a_command(cluster, monkeypatch, is_slow):
    class Devices:
        is_available = True

        async def run_query(self, query):
            if not self.is_available:
                await asyncio.sleep(3600 * is_slow)
                raise UnavailableError("the device table is catching up with the log")
            return cluster.counting.run_query(lambda view: query(cluster.coordinator.archive, view))

    async def check_summaries():
        census = rollout_census.RolloutCensus(devices := Devices())
        summary = await census.summarize_rollout(cluster.coordinator.state)
        assert summary.device_count == 3
        devices.is_available = False
        monkeypatch.setattr(rollout_census, "_TIMEOUT_SECONDS", 0.01)
        cluster.set_rollout(1.0)
        assert await census.summarize_rollout(cluster.coordinator.state) is None
        assert census.get_recent_summary() is summary
        monkeypatch.setattr(rollout_census, "_MAX_AGE_SECONDS", 0)
        assert census.get_recent_summary() is None

    asyncio.run(check_summaries())


def test_scrape_of_a_large_fleet_starts_a_count_without_waiting_for_it(cluster, monkeypatch):
    monkeypatch.setattr(rollout_census, "_MAX_AWAITED_DEVICE_COUNT", 2)
    monkeypatch.setattr(rollout_census, "_TIMEOUT_SECONDS", 60)

    class Devices:
        async def run_query(self, query):
            await asyncio.sleep(0.01)
            cluster.counting.update_table()
            return cluster.counting.run_query(lambda view: query(cluster.coordinator.archive, view))

    async def check_summaries():
        census = rollout_census.RolloutCensus(Devices())
        assert (await census.summarize_rollout(cluster.coordinator.state, is_scrape=True)).acting_count == 0
        cluster.set_rollout(1.0)
        assert await census.summarize_rollout(cluster.coordinator.state, is_scrape=True) is None
        assert census.get_recent_summary().acting_count == 0
        await census._task
        assert census.get_recent_summary().acting_count == 3

    asyncio.run(check_summaries())


@pytest.mark.parametrize(("device_count", "is_counted"), [(2_000_000, False), (2_000_001, True)])
def test_large_fleet_is_counted_before_its_first_scrape(cluster, monkeypatch, device_count, is_counted):
    monkeypatch.setattr(rollout_census, "_REFRESH_SECONDS", 0)
    device_counts = [device_count] * 2

    class Devices:
        async def run_query(self, query):
            return cluster.counting.run_query(lambda view: query(cluster.coordinator.archive, view))

    async def count_devices():
        return device_counts.pop()

    census = rollout_census.RolloutCensus(Devices())
    with pytest.raises(IndexError):
        asyncio.run(census.maintain_summary(count_devices))
    assert (census.get_recent_summary() is not None) == is_counted
