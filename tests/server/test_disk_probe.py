import asyncio
import os
import threading
import time

from fleetgrad.server.supervisor import disk_probe
from tests.server.harness import await_condition, run_in_background


def wait_for_slow_disk(directory, release_disk):
    probe = disk_probe.DiskProbe(directory)
    assert disk_probe.describe_slow_disk(probe.sync_seconds) == ""

    async def run_probe():
        async with run_in_background(probe.sample_latency()):
            await await_condition(lambda: disk_probe.describe_slow_disk(probe.sync_seconds))
            sync_seconds = probe.sync_seconds
            release_disk()
        return sync_seconds

    return asyncio.run(run_probe())


def test_slow_sync_is_measured(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fdatasync", lambda _: time.sleep(0.1))
    assert wait_for_slow_disk(tmp_path, lambda: None) >= 0.1


def test_sync_that_never_returns_is_measured(tmp_path, monkeypatch):
    release = threading.Event()
    monkeypatch.setattr(disk_probe, "_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(os, "fdatasync", lambda _: release.wait(120))
    assert wait_for_slow_disk(tmp_path, release.set) >= 0.1
