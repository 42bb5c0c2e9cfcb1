"""Keeping etcd small: trimming archived entries, compacting history and defragmenting the database."""

import asyncio
import logging
import random
from collections.abc import Sequence
from typing import NoReturn

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.server.cluster.archiver import Archiver
from fleetgrad.storage.commit_log import MAX_ENTRY_BYTES
from fleetgrad.storage.etcd_client import EtcdError

_INTERVAL_SECONDS = 2.0
_MIN_RECLAIMABLE_BYTES = 32 << 20
_ALARM_CLEARING_BYTES = 1 << 30  # half of etcd's default quota

logger = logging.getLogger(__name__)


def compute_trim_index(
    archived_indexes: Sequence[int], majority_count: int, retained_entry_count: int
) -> int:
    """Return the last index that may leave etcd, given the head of each archive that answered."""
    if len(archived_indexes) < majority_count:
        return 0
    return max(0, sorted(archived_indexes, reverse=True)[majority_count - 1] - retained_entry_count)


async def _trim_log(config: ReplicaConfig, archiver: Archiver) -> None:
    """Ask the archivers themselves: a stored record would still vouch for a disk that is lost."""
    statuses = await asyncio.gather(*(peer.fetch_status() for peer in archiver.peers))
    archived_indexes = [status.head_index for status in (archiver.status, *statuses) if status]
    trim_index = compute_trim_index(archived_indexes, config.majority_count, config.retained_entry_count)
    if trim_index > archiver.status.trim_index:
        await archiver.log.trim_entries(trim_index)


async def maintain_etcd(config: ReplicaConfig, archiver: Archiver) -> NoReturn:
    """The etcd leader's replica trims and compacts for all. Each replica defragments its own file."""
    etcd = archiver.log.etcd
    compacted_revision = previous_revision = 0
    while True:
        # Jitter makes it unlikely that two members block on defragmentation together.
        await asyncio.sleep(_INTERVAL_SECONDS * random.uniform(0.5, 1.5))
        try:
            status = await etcd.get_status()
            bounds = await archiver.log.read_bounds()
            # etcd updates `db_size_in_use` only after later writes, which a quota alarm prevents.
            live_bytes = min(status.db_size_in_use, (bounds.head_index - bounds.trim_index) * MAX_ENTRY_BYTES)
            if status.db_size - live_bytes > max(_MIN_RECLAIMABLE_BYTES, live_bytes):
                await etcd.defragment_database()
            revision, previous_revision = previous_revision, status.header.revision
            if status.leader == status.header.member_id:
                await _trim_log(config, archiver)
                if revision > compacted_revision:
                    # Recorded first: etcd returns an error if the previous leader has compacted this far.
                    compacted_revision = revision
                    await etcd.compact_history(revision)
                if status.errors and status.db_size < _ALARM_CLEARING_BYTES:
                    for member_id in await etcd.list_space_alarms():
                        await etcd.clear_space_alarm(member_id)
        except EtcdError as error:
            logger.debug("etcd maintenance is postponed: %s", error)
