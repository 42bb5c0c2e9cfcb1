"""`backup restore URL`."""

import itertools
import random
import shutil
import time
import tracemalloc
from contextlib import nullcontext
from pathlib import Path

import pytest

from fleetgrad.cli.repository import verify_repository
from fleetgrad.config.replica import ClusterLayout, load_endpoints, load_replica_config
from fleetgrad.coordinator.entries import JobPart, OperatorPause, RollbackPlan
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.pauses import AUTOMATIC_PAUSE_PREFIX
from fleetgrad.deployment.addresses import assign_addresses
from fleetgrad.deployment.restore import staging
from fleetgrad.deployment.restore.staging import StagedRestore
from fleetgrad.errors import FleetgradError, InputError, UnconfirmedChangeError
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import Fetch, RefusalReason, Reply, Request
from fleetgrad.repository.errors import DamagedRepositoryError, FencedError
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.log import open_repository
from fleetgrad.repository.objects import Deployment
from fleetgrad.repository.stores import DirectoryStore
from fleetgrad.server.admin import api
from fleetgrad.server.tls import SERVER_KEY_FILE
from fleetgrad.storage import repository_download
from fleetgrad.storage.archive import Archive
from tests.deployment.restore.harness import read_files, run_generated_command
from tests.server import operator_harness


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 20))])
def test_chain_of_takeovers_loses_no_generated_change(cluster, seed):
    rng = random.Random(seed)
    for _ in range(5):
        for _ in range(8):
            run_generated_command(cluster, rng)
        cluster.run_command("training", "resume")
        expected_state = cluster.read_state()
        shutil.rmtree(cluster.directory)
        cluster.take_over(*["--replace-server-key"] * (rng.random() < 0.25))
        assert cluster.read_state() == expected_state


@pytest.mark.parametrize("action", ["enrol", "release", "revoke", "rotate-key"])
def test_repeating_an_interrupted_command_confirms_its_change(cluster, action):
    cluster.run_command("agents", "quarantine", "a")
    old_state = cluster.read_state()
    arguments = {
        "enrol": (cluster.write_devices({"a": "north", "c": "south"}), "--replace-keys"),
        "rotate-key": ("a", "--output-directory", cluster.root / "keys"),
    }.get(action, ["a"])
    cluster.interrupt_command("agents", action, *arguments, is_committed=True)
    with pytest.raises(InputError, match="has the enrolled key") if action == "rotate-key" else nullcontext():
        cluster.run_command("agents", action, *arguments)
    expected_state = cluster.read_state()
    cluster.take_over()
    assert cluster.read_state() == expected_state != old_state


def test_takeover_keeps_the_endpoints_and_needs_no_enrolment_option(cluster):
    expected_endpoints = load_endpoints(cluster.directory)
    report = cluster.take_over()
    assert load_endpoints(cluster.directory) == expected_endpoints
    entry = cluster.run_command("training", "audit")[0]
    assert (entry["action"], entry["details"]) == ("restore", f"version 1 as version {2**42}; takeover")
    assert (report["repository"], report["rollout_fraction"]) == (cluster.repository_url, 0)
    (path := cluster.root / "new.csv").write_text("name\nnew")
    assert cluster.run_command("agents", "enrol", path, "--output-directory", cluster.root / "keys")[
        "added_count"
    ]


def test_versions_do_not_depend_on_the_clock(cluster, monkeypatch):
    versions = []
    for unix_time in (5e9, 60.0, time.time()):
        monkeypatch.setattr(time, "time", lambda unix_time=unix_time: unix_time)
        versions.append(cluster.take_over()["version"])
    assert versions == [2**42, 2**42 + 2**26, 2**42 + 2**27]
    assert cluster.take_over("--min-version", 2**50)["version"] == 2**50 + 2**26


def test_rollback_with_the_reason_of_a_restore_is_no_restore(cluster):
    cluster.take_over()
    cluster.run_command("training", "rollback", 0, "--reason", "restore from backup")
    assert [entry.is_restore for entry in cluster.archive.iterate_admin_entries()][:2] == [False, True]
    (path := cluster.root / "new.csv").write_text("name\nnew")
    cluster.run_command("agents", "enrol", path, "--output-directory", cluster.root / "keys")
    cluster.take_over()
    assert cluster.archive.state.policy_digest == cluster.archive.get_coefficients(0).digest


def test_takeover_completes_a_planned_automatic_rollback(cluster):
    cluster.append_body(OperatorPause(f"{AUTOMATIC_PAUSE_PREFIX}test", RollbackPlan(0, b"", "test", 20)))
    cluster.upload_log()
    assert cluster.take_over()["source_version"] == 0
    assert cluster.archive.state.policy_digest == cluster.archive.get_coefficients(0).digest


def fetch_policy(cluster, keys, highest_version_seen):
    """Return the replies of a new gateway to device `a`."""
    gateway, replies = (
        Gateway(cluster.archive, next(cluster.directory.rglob(SERVER_KEY_FILE)).read_bytes()),
        [],
    )
    fingerprint = cluster.archive.state.spec.fingerprint
    request = Request(fingerprint, 1, highest_version_seen=highest_version_seen, fetch=Fetch(0))
    datagram = keys.seal_request(compute_agent_id("a"), bytes(12), encode_request(request))
    gateway.receive_datagram(datagram, "host", replies.extend, 0.0, True)
    gateway.answer_exchanges(gateway.take_unconfirmed(), 0.0)
    return [decode_reply(keys.open_reply(reply)) for reply in replies]


@pytest.fixture
def keys(cluster):
    private_key = bytes(range(32))
    cluster.run_command("agents", "rotate-key", "a", "--public-key", derive_public_key(private_key).hex())
    return SessionKeys.derive_for_agent(private_key, cluster.public_key)


def test_device_that_could_not_store_its_revocation_is_refused_after_a_takeover(cluster, keys):
    cluster.run_command("agents", "revoke", "a")
    version = cluster.take_over()["version"]
    cluster.run_command("rollout", "set", 1)
    assert not fetch_policy(cluster, keys, 0)[0].may_act
    assert fetch_policy(cluster, keys, version)[0].reason == RefusalReason.REVOKED


@pytest.mark.parametrize("option", ["--take-over", "--allow-running-original"])
def test_only_a_takeover_writes_the_repository_and_serves_devices(cluster, keys, option):
    original_directory, files = cluster.directory, read_files(cluster.repository_url)
    lost_version = cluster.change_weights()
    cluster.restore_repository(option)
    cluster.run_command("agents", "revoke", "b")
    replies = fetch_policy(cluster, keys, lost_version)
    cluster.open_cluster(original_directory)
    if option == "--take-over":
        assert isinstance(replies[0], Reply)
        with pytest.raises(FencedError):
            cluster.run_command("agents", "revoke", "a")
    else:
        assert (replies, read_files(cluster.repository_url)) == ([], files)
        assert cluster.run_command("agents", "revoke", "a")["revoked_count"] == 1


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([], "exactly one of --take-over.* --allow-running-original.* --fork"),
        (["--take-over", "--allow-running-original"], "exactly one of"),
        (["--fork"], "is readable"),
        (["--take-over", "--repository", "other"], "omit --repository"),
        (["--take-over", "--receipts", "a"], "omit --receipts"),
        (["--take-over", "--recovery-key", "other.key"], "recovery key is not that of"),
        (["--take-over", "--replicas", 2], "must be 3 or 5"),
        (["--allow-running-original", "--repository", "original-repository"], "is not empty"),
        (["--allow-running-original", "--repository", "original-repository/test"], "is inside"),
    ],
)
def test_refused_restore_changes_nothing(cluster, monkeypatch, options, message):
    monkeypatch.chdir(cluster.root)
    Path("other.key").write_text("17" * 32)
    files = read_files(cluster.root)
    with pytest.raises(InputError, match=message):
        cluster.restore_repository(*options)
    assert read_files(cluster.root) == files


def test_occupied_directory_fences_nothing(cluster):
    with pytest.raises(InputError, match="is not empty"):
        cluster.take_over(directory=cluster.directory)
    assert cluster.run_command("agents", "revoke", "a")["revoked_count"] == 1


@pytest.mark.parametrize("damage", ["deleted", "truncated", "changed", "swapped"])
def test_every_damaged_object_is_named_and_fences_nothing(cluster, damage):
    cluster.take_over()
    cluster.run_command("agents", "revoke", "a")
    root = Path(cluster.repository_url)
    files = read_files(root / "log") | {root / "repository.json": (root / "repository.json").read_bytes()}
    (root / "first-fence").unlink()  # it replaces a damaged object 0
    for path, content in files.items():
        path.unlink()
        if damage != "deleted":
            other_content = next(other for other in files.values() if other != content)
            changed_content = content[:40] + bytes([content[40] ^ 1]) + content[41:]
            path.write_bytes(
                {"truncated": content[:-1], "changed": changed_content}.get(damage, other_content)
            )
        damaged_files = read_files(root)
        with pytest.raises(FleetgradError, match=str(path.relative_to(root))) as error:
            cluster.take_over()
        assert isinstance(error.value, DamagedRepositoryError) or path.name == "repository.json"
        assert read_files(root) == damaged_files
        path.write_bytes(content)


@pytest.mark.parametrize("options", [(), ("--replace-server-key",)])
@pytest.mark.parametrize("damage", ["deleted", "changed"])
def test_fork_restores_the_log_before_a_damaged_last_object(cluster, damage, options):
    """t-restore-3."""
    cluster.take_over()
    cluster.run_command("agents", "revoke", "a")
    expected = cluster.read_state()
    cluster.run_command("agents", "revoke", "b")
    path = max(read_files(Path(cluster.repository_url, "log")))
    path.unlink() if damage == "deleted" else path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(DamagedRepositoryError, match=f"{path.name}.*--fork"):
        cluster.take_over(*options)
    warning = cluster.restore_repository("--fork", *options)["warning"]
    assert "every change after" in warning and path.name in warning
    assert cluster.read_state() == expected


@pytest.mark.parametrize("damage", ["deleted", "truncated"])
def test_repository_whose_only_fence_is_damaged_has_every_confirmed_change(cluster, damage):
    """restore2-1."""
    cluster.run_command("agents", "revoke", "a")
    expected, url = cluster.read_state(), cluster.repository_url
    path = min(read_files(Path(url, "log")))
    path.unlink() if damage == "deleted" else path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(DamagedRepositoryError, match=path.name):
        verify_repository(url, cluster.directory / "authority" / "recovery.key")
    cluster.take_over()
    assert cluster.read_state() == expected


def test_fork_restores_the_epoch_before_a_damaged_fence(cluster):
    expected, directory = cluster.read_state(), Path(cluster.repository_url, "log")
    old_paths = read_files(directory).keys()
    cluster.take_over()
    cluster.run_command("agents", "revoke", "a")
    (path := min(read_files(directory).keys() - old_paths)).unlink()
    assert path.name in cluster.restore_repository("--fork")["warning"]
    assert cluster.read_state() == expected


def test_takeover_that_is_interrupted_after_any_write_is_repeated(cluster, monkeypatch):
    def interrupt_call(function, countdown):
        def call_function(*arguments):
            result = function(*arguments)
            if next(countdown) == 0:
                raise KeyboardInterrupt
            return result

        return call_function

    cluster.run_command("agents", "revoke", "a")
    for write_count in itertools.count():
        expected_state, version = cluster.read_state(), cluster.archive.state.version
        directory, countdown = cluster.root / f"attempt-{write_count}", itertools.count(write_count, -1)
        with monkeypatch.context() as patch, pytest.raises(AssertionError):  # the command prints no report
            for owner, name in ((DirectoryStore, "create_object"), (StagedRestore, "write_cluster")):
                patch.setattr(owner, name, interrupt_call(getattr(owner, name), countdown))
            cluster.take_over(directory=directory)
        is_complete = directory.exists()
        assert cluster.take_over(directory=directory)["version"] > version
        assert cluster.read_state() == expected_state
        cluster.run_command("agents", "quarantine", "b")
        if is_complete:
            break
    assert write_count >= 4


def test_download_holds_a_bounded_part_of_the_log_in_memory(cluster, monkeypatch):
    monkeypatch.setattr(repository_download, "_TRANSACTION_BYTES", 100_000)
    for _ in range(200):
        cluster.append_body(JobPart(bytes(100_000)))
        cluster.upload_log()
    store = DirectoryStore(cluster.repository_url)
    repository = open_repository(store, read_recovery_key(cluster.root / "recovery.key"))
    tracemalloc.start()
    repository_download.download_log(repository, archive := Archive(cluster.root / "download.sqlite"))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert archive.state == cluster.archive.state and peak_bytes < 8e6


def test_repeated_takeover_has_the_old_ports_once_the_old_cluster_has_stopped(cluster, monkeypatch):
    expected_endpoints = load_endpoints(cluster.directory)
    with monkeypatch.context() as patch:
        patch.setattr(staging, "find_running_replica", lambda *_: "replica-0 still runs")
        patch.setattr(staging, "plan_addresses", lambda *_: assign_addresses(["127.0.0.1"] * 3, 2000, 1))
        assert "other loopback ports" in cluster.take_over()["warning"]
    assert load_endpoints(cluster.directory) != expected_endpoints
    cluster.take_over()
    assert load_endpoints(cluster.directory) == expected_endpoints


def test_takeovers_keep_the_retention_settings(cluster):
    path = ClusterLayout(cluster.directory).get_replica_config_path("replica-0")
    lines = [line for line in path.read_text().splitlines() if not line.startswith(("retention", "trusts"))]
    path.write_text("\n".join(["retention_days = 3650", "trusts_directory_repository = true", *lines]))
    cluster.run_command("agents", "revoke", "a")
    for _ in range(2):
        cluster.take_over()
        config = load_replica_config(ClusterLayout(cluster.directory).get_replica_config_path("replica-1"))
        assert (config.retention_days, config.trusts_directory_repository) == (3650, True)


@pytest.mark.parametrize("action", ["revoke", "quarantine"])
def test_unconfirmed_command_commits_every_batch_and_its_repetition_confirms_them(
    cluster, monkeypatch, action
):
    def refuse_confirmation(*_):
        raise api.UnavailableError("the repository is unreachable")

    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 1)
    with cluster.intercept_once(api.ConfirmLog, refuse_confirmation), pytest.raises(UnconfirmedChangeError):
        cluster.run_command("agents", action, "a", "b")
    expected_state = cluster.read_state()
    assert [d.is_revoked or d.is_quarantined for d in expected_state[0].values()] == [True, True]
    cluster.run_command("agents", action, "a", "b")
    cluster.take_over()
    assert cluster.read_state() == expected_state


def test_running_cluster_of_four_replicas_is_taken_over(cluster, monkeypatch):
    deployment = Deployment(tuple(assign_addresses(["127.0.0.1"] * 5, 2000, 1)[:4]))
    monkeypatch.setattr(operator_harness, "describe_deployment", lambda _: deployment)
    monkeypatch.setattr(staging, "find_running_replica", lambda *_: "replica-0 still runs")
    cluster.run_command("agents", "revoke", "a")
    assert "other loopback ports" in cluster.take_over()["warning"]
    assert len(load_endpoints(cluster.directory).replicas) == 3


@pytest.mark.parametrize(
    ("options", "hosts", "base_port", "worker_count"),
    [
        (["--gateway-workers", 3], "abc", 9000, 3),
        (["--replicas", 3], "abc", 9000, 2),
        (["--base-port", 9100], "abc", 9100, 2),
        (["--hosts", "a,b,d"], "abd", 9000, 2),
    ],
)
def test_takeover_changes_only_the_addresses_that_an_option_names(
    cluster, monkeypatch, options, hosts, base_port, worker_count
):
    monkeypatch.setattr(staging, "find_running_replica", lambda *_: "")
    cluster.take_over("--hosts", "a,b,c", "--base-port", 9000, "--gateway-workers", 2)
    cluster.take_over(*options)
    assert cluster.archive.state.membership.list_addresses() == assign_addresses(
        hosts, base_port, worker_count
    )
