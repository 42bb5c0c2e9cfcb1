"""What a replica learns about the repository from its peers, whose archivers are stubs."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fleetgrad.config.replica import Membership, ReplicaConfig, ReplicaRecord
from fleetgrad.coordinator.entries import MAX_ISOLATION_SECONDS
from fleetgrad.deployment.addresses import assign_addresses
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import RefusalReason
from fleetgrad.server.admin.repository import RepositoryMonitor, summarize_uploads
from fleetgrad.server.archiver.client import ArchiverClient, UploadStatus
from fleetgrad.server.archiver.upload import UploadService
from fleetgrad.server.gateway.service import GatewayService
from fleetgrad.server.repository_contact import RepositoryContact, get_boot_time

ADDRESSES = tuple(assign_addresses("abcde", 7400, 1))


@pytest.fixture
def config(tmp_path):
    return ReplicaConfig("replica-0", "a", 1, ADDRESSES[:3], str(tmp_path))


@pytest.fixture
def state():
    link = SimpleNamespace(url="/log", repository_id="id", unix_time=time.time() - 2 * MAX_ISOLATION_SECONDS)
    return SimpleNamespace(
        repository=link,
        config=SimpleNamespace(time_scale=1.0),
        fence_reason="",
        membership=None,
        head_index=7,
    )


def get_host(archiver):
    return archiver.url.removeprefix("https://")[0]


def create_upload_service(config, state, peer_statuses=()):
    async def fetch_status(status):
        return status

    peers = [SimpleNamespace(fetch_upload_status=lambda s=s: fetch_status(s)) for s in peer_statuses]
    service = UploadService(config, SimpleNamespace(state=state, peers=peers, config=config))
    service._status = UploadStatus("id", error="unreachable")
    return service


def test_restarted_archiver_reports_its_saved_contact(config, state):
    RepositoryContact(config.repository_contact_path).save_contact(get_boot_time() - 60)
    service = create_upload_service(config, state)
    assert 60 <= service._complete_status(service._status).contact_age_seconds < 600


@pytest.mark.parametrize(
    ("peer_age_seconds", "expected"),
    [(None, "refusal"), (60.0, "lease"), (2 * MAX_ISOLATION_SECONDS, "stop")],
)
def test_replica_with_a_new_disk_stops_devices_only_if_a_majority_has_no_contact(
    config, state, peer_age_seconds, expected
):
    contact = RepositoryContact(config.repository_contact_path)

    async def succeed(*_):
        return True

    async def get_answer():
        gateway = SimpleNamespace(
            _confirmer=SimpleNamespace(confirm_head=succeed),
            _follower=SimpleNamespace(state=state, wait_for_index=succeed),
            is_lease_undecided=contact.is_undecided,
        )
        if await GatewayService._synchronize_archive(gateway) is RefusalReason.CATCHING_UP:
            return "refusal"
        return "lease" if contact.may_grant_leases(state) else "stop"

    async def ask_peers():
        assert await get_answer() == "refusal"
        status = peer_age_seconds and UploadStatus(contact_age_seconds=peer_age_seconds)
        task = asyncio.create_task(create_upload_service(config, state, [status, None])._save_contacts())
        while not (config.repository_contact_path.exists() or task.done()):
            await asyncio.sleep(0.01)
        task.cancel()
        return await get_answer()

    assert asyncio.run(ask_peers()) == expected


def test_status_includes_a_replica_that_the_file_does_not_list(config, state, monkeypatch):
    async def fetch_upload_status(archiver, *_):
        return UploadStatus("id", 7) if get_host(archiver) == "d" else UploadStatus("id", error="unreachable")

    monkeypatch.setattr(ArchiverClient, "fetch_upload_status", fetch_upload_status)
    monitor = RepositoryMonitor(config, None, SimpleNamespace(state=state))
    assert asyncio.run(monitor.collect_status()).state == "unreachable"
    state.membership = Membership(1, tuple(map(ReplicaRecord, ADDRESSES[:4])))
    assert asyncio.run(monitor.collect_status()).state == "available"


@pytest.mark.parametrize(
    ("descriptors", "is_shared"),
    [
        ([b"1", b"1", None], True),
        ([b"1", b"", b""], False),
        ([b"1", b"2", None], False),
        ([b"1", b"1", b"", b"", None], False),
    ],
)
def test_new_directory_must_be_the_same_on_a_majority_of_hosts(
    config, state, monkeypatch, descriptors, is_shared
):
    async def fetch_descriptor(archiver, _):
        return descriptors["abcde".index(get_host(archiver))]

    monkeypatch.setattr(ArchiverClient, "fetch_descriptor", fetch_descriptor)
    config = replace(config, replicas=ADDRESSES[: len(descriptors)])
    monitor = RepositoryMonitor(config, None, SimpleNamespace(state=state))
    with contextlib.nullcontext() if is_shared else pytest.raises(InputError, match="mount it at that path"):
        asyncio.run(monitor.check_is_shared("/share/production"))


@pytest.mark.parametrize(
    ("head_index", "expected"), [(2, "unreachable"), (6, "available"), (None, "available")]
)
def test_archiver_without_the_new_entries_does_not_make_the_repository_available(state, head_index, expected):
    uploads = [UploadStatus("id", 2, head_index=head_index), UploadStatus("id", 1, error="403", head_index=7)]
    assert summarize_uploads(state, uploads, 0.0).state == expected
