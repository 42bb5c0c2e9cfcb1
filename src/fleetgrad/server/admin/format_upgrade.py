"""Ending a rolling upgrade: raising the log format once every replica runs this release."""

import asyncio
import logging
import os

from fleetgrad.coordinator.entries import COMMIT_ID_SIZE, LOG_FORMAT
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.release_record import ReleaseRecord
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.follower import ArchiveFollower

_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


async def upgrade_log_format(
    follower: ArchiveFollower, releases: ReleaseRecord, service: AdminService
) -> None:
    """Return once `State.log_format` is `LOG_FORMAT`. Every replica tries, and the first entry wins."""
    await releases.poll_releases()
    while follower.state.log_format < LOG_FORMAT:
        write_id = api.WriteId(os.urandom(COMMIT_ID_SIZE), follower.state.head_index)
        try:
            await service.commit_write(api.UpgradeLogFormat(write_id))
        except FleetgradError as error:
            logger.warning("cannot commit log_format=%d yet: %s", LOG_FORMAT, error)
        await asyncio.sleep(_RETRY_SECONDS)
