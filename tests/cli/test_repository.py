import itertools
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fleetgrad.cli.repository import application
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.repository.objects import format_key
from fleetgrad.repository.stores import DirectoryStore
from fleetgrad.storage.archive import Archive
from tests.server.harness import run_command

SMALL_JOB = (
    "--set",
    "policy.hidden_sizes=[16]",
    "--set",
    "policy.block_count=4",
    "--set",
    "policy.initial_schedule=none",
)


def initialize_cluster(directory, *options):
    return run_command(directory, "cluster", "init", *SMALL_JOB, *options)


def verify_repository(url, key_path):
    arguments = ["verify", url, "--recovery-key", str(key_path), "--json"]
    return CliRunner().invoke(application, arguments, catch_exceptions=False).stdout


def test_default_repository_outlives_its_cluster_and_holds_no_secret(tmp_path):
    directory = tmp_path / "cluster"
    url = initialize_cluster(directory)["repository"]
    key_path = (directory / "authority" / "recovery.key").rename(tmp_path / "offline.key")
    secrets = [
        (directory / "replica-0/credentials/server-key.x25519").read_bytes(),
        Archive(next(directory.rglob("*.sqlite"))).state.rollout.key,
        b"PRIVATE KEY",
    ]
    content = b"".join(path.read_bytes() for path in Path(url).rglob("*") if path.is_file())
    assert not [secret for secret in secrets if secret in content]

    shutil.rmtree(directory)
    with pytest.raises(InputError, match="is not empty"):
        initialize_cluster(directory, "--repository", url)
    assert initialize_cluster(directory)["repository"] == f"{url}-2"
    with pytest.raises(InputError, match="repository init"):
        run_command(directory, "cluster", "up", "--repository", url)
    assert '"head_index":1' in verify_repository(url, key_path)
    Path(url, format_key(1)).unlink()
    with pytest.raises(FleetgradError, match=f"{format_key(1)} .* is missing"):
        verify_repository(url, key_path)


@pytest.mark.parametrize("write_count", range(6))
def test_interrupted_creation_is_repeated_with_the_same_url(tmp_path, monkeypatch, write_count):
    def create_object(store, key, data, create=DirectoryStore.create_object):
        is_created = create(store, key, data)
        if next(countdown) == 0:
            shutil.copytree(tmp_path / "files", tmp_path / "at-kill")
            raise SystemError
        return is_created

    directory, url = tmp_path / "files" / "cluster", str(tmp_path / "files" / "repository")
    countdown = itertools.count(write_count, -1)
    monkeypatch.setattr(DirectoryStore, "create_object", create_object)
    with pytest.raises(SystemError):
        initialize_cluster(directory, "--repository", url)
    shutil.rmtree(tmp_path / "files")
    (tmp_path / "at-kill").rename(tmp_path / "files")
    assert directory.exists() == (write_count >= 4)
    if not directory.exists():
        with pytest.raises(InputError, match="scheme"):
            initialize_cluster(directory, "--repository", "gs://bucket")
        initialize_cluster(directory, "--repository", url, "--set", "seed=1")
    assert '"head_index":1' in verify_repository(url, directory / "authority" / "recovery.key")
    assert sorted(path.name for path in directory.parent.iterdir()) == ["cluster", "repository"]


@pytest.mark.parametrize("url", ["gs://bucket/path", "s3:/bucket", "", "cluster/repository"])
def test_refused_url_writes_nothing(tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match="repository"):
        initialize_cluster(tmp_path / "cluster", "--repository", url)
    assert not list(tmp_path.iterdir())
