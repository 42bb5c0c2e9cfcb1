"""Committing the records of `devices.firmware_log`."""

import asyncio
import logging
import os
import random

from fleetgrad.coordinator.entries import COMMIT_ID_SIZE
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.devices.firmware_log import create_firmware_record
from fleetgrad.server.devices.service import DeviceService
from fleetgrad.server.follower import ArchiveFollower

_INTERVAL_RANGE_SECONDS = (30.0, 60.0)
"""Random, so that replicas rarely commit the same record. A repeated record has no effect."""

logger = logging.getLogger(__name__)


async def commit_firmware_records(
    follower: ArchiveFollower, devices: DeviceService, service: AdminService
) -> None:
    while True:
        await asyncio.sleep(random.uniform(*_INTERVAL_RANGE_SECONDS))
        if follower.state.log_format < 2 or follower.state.fence_reason:
            continue
        write_id = api.WriteId(os.urandom(COMMIT_ID_SIZE), follower.state.head_index)
        try:
            if record := await devices.run_query(lambda _, view: create_firmware_record(view), False):
                await service.commit_write(api.RecordFirmware(write_id, record))
        except FleetgradError as error:
            logger.warning("cannot record the devices' firmware yet: %s", error)
