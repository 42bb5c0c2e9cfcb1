"""The first entry of a log, and the training job that it fixes."""

import msgspec

from fleetgrad.config.fedpg_br import check_cluster_algorithm
from fleetgrad.config.migration import migrate_job
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Genesis
from fleetgrad.coordinator.state import choose_window_rounds, create_entry
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis, create_learner
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.protocol.messages import MAX_BLOCKS_PER_SUBMISSION

_MAX_GRADIENT_BYTES_PER_REQUEST = 1100


def create_genesis_entry(job: JobConfig, unix_time: float = 0.0) -> bytes:
    check_cluster_algorithm(job.learning.algorithm)
    task = create_task(job.environment)
    basis = create_basis(job.policy, task)
    spec = basis.spec
    gradient_bytes = get_encoded_size(spec) * min(spec.block_count, MAX_BLOCKS_PER_SUBMISSION)
    if gradient_bytes > _MAX_GRADIENT_BYTES_PER_REQUEST:
        raise InputError(
            f"a submission of {gradient_bytes} bytes exceeds the {_MAX_GRADIENT_BYTES_PER_REQUEST} that "
            f"fit a datagram; raise policy.block_count={spec.block_count} or lower "
            f"policy.gradient_bits={spec.gradient_bits}"
        )
    create_learner(job.learning, basis, task, seed=0)  # a job that it rejects must not become permanent
    config = job.coordinator
    genesis = Genesis(
        msgspec.json.encode(job), spec, config, choose_window_rounds(config, 0, is_startup=True)
    )
    return create_entry(None, genesis, unix_time)


def read_job(committed: CommittedState) -> JobConfig:
    """Return the job of a log, with its current coordinator settings."""
    genesis = next(committed.iterate_entries(1, 1)).body
    assert isinstance(genesis, Genesis)
    job = migrate_job(msgspec.json.decode(genesis.job_json))
    return msgspec.structs.replace(job, coordinator=committed.state.config)
