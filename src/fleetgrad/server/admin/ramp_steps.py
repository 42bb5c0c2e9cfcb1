"""Committing the steps of the running ramps. Every replica tries, and the first entry wins."""

import asyncio
import logging
import os
import time

from fleetgrad.coordinator.entries import COMMIT_ID_SIZE
from fleetgrad.coordinator.ramps import RampTimer
from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.pacing import wait_for_next_poll
from fleetgrad.storage.commit_log import EtcdError, TrimmedError

_INTERVAL_SECONDS = 0.05
_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


async def commit_ramp_steps(follower: ArchiveFollower, service: AdminService) -> None:
    timer = RampTimer()
    while not follower.state.fence_reason:
        state = follower.state
        for ramp in timer.list_due_ramps(state.rollout, time.monotonic() * state.config.time_scale):
            write_id = api.WriteId(os.urandom(COMMIT_ID_SIZE), follower.state.head_index)
            try:
                await service.commit_write(api.AdvanceRamp(write_id, ramp.ramp_id, ramp.step_index + 1))
            except (FleetgradError, EtcdError, TrimmedError) as error:
                logger.warning("cannot commit step_index=%d of a ramp yet: %s", ramp.step_index + 1, error)
                await asyncio.sleep(_RETRY_SECONDS)
        await wait_for_next_poll(_INTERVAL_SECONDS)
