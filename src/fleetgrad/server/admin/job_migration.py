"""Committing the inputs of a job from before release 0.5.0, once every replica can read them."""

import asyncio
import logging
from functools import partial

from fleetgrad import __version__
from fleetgrad.coordinator.job import Job, JobInputs, read_job
from fleetgrad.coordinator.job_inputs import load_job
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.job_upload import upload_job
from fleetgrad.server.admin.documents import WriteResult
from fleetgrad.server.admin.job_process import JobProcess
from fleetgrad.server.admin.monitoring.monitor import Monitor
from fleetgrad.server.admin.service import AdminService
from fleetgrad.server.follower import ArchiveFollower

_POLL_SECONDS = 1.0
_RETRY_SECONDS = 10.0

logger = logging.getLogger(__name__)


def _load_inputs(job: Job, spec: PolicySpec) -> JobInputs:
    return load_job(job, spec).inputs


async def _commit_inputs(follower: ArchiveFollower, service: AdminService, process: JobProcess) -> None:
    loop, state, job = asyncio.get_running_loop(), follower.state, read_job(follower.archive)

    def commit_write(request: api.WriteRequest) -> WriteResult:
        return asyncio.run_coroutine_threadsafe(service.commit_write(request), loop).result()

    def load_inputs() -> JobInputs:
        with process:
            return process.call_function(partial(_load_inputs, job, state.spec))

    inputs = await asyncio.to_thread(load_inputs)
    if not follower.state.job_index:
        job = Job(job.config, inputs)
        await asyncio.to_thread(upload_job, commit_write, job, state.head_index, 0, is_migration=True)


async def migrate_job_inputs(
    replica_name: str, follower: ArchiveFollower, monitor: Monitor, service: AdminService
) -> None:
    """Return once the log holds the job. The leader commits it, since its files are the ones that train."""
    process = JobProcess()
    while not follower.state.job_index:
        await asyncio.sleep(_POLL_SECONDS)
        try:
            status = await monitor.collect_status(has_quorum=True)
            is_upgraded = all(replica.release == __version__ for replica in status.replicas)
            if is_upgraded and status.leader == replica_name:
                await _commit_inputs(follower, service, process)
        except Exception as error:  # an environment's code can raise anything, and the API must stay up
            logger.error("cannot commit the job's inputs; `fleetgrad training update` can: %s", error)
            await asyncio.sleep(_RETRY_SECONDS)
