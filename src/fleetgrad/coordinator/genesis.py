"""The first entry of a log, which holds the whole job."""

import msgspec

from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import LOG_FORMAT, Genesis, Rollout
from fleetgrad.coordinator.job import create_device_settings
from fleetgrad.coordinator.job_inputs import capture_job
from fleetgrad.coordinator.slots import choose_first_window_rounds
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.imitation import create_initial_coefficients
from fleetgrad.policy.update_codec import encode_update


def create_genesis(job: JobConfig, rollout: Rollout | None = None) -> Genesis:
    job, inputs, task, basis = capture_job(job)
    config = job.coordinator
    return Genesis(
        msgspec.json.encode(job),
        basis.spec,
        config,
        choose_first_window_rounds(config),
        job_inputs=msgspec.msgpack.encode(inputs),
        device_settings=create_device_settings(job, inputs.action_std),
        rollout=rollout,
        log_format=LOG_FORMAT,
        initial_update=encode_update(create_initial_coefficients(job.policy, basis, task).blocks),
    )


def create_genesis_entry(job: JobConfig, unix_time: float = 0.0, rollout: Rollout | None = None) -> bytes:
    return create_entry(None, create_genesis(job, rollout), unix_time)
