import importlib
import sys

import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.coordinator.job import Job, list_job_changes
from fleetgrad.coordinator.job_inputs import EnvironmentMismatchError, capture_job, load_job
from tests.server.harness import JOB

FACTORY_SOURCE = """import gymnasium
import numpy

def create_environment():
    from digest_limits import MAX_SPEED
    return gymnasium.make("Pendulum-v1")
"""
CONFIG = replace(JOB, environment=EnvironmentConfig(name="digest_factory:create_environment", horizon=8))


@pytest.fixture
def install_limits(tmp_path, monkeypatch):
    def install_source(source):
        (tmp_path / "digest_limits.py").write_text(source)
        importlib.invalidate_caches()
        for name in ("digest_factory", "digest_limits"):
            sys.modules.pop(name, None)

    (tmp_path / "digest_factory.py").write_text(FACTORY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    install_source("MAX_SPEED = 100\n")
    return install_source


def test_change_that_the_probe_cannot_reach_is_detected_in_an_imported_module(install_limits):
    old = capture_job(CONFIG)
    assert list(old.inputs.code_digests) == ["digest_factory", "digest_limits"]
    install_limits("MAX_SPEED = 101\n")
    with pytest.raises(EnvironmentMismatchError, match="digest_limits"):
        load_job(Job(old.config, old.inputs), old.basis.spec)
    new = capture_job(CONFIG)
    assert list_job_changes(Job(old.config, old.inputs), Job(new.config, new.inputs)) == ["environment code"]
    load_job(Job(old.config, replace(old.inputs, code_digests={})), old.basis.spec)


def test_comments_docstrings_and_formatting_keep_the_digest(install_limits):
    expected = capture_job(CONFIG).inputs.code_digests
    install_limits('"""Limits."""\r\n\r\nMAX_SPEED=(\r\n  1_00  # rad/s\r\n)\r\n')
    assert capture_job(CONFIG).inputs.code_digests == expected


def test_digest_describes_the_imported_code_after_the_file_changes(install_limits, tmp_path):
    expected = capture_job(CONFIG).inputs.code_digests
    (tmp_path / "digest_limits.py").write_text("MAX_SPEED = 101\n")
    assert capture_job(CONFIG).inputs.code_digests == expected
