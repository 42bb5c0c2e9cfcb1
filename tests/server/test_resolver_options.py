"""A silent name server delays a replica's lookups by less than libc's default of 5 s."""

import asyncio
import os
from unittest.mock import AsyncMock, Mock

import pytest

from fleetgrad.server.supervisor import service


@pytest.mark.parametrize(
    ("environment", "expected_options"),
    [({}, "timeout:1 attempts:5"), ({"RES_OPTIONS": "timeout:3"}, "timeout:3")],
)
def test_supervisor_sets_the_options_before_its_first_process(monkeypatch, environment, expected_options):
    monkeypatch.setattr(os, "environ", dict(environment))
    monkeypatch.setattr(os, "umask", Mock())
    for name in ("load_replica_config", "configure_logging"):
        monkeypatch.setattr(service, name, Mock())
    monkeypatch.setattr(service, "find_etcd_binary", AsyncMock(side_effect=EOFError))
    with pytest.raises(EOFError):
        asyncio.run(service.run_supervisor(Mock()))
    assert os.environ["RES_OPTIONS"] == expected_options
