"""An archiver finds the current members, and resumes with its own file when read errors end."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleetgrad.config.replica import Membership, ReplicaConfig, ReplicaPhase, ReplicaRecord
from fleetgrad.deployment.addresses import create_address
from fleetgrad.server.archiver import __main__ as archiver_main
from fleetgrad.server.archiver import service, sources
from fleetgrad.server.archiver.client import DAMAGED_ARCHIVE_EXIT_CODE, ArchiverClient
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import DamagedArchiveError

ADDRESSES = [create_address(f"replica-{index}", f"host-{index}", 7400, 1) for index in range(5)]


@pytest.fixture
def config(tmp_path, monkeypatch):
    config = ReplicaConfig("replica-0", "0.0.0.0", 1, tuple(ADDRESSES[:3]), str(tmp_path))
    config.archive_path.parent.mkdir()
    Archive(config.archive_path).close()
    monkeypatch.setattr(archiver_main, "_PEER_WAIT_SECONDS", 0.0)
    monkeypatch.setattr(sources, "fetch_document", AsyncMock(return_value=None))
    monkeypatch.setattr(ArchiverClient, "fetch_status", AsyncMock(return_value=None))
    monkeypatch.setattr(service, "create_replica_history", Mock())
    return config


def test_archive_is_repaired_from_peers_that_only_the_supervisor_knows(config, monkeypatch):
    old_record = Membership(1, tuple(map(ReplicaRecord, ADDRESSES[:3])))
    phases = [ReplicaPhase.ACTIVE, *[ReplicaPhase.REMOVED] * 2, *[ReplicaPhase.ACTIVE] * 2]
    sources.fetch_document.return_value = Mock(
        membership=Membership(9, tuple(map(ReplicaRecord, ADDRESSES, phases)))
    )
    urls = []

    async def fetch_status(client):
        urls.append(client.url)

    monkeypatch.setattr(ArchiverClient, "fetch_status", fetch_status)
    with contextlib.closing(Archive(config.archive_path)) as archive:
        archiver = service.Archiver(config, Mock(), archive)
        archiver.status = replace(archiver.status, membership=old_record)
        asyncio.run(archiver._copy_from_peers())
    assert urls == [address.format_url(address.archiver_port) for address in ADDRESSES[3:]]


def run_process(config, error):
    process = archiver_main._ArchiverProcess(config, Mock())
    process._serve_intact_archive = AsyncMock(side_effect=error)
    return asyncio.run(asyncio.wait_for(process.run_until_repaired(), 30)), process.create_heartbeat().problem


def test_archiver_restarts_with_its_own_file_once_it_is_readable(config, monkeypatch):
    error = DamagedArchiveError("disk I/O error")
    monkeypatch.setattr(archiver_main, "verify_archive", verify := Mock(side_effect=[error, error, None]))
    exit_code, problem = run_process(config, ExceptionGroup("outer", [ExceptionGroup("inner", [error])]))
    assert (exit_code, verify.call_count) == (0, 3)
    assert problem.startswith("disk I/O error;")


def test_outdated_archive_is_replaced_although_it_is_intact(config, monkeypatch):
    async def copy_archive(_session, _peers, path, *_):
        await asyncio.sleep(0.2)
        path.touch()

    monkeypatch.setattr(archiver_main, "copy_archive_from_peer", copy_archive)
    assert run_process(config, service.OutdatedArchiveError("pruned"))[0] == DAMAGED_ARCHIVE_EXIT_CODE
