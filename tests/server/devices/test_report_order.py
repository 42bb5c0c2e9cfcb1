"""Which of a device's reports an operator sees after delays, restarts and changes of clocks."""

import time

import pytest

from fleetgrad.protocol.messages import DeviceActivity
from fleetgrad.server.devices import queries
from fleetgrad.server.devices.table import PageCursor
from tests.server.devices.harness import EXPECTED_COUNTS
from tests.server.devices.test_device_reports import FAULTY, describe_device


def list_faulty_indexes(cluster):
    cluster.count_devices()
    return list(cluster.counting.run_query(queries.list_faults, 3600))


def test_report_outlasts_a_restart_without_a_peer(cluster):
    cluster.set_rollout(1.0)
    cluster.fetch_policy(**FAULTY)
    cluster.count_devices()
    cluster.counting.shut_down()
    cluster.counting.restart_processes()
    cluster.serving.is_reachable = False
    assert (describe_device(cluster).activity, list_faulty_indexes(cluster)) == ("faulty", [1])


def test_peer_whose_clock_was_set_back_replaces_no_newer_report(cluster, monkeypatch):
    start_time = time.time()
    cluster.set_rollout(1.0)
    cluster.fetch_policy(**FAULTY)
    cluster.serving.update_table()
    cluster.fetch_policy(0, DeviceActivity.REFUSING, gateway_index=1)
    cluster.counting.update_table()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: start_time - 7000)
        page = cluster.serving.table.read_page(PageCursor())
    cluster.counting.table.merge_page(cluster.serving.name, page)
    assert (describe_device(cluster).activity, list_faulty_indexes(cluster)) == ("refusing", [])


@pytest.mark.parametrize("version_count", [0, 1])
def test_later_report_with_a_restarted_counter_clears_a_fault(cluster, version_count):
    cluster.set_rollout(1.0)
    cluster.clients[0].counter = 500
    cluster.fetch_policy(**FAULTY)
    cluster.coordinator.commit_versions(version_count)
    cluster.pass_time(3600)
    cluster.clients[0].counter = 0
    cluster.fetch_policy(gateway_index=1, highest_version_seen=version_count)
    assert (describe_device(cluster).activity, list_faulty_indexes(cluster)) == ("off", [])


@pytest.mark.parametrize("command", EXPECTED_COUNTS)
def test_delayed_fetches_at_a_restarted_worker_hide_no_device(cluster, command):
    cluster.set_rollout(1.0)
    cluster.clients[0].counter = 10
    cluster.fetch_policy()
    cluster.serving.shut_down()
    cluster.serving.restart_processes()
    cluster.commit_commands(command)
    for counter in (7, 6, 8):
        cluster.clients[0].counter = counter
        cluster.fetch_policy()
    assert cluster.count_devices() == EXPECTED_COUNTS[command]
    cluster.acknowledge_stop()
    assert cluster.count_devices() == (0, 0)


@pytest.mark.parametrize("size", [0, 5])
@pytest.mark.parametrize("name", ["manifest", "grant_index", "stop_index", "report_index"])
def test_truncated_file_of_the_table_hides_no_device(cluster, name, size):
    cluster.set_rollout(1.0)
    cluster.fetch_policy(2)
    cluster.set_rollout(0.0)
    cluster.count_devices()
    cluster.counting.shut_down()
    files = cluster.counting.copy_disk()
    [path] = [path for path in files if path.name.startswith(name)]
    cluster.counting.replace_disk(files | {path: files[path][:size]})
    assert cluster.count_devices() == (1, 0)
