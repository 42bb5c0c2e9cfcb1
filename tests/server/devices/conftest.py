import os

import numpy as np
import pytest

from fleetgrad.server.devices import columns, contact_ring, table
from tests.server.devices.harness import Cluster


@pytest.fixture(autouse=True)
def small_tables(monkeypatch):
    """A few devices span several chunks and pages. Tests model the disk by copies, so nothing is synced."""
    monkeypatch.setattr(contact_ring, "RECORD_COUNT", 128)
    monkeypatch.setattr(columns, "CHUNK_ROW_COUNT", 3)
    monkeypatch.setattr(columns, "_GROWTH_ROW_COUNT", 2)
    monkeypatch.setattr(table, "PAGE_RECORD_COUNT", 1)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    monkeypatch.setattr(np.memmap, "flush", lambda column: None)


@pytest.fixture
def cluster(tmp_path):
    return Cluster(tmp_path)
