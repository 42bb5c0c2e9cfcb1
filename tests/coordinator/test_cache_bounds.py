"""The memory of the policy caches must not follow the size of the policy or the length of the log."""

import gc
import tracemalloc

import numpy as np

from fleetgrad.coordinator import updates
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.protocol.messages import Fetch
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import Coordinator, list_parts


def count_cached_parts():
    gc.collect()
    return sum(value.part_count for value in gc.get_objects() if type(value) is updates.Update)


def count_instances(instance_type):
    gc.collect()
    return sum(type(value) is instance_type for value in gc.get_objects())


def test_another_version_costs_one_pointer_per_block():
    delta = np.ones(1, np.int32)
    versions = [Coefficients(1).add_deltas(dict.fromkeys(range(512), delta))]
    tracemalloc.start()
    versions += [versions[0].add_deltas({index: delta}) for index in range(100)]
    allocated_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert allocated_bytes < 100 * (512 * 8 + 1000)


def test_old_versions_are_not_kept_and_do_not_evict_recent_ones(tmp_path):
    Coordinator(path=tmp_path / "archive.sqlite").commit_versions(600)
    archive = Archive(tmp_path / "archive.sqlite", read_only=True)
    recent, initial_count = archive.get_coefficients(590), count_instances(Coefficients)
    for version in range(300):
        archive.get_coefficients(version)
    assert count_instances(Coefficients) - initial_count <= 4
    assert archive.get_coefficients(590) is recent


def test_updates_to_an_earlier_head_are_released():
    coordinator = Coordinator()
    source, initial_count = updates.UpdateSource(coordinator.archive), count_cached_parts()
    for _ in range(20):
        coordinator.commit_versions(1)
        part_count = list_parts(source, Fetch(0))[0].part_count
    assert count_cached_parts() - initial_count == part_count


def test_old_updates_are_limited_by_their_number_of_parts(monkeypatch):
    monkeypatch.setattr(updates, "PART_SIZE", 8)
    monkeypatch.setattr(updates, "_CACHED_PART_COUNT", 200)
    coordinator = Coordinator()
    coordinator.commit_versions(70)
    source, initial_count = updates.UpdateSource(coordinator.archive), count_cached_parts()
    assert sum(list_parts(source, Fetch(0, version))[0].part_count for version in range(1, 70)) > 400
    assert 100 < count_cached_parts() - initial_count <= 200
    assert source.find_parts(Fetch(0, 69), 1).data is source.find_parts(Fetch(0, 69), 1).data
