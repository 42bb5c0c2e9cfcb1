"""Comparing a running cluster with its repository."""

from fleetgrad.config.replica import ClusterLayout
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.log import open_repository
from fleetgrad.repository.stores import open_store
from fleetgrad.server.admin_client import AdminClient


def open_with_recovery_key(directory, url):
    recovery_key = read_recovery_key(ClusterLayout(directory).recovery_key_path)
    return open_repository(open_store(str(url)), recovery_key), recovery_key


def read_stored_entries(directory, url):
    repository, _ = open_with_recovery_key(directory, url)
    return [data for log_object in repository.iterate_objects() for data in log_object.entries]


def assert_log_is_stored(directory, url, index):
    assert read_stored_entries(directory, url)[:index] == AdminClient(directory).read_entries()[:index]


def commit_version(admin, device):
    outcome = device.wait_for_outcome(device.create_submission(admin.get_status().version))
    assert outcome.code is OutcomeCode.APPLIED
