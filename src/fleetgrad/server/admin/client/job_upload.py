"""Committing a job through the admin API, in parts if it exceeds one entry."""

import os
from collections.abc import Callable

import msgspec

from fleetgrad.coordinator.entries import COMMIT_ID_SIZE
from fleetgrad.coordinator.job import Job
from fleetgrad.server.admin import api
from fleetgrad.server.admin.documents import WriteResult


def upload_job(
    commit_write: Callable[[api.WriteRequest], WriteResult],
    job: Job,
    head_index: int,
    parent_job_index: int,
    reason: str = "",
    is_migration: bool = False,
) -> WriteResult:
    """Only the last write changes the job, and a repeated upload reuses the parts that the log holds."""
    data, size = msgspec.msgpack.encode(job.inputs), api.MAX_WRITE_BYTES
    *parts, last_part = (data[offset : offset + size] for offset in range(0, len(data), size))

    def create_write_id() -> api.WriteId:
        return api.WriteId(os.urandom(COMMIT_ID_SIZE), head_index)

    part_indexes = [commit_write(api.AddJobPart(create_write_id(), part)).head_index for part in parts]
    job_json = msgspec.json.encode(job.config)
    return commit_write(
        api.UpdateJob(
            create_write_id(), parent_job_index, job_json, part_indexes, last_part, reason, is_migration
        )
    )
