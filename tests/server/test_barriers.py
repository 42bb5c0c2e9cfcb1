"""tools-1 (0.8.0): a delayed write does not undo a later command, even one that changed nothing."""

import os

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import RepositoryChange
from fleetgrad.coordinator.keys import create_root_change
from fleetgrad.deployment.key_replacement import set_root_key
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB
from tests.server.operator_harness import ArchiveCluster
from tests.server.test_job_cluster import write_scenario


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """It also answers the requests that a replica turns into other ones."""
    cluster = ArchiveCluster(tmp_path, monkeypatch)

    def intercept(request, answer):
        state = cluster.archive.state
        if isinstance(request, api.GetKeyStatus):
            keys = state.keys
            return documents.KeyStatus("", 0, keys.root_public_key.hex(), keys.fleet_id.hex())
        if isinstance(request, api.SetRootKey):
            is_same = request.root_public_key == state.keys.root_public_key
            change = None if is_same else create_root_change(state, b"", request.root_public_key)
            recovery_key = state.repository.recovery_public_key
            return answer(api.CommitKeys(request.write_id, state.keys, recovery_key, change))
        return answer(request)

    cluster.intercept = intercept
    return cluster


def test_delayed_update_does_not_undo_an_update_without_changes(cluster, tmp_path):
    arguments = "training", "update", write_scenario(tmp_path / "job.toml", JOB), "--set"
    current_setting = "policy.initial_schedule=none"
    changed_arguments = *arguments, current_setting, "--set", "policy.action_std=1.9"
    request = cluster.interrupt_command(*changed_arguments, is_committed=False)
    assert cluster.run_command(*arguments, current_setting)["entry_index"] is None
    with pytest.raises(InputError, match="would undo"):
        cluster.answer_request(request)
    assert cluster.run_command(*changed_arguments)["entry_index"] == cluster.archive.head_index


def test_update_without_changes_fails_if_a_delayed_update_arrives_meanwhile(cluster, tmp_path):
    path = write_scenario(tmp_path / "job.toml", JOB)
    arguments = "training", "update", path, "--set", "policy.initial_schedule=none"
    delayed_request = cluster.interrupt_command(
        *arguments, "--set", "policy.action_std=1.9", is_committed=False
    )

    def deliver_requests(request, answer):
        answer(delayed_request)
        return answer(request)

    with cluster.intercept_once(api.WriteRequest, deliver_requests), pytest.raises(InputError, match="undo"):
        cluster.run_command(*arguments)


@pytest.mark.parametrize("is_later_key_new", [True, False])
def test_delayed_root_key_does_not_undo_a_later_one(cluster, tmp_path, monkeypatch, is_later_key_new):
    monkeypatch.setattr("fleetgrad.deployment.key_replacement._update_endpoints", lambda client: None)
    client = AdminClient(cluster.operators[0])
    set_root_key(client, tmp_path / "current.key", replaces_root=True)
    request = api.SetRootKey(client.create_write_id(cluster.archive.head_index), os.urandom(32), True)
    set_root_key(client, tmp_path / ("new.key" if is_later_key_new else "current.key"), replaces_root=True)
    with pytest.raises(InputError, match="would undo"):
        client.send_request(request, documents.WriteResult)


def test_replacing_the_root_with_its_own_file_fails(cluster, tmp_path, monkeypatch):
    """root-1 (0.8.0): the leaked key stayed the root, and the command exited with 0."""
    monkeypatch.setattr("fleetgrad.cli.keys._print_keys", lambda *_: print("{}"))
    arguments = ("keys", "init", "--root-key", tmp_path / "root.key")
    cluster.run_command(*arguments, "--replace-root")
    cluster.run_command(*arguments)
    with pytest.raises(InputError, match=r"root.key already holds the cluster's root"):
        cluster.run_command(*arguments, "--replace-root")


def test_delayed_move_does_not_undo_a_later_choice_of_the_current_repository(cluster):
    state = cluster.archive.state
    change = RepositoryChange(replace(state.repository, url="/other", repository_id="0" * 32))
    write_id = api.WriteId(os.urandom(16), state.head_index)
    request = api.ChangeRepository(write_id, state.repository.repository_id, change, state.key_index)
    cluster.run_command("repository", "init", cluster.repository_url)
    with pytest.raises(InputError, match="would undo"):
        cluster.answer_request(request)
