import pytest

from tests.storage.logs import shorten_partitions


@pytest.fixture
def short_partitions(monkeypatch):
    shorten_partitions(monkeypatch)
