"""A row that changes under a running replica: no wrong answer, no damaged backup, and a repair."""

import contextlib
import signal
import sqlite3

import pytest

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.protocol.messages import Query, Reply
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.storage.archive import Archive
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, enrol_wire_device, run_command
from tests.storage.logs import PARTITION_ROUND_COUNT

SHORT_PARTITION_HOOK = f"""
from fleetgrad.storage import decision_store
decision_store.PARTITION_ROUND_COUNT = {PARTITION_ROUND_COUNT}
"""


@pytest.mark.cluster
@pytest.mark.slow
@pytest.mark.parametrize("first_reader", ["backup", "gateway"])
def test_lost_decision_is_not_answered_as_unknown_and_is_repaired(tmp_path, first_reader):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        directory, config = cluster.layout.directory, cluster.configs["replica-0"]
        device = enrol_wire_device(AdminClient(directory), "device")
        submission = device.create_submission(0)
        # A gateway caches the manifests that it has answered from, so replica-0 must not answer this one yet.
        outcome = device.wait_for_outcome(submission, [cluster.configs["replica-1"].address])
        later_submission = device.create_submission(outcome.value)
        later_outcome = device.wait_for_outcome(later_submission)
        assert device.query_outcome(config.address, later_submission) == later_outcome
        # A stopped learner cannot notice the damage before `first_reader` does.
        cluster.signal_process("replica-0", "learner", signal.SIGSTOP)
        with contextlib.closing(sqlite3.connect(config.archive_path, 60)) as connection, connection:
            statement = "DELETE FROM entries WHERE entry_index IN (SELECT entry_index FROM versions)"
            assert connection.execute(statement).rowcount == 2

        if first_reader == "backup":
            run_command(directory, "backup", "create", tmp_path / "backup")  # tries replica-0 first
            verify_archive(tmp_path / "backup" / "archive.sqlite")

        query = Query(submission.sequence, submission.compute_digest())
        reply = device.send_request(config.address, queries=(query,))
        # The first reader starts the repair, which can end before this request.
        is_repair_started = any(config.data_path.glob("damaged-archive-*"))
        assert not isinstance(reply, Reply) or (is_repair_started and list(reply.outcomes) == [outcome])
        wait_until(lambda: list(config.data_path.glob("damaged-archive-*")))
        assert device.query_outcome(config.address, submission) == outcome


@pytest.mark.cluster
@pytest.mark.slow
def test_retry_finds_damage_in_the_index_of_decisions_and_is_not_applied_again(tmp_path, monkeypatch):
    """replica-1 answers first, so that the other gateways have no cached decision."""
    (tmp_path / "sitecustomize.py").write_text(SHORT_PARTITION_HOOK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        admin = AdminClient(cluster.layout.directory)
        device = enrol_wire_device(admin, "device")
        submission = device.create_submission(0)
        outcome = device.wait_for_outcome(submission, [cluster.configs["replica-1"].address])
        end_round = admin.get_status().round_index + 3 * PARTITION_ROUND_COUNT
        for name, table in (("replica-0", "decision_pages"), ("replica-2", "sequence_ranges")):
            config = cluster.configs[name]
            with contextlib.closing(Archive(config.archive_path, read_only=True)) as archive:
                wait_until(lambda: archive.refresh_state() and archive.state.round_index >= end_round)
            device.wait_for_reply(config.address)
            with contextlib.closing(sqlite3.connect(config.archive_path, 60)) as connection, connection:
                assert connection.execute(f"DELETE FROM {table}").rowcount
            reply = device.send_request(config.address, submission=submission)
            assert not isinstance(reply, Reply) or list(reply.outcomes) == [outcome], table
            wait_until(lambda config=config: list(config.data_path.glob("damaged-archive-*")))
            assert device.wait_for_outcome(submission, [config.address]) == outcome
        assert admin.get_status().version == outcome.value == 1
