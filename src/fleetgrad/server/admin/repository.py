"""The admin process's view of the repository: its status, and confirming that it holds the log."""

import asyncio

import aiohttp

from fleetgrad.config.replica import ReplicaConfig, is_loopback_host
from fleetgrad.coordinator.state import State
from fleetgrad.errors import InputError
from fleetgrad.repository.stores import is_directory_url
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.documents import NO_ARCHIVER_DETAIL, Confirmation, RepositoryStatus
from fleetgrad.server.archiver.client import (
    CONFIRMATION_TIMEOUT_SECONDS,
    ArchiverClient,
    UploadStatus,
    create_peer_clients,
)
from fleetgrad.server.connections import BUSY_PROCESS_TIMEOUT_SECONDS
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.repository_contact import RepositoryContact

_RETRY_SECONDS = 0.1
_MAX_ARCHIVE_LAG_ENTRIES = 3
_ABSENCE_DETAIL = (
    "this cluster has no repository yet; upgrade every replica, and on several hosts then run "
    "`fleetgrad repository init URL`"
)


def summarize_uploads(
    state: State, uploads: list[UploadStatus], contact_age_seconds: float
) -> RepositoryStatus:
    """One archiver that reaches the repository suffices, unless it lacks what the others fail to send."""
    if (link := state.repository) is None:
        return RepositoryStatus("", "absent", state.head_index, None, _ABSENCE_DETAIL)
    uploads = [upload for upload in uploads if upload.repository_id == link.repository_id]
    lag_entries = max(state.head_index - max((upload.stored_index for upload in uploads), default=0), 0)
    name, detail = "available", ""
    if fence_reason := state.fence_reason or max((upload.fence_reason for upload in uploads), default=""):
        name, detail = "fenced", fence_reason
    elif not uploads:
        name, detail = "unreachable", NO_ARCHIVER_DETAIL
    elif failures := [upload for upload in uploads if upload.error]:
        min_index = max(upload.head_index or 0 for upload in failures) - _MAX_ARCHIVE_LAG_ENTRIES
        if all(u.error or (u.head_index is not None and u.head_index < min_index) for u in uploads):
            name, detail = "unreachable", failures[0].error
    return RepositoryStatus(link.url, name, lag_entries, round(contact_age_seconds, 1), detail)


class RepositoryMonitor:
    def __init__(
        self, config: ReplicaConfig, session: aiohttp.ClientSession, follower: ArchiveFollower
    ) -> None:
        self._config = config
        self._session = session
        self._follower = follower
        self._contact = RepositoryContact(config.repository_contact_path)

    def _list_archivers(self) -> list[ArchiverClient]:
        """The local one is first."""
        config = self._config.apply_membership(self._follower.state.membership)
        local_archiver = ArchiverClient(self._session, config.format_local_url(config.address.archiver_port))
        return [local_archiver, *create_peer_clients(config, self._session)]

    def list_peer_archivers(self) -> list[ArchiverClient]:
        return self._list_archivers()[1:]

    async def collect_status(self) -> RepositoryStatus:
        state = self._follower.state
        local_archiver, *peers = self._list_archivers()
        uploads = await asyncio.gather(
            local_archiver.fetch_upload_status(BUSY_PROCESS_TIMEOUT_SECONDS),
            *(peer.fetch_upload_status() for peer in peers),
        )
        return summarize_uploads(state, list(filter(None, uploads)), self._contact.read_age_seconds(state))

    async def check_is_shared(self, url: str) -> None:
        """Refuse a directory that a majority of the hosts does not see, such as an unmounted share.

        Each host may have created its own repository there. Their descriptors differ, being randomized.
        """
        config = self._config.apply_membership(self._follower.state.membership)
        if not is_directory_url(url) or all(is_loopback_host(replica.host) for replica in config.replicas):
            return
        descriptors = await asyncio.gather(*(a.fetch_descriptor(url) for a in self._list_archivers()))
        if not descriptors[0]:
            raise UnavailableError(f"the archiver of {config.name} cannot read repository={url}")
        if descriptors.count(descriptors[0]) < config.majority_count:
            names = [
                r.name
                for r, data in zip(config.peers, descriptors[1:], strict=True)
                if data != descriptors[0]
            ]
            raise InputError(
                f"replicas={names} do not see the directory that {config.name} created at repository={url}; "
                "mount it at that path on every host, and start and upgrade every replica"
            )

    async def _wait_for_upload(self, archiver: ArchiverClient, index: int, change_index: int) -> bool:
        """Return False if the cluster is fenced."""
        while not self._follower.state.fence_reason:
            upload, link = await archiver.confirm_upload(), self._follower.state.repository
            if upload and link and upload.repository_id == link.repository_id:
                if upload.fence_reason:
                    break
                is_closed = upload.closed_change_index >= change_index
                if upload.is_confirmed and upload.stored_index >= index and is_closed:
                    return True
            await asyncio.sleep(_RETRY_SECONDS)
        return False

    async def confirm_log(self, closes_previous: bool = False) -> Confirmation:
        """Wait until the repository has the archive's entries, a fence is found, or the timeout passes."""
        state = self._follower.state
        change_index = state.repository_change_index if closes_previous else 0
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._wait_for_upload(archiver, state.head_index, change_index))
                for archiver in self._list_archivers()
            ]
            done_tasks, _ = await asyncio.wait(
                tasks, timeout=CONFIRMATION_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            is_confirmed = any(task.result() for task in done_tasks)
            for task in tasks:
                task.cancel()
        return Confirmation(None if is_confirmed else await self.collect_status())
