import time

import pytest

from tests.server.operator_harness import ArchiveCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "south"}))
    cluster.change_weights()
    cluster.upload_log()
    return cluster


@pytest.fixture
def advance_clock(monkeypatch):
    def add_offset(seconds):
        get_time = time.time
        monkeypatch.setattr(time, "time", lambda: get_time() + seconds)

    return add_offset
