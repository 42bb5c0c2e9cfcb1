import msgspec
import pytest
from msgspec.structs import replace

from fleetgrad.config.safety import UnsafeJobError, check_job_safety
from fleetgrad.coordinator.job import read_job
from fleetgrad.coordinator.job_update import create_job_update
from tests.server.harness import JOB
from tests.server.operator_harness import ArchiveCluster


def update_learning(cluster, **settings):
    job = read_job(cluster.archive)
    config = replace(job.config, learning=replace(job.config.learning, **settings))
    encodings = msgspec.json.encode(config), [], msgspec.msgpack.encode(job.inputs)
    cluster.append_body(create_job_update(cluster.archive, *encodings, "", is_migration=False))


def test_no_order_of_commands_gives_a_job_with_the_margin_an_unsafe_setting(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    with pytest.raises(UnsafeJobError, match="max_adversary_fraction=0"):
        update_learning(cluster, algorithm="default", requires_margin=True)
    cluster.run_command("training", "configure", "max_adversary_fraction=0.2")
    with pytest.raises(UnsafeJobError, match="unfiltered"):
        update_learning(cluster, requires_margin=True)
    update_learning(cluster, algorithm="default", requires_margin=True)
    with pytest.raises(UnsafeJobError, match=r"max_adversary_fraction=0\.1"):
        cluster.run_command("training", "configure", "max_adversary_fraction=0.1")
    assert cluster.archive.state.config.max_adversary_fraction == 0.2


def test_unsafe_job_of_an_earlier_release_accepts_only_safe_reconfigurations():
    stored = replace(JOB, learning=replace(JOB.learning, requires_margin=True))
    check_job_safety(replace(stored, coordinator=replace(JOB.coordinator, max_version_lag=5)), stored)
    with pytest.raises(UnsafeJobError, match="bound_failure_probability"):
        coordinator = replace(JOB.coordinator, bound_failure_probability=0.5)
        check_job_safety(replace(stored, coordinator=coordinator), stored)
