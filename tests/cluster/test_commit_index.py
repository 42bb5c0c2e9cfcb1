"""A restarted majority reaches the recorded commit index without any other writer."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.supervisor.etcd_member import EtcdMember
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.server.supervisor.reports import ReplicaReport
from fleetgrad.storage.etcd_wal import LogPosition


@pytest.mark.parametrize(("last_index", "expected_write_count"), [(39, 1), (36, 1), (35, 0)])
def test_voter_flushes_its_commit_index_but_never_pads_a_short_log(last_index, expected_write_count):
    report = ReplicaReport("a", Marker(), LogPosition(5, 35, (5, last_index)), ArchiveStatus(1, b"", 0))
    member = SimpleNamespace(report=report, _catch_up_index=36, _etcd=AsyncMock())
    detail = asyncio.run(EtcdMember._complete_catch_up(member, SimpleNamespace(is_learner=False), []))
    assert "commit_index=36" in detail
    assert member._etcd.confirm_revision.await_count == expected_write_count
