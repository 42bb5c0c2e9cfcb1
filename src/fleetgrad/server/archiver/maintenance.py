"""Keeping etcd small: trimming archived entries, compacting history and defragmenting the database."""

import asyncio
import logging
import random
import time
from collections.abc import Sequence
from typing import NoReturn

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.archiver.service import Archiver
from fleetgrad.storage.commit_log import MAX_ENTRY_BYTES, CommitLog
from fleetgrad.storage.etcd_client import EtcdError, MemberStatus

_INTERVAL_SECONDS = 2.0
_FOLLOWER_INTERVAL_SECONDS = 8.0
_MIN_RECLAIMABLE_BYTES = 32 << 20

logger = logging.getLogger(__name__)


def compute_trim_index(
    archived_indexes: Sequence[int], majority_count: int, retained_entry_count: int
) -> int:
    """Return the last index that may leave etcd, given the head of each archive that answered."""
    if len(archived_indexes) < majority_count:
        return 0
    return max(0, sorted(archived_indexes, reverse=True)[majority_count - 1] - retained_entry_count)


async def _trim_log(archiver: Archiver) -> None:
    """Ask the archivers themselves: a stored record would still count a disk that is lost."""
    config = archiver.config
    statuses = await asyncio.gather(*(peer.fetch_status() for peer in archiver.peers))
    names = [config.name, *(peer.name for peer in config.peers)]
    archived_indexes = [
        status.head_index
        for name, status in zip(names, (archiver.status, *statuses), strict=True)
        if status and not status.is_damaged and name in config.active_names
    ]
    trim_index = compute_trim_index(archived_indexes, config.majority_count, config.retained_entry_count)
    if trim_index > archiver.status.trim_index:
        await archiver.log.trim_entries(trim_index)


async def _reclaim_space(config: ReplicaConfig, log: CommitLog, status: MemberStatus) -> None:
    """Defragment a database that is mostly unused, and clear a quota alarm once its backlog is trimmed."""
    bounds = await log.read_bounds()
    entry_count = bounds.head_index - bounds.trim_index
    is_trimmed = entry_count <= config.retained_entry_count
    alarmed_ids = await log.etcd.list_space_alarms() if status.errors and is_trimmed else []
    # etcd updates `db_size_in_use` only after later writes.
    live_bytes = min(status.db_size_in_use, entry_count * MAX_ENTRY_BYTES)
    if alarmed_ids or status.db_size - live_bytes > max(_MIN_RECLAIMABLE_BYTES, live_bytes):
        await log.etcd.defragment_database()
    # A member that is still over its quota raises the alarm again at the next write.
    for member_id in alarmed_ids:
        await log.etcd.clear_space_alarm(member_id)


async def maintain_etcd(config: ReplicaConfig, archiver: Archiver) -> NoReturn:
    """Trim and compact for all replicas, and defragment this replica's file.

    The first two are idempotent. Followers do them too, less often, since the leader's archiver can fail.
    """
    etcd = archiver.log.etcd
    compacted_revision = previous_revision = 0
    due_time = time.monotonic() + _FOLLOWER_INTERVAL_SECONDS
    while True:
        # Jitter makes it unlikely that two members block on defragmentation together.
        await asyncio.sleep(_INTERVAL_SECONDS * random.uniform(0.5, 1.5))
        try:
            status = await etcd.get_status()
            revision, previous_revision = previous_revision, status.header.revision
            if status.leader == status.header.member_id or time.monotonic() > due_time:
                due_time = time.monotonic() + _FOLLOWER_INTERVAL_SECONDS
                await _trim_log(archiver)
                if revision > compacted_revision:
                    await etcd.compact_history(revision)
                    compacted_revision = revision
            await _reclaim_space(config, archiver.log, status)
        except EtcdError as error:
            logger.debug("etcd maintenance is postponed: %s", error)
