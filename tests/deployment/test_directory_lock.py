"""A change of the membership waits without the cluster directory's lock (members-1 of 0.8.0)."""

from unittest.mock import Mock

import pytest

from fleetgrad.config.replica import ClusterLayout
from fleetgrad.deployment import launcher, membership
from fleetgrad.server.files import is_directory_locked
from tests.server.harness import run_command


@pytest.fixture
def layout(tmp_path):
    run_command(tmp_path / "cluster", "cluster", "init")
    return ClusterLayout(tmp_path / "cluster")


def report_lock(layout):
    def raise_error(*_):
        raise TimeoutError(f"is_locked={is_directory_locked(layout.directory)}")

    return raise_error


@pytest.mark.parametrize("names", [(), ["replica-2"]])
def test_only_the_start_of_a_whole_cluster_waits_with_the_lock(layout, monkeypatch, names):
    monkeypatch.setattr(launcher, "start_supervisor", Mock())
    monkeypatch.setattr(launcher, "wait_until_ready", report_lock(layout))
    with pytest.raises(TimeoutError, match=f"is_locked={not names}"):
        launcher.start_cluster(layout, 1, names)


def test_removal_waits_without_the_lock(layout, monkeypatch):
    monkeypatch.setattr(membership, "AdminClient", Mock())
    monkeypatch.setattr(membership, "wait_for_phase", report_lock(layout))
    with pytest.raises(TimeoutError, match="is_locked=False"):
        membership.remove_replicas(layout, ["replica-2"], 1)
