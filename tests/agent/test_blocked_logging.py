"""The firmware's log handlers block neither the setpoints nor a stop."""

import logging
import subprocess
import sys
import threading
import time

import pytest

from fleetgrad.agent.building import Readings
from fleetgrad.agent.runtime import logger
from tests.agent.test_callbacks import assert_runtime_follows_the_cluster, raise_error, refuse_thread
from tests.agent.test_controller_inputs import create_controller, create_plan


class BlockedHandler(logging.Handler):
    def __init__(self):
        super().__init__()
        self.is_released, self.is_called, self.records = threading.Event(), threading.Event(), []

    def emit(self, record):
        self.is_called.set()
        self.is_released.wait(20)
        self.is_released.set()
        self.records.append(record)

    def release_records(self):
        self.is_released.set()
        for thread in threading.enumerate():
            if thread.name == "log":
                thread.join()
        return self.records


@pytest.fixture
def handler(monkeypatch):
    monkeypatch.setattr(logging.getLogger("fleetgrad.agent"), "handlers", [handler := BlockedHandler()])
    yield handler
    handler.release_records()


def test_log_on_a_frozen_disk_does_not_block_the_setpoints(tmp_path, monkeypatch, handler):
    controller = create_controller(tmp_path)
    monkeypatch.setattr("fleetgrad.agent.store.write_private_file", lambda *_: handler.is_released.wait(20))
    monkeypatch.setattr("fleetgrad.agent.document_directory._WRITE_TIMEOUT_SECONDS", 0.05)
    arguments = (None, create_plan(32, 0), 1, Readings(24, 32, 0.5, 1), 22)
    (caller := threading.Thread(target=controller.choose_setpoint, args=arguments)).start()
    caller.join(1)
    assert not caller.is_alive()
    assert handler.is_called.wait(10)


def test_blocked_handler_hides_no_stop_and_no_rollback(tmp_path, monkeypatch, handler):
    monkeypatch.setattr("fleetgrad.agent.store.MonitoredFileStore.write", raise_error)
    # With an unwritable disk, the first fetch needs minutes of uptime, which a new container lacks.
    monkeypatch.setattr("fleetgrad.agent.runtime.read_boot_time", lambda: time.monotonic() - 3600)
    assert_runtime_follows_the_cluster(tmp_path, is_ready=handler.is_called.is_set)
    assert not handler.records


def test_failing_handler_does_not_raise_from_choose_setpoint(tmp_path, monkeypatch):
    expected = create_controller(tmp_path / "reference").choose_setpoint(None, None, 1, None, 22)
    handler = logging.FileHandler(tmp_path / "missing" / "log", delay=True)
    monkeypatch.setattr(logging.getLogger("fleetgrad.agent"), "handlers", [handler])
    assert create_controller(tmp_path).choose_setpoint(None, None, 1, None, 22) == expected


def test_newest_records_are_handled_in_order_after_a_block(handler):
    logger.error("first")
    assert handler.is_called.wait(10)
    for index in range(1500):
        logger.error("%d", index)
    records = handler.release_records()
    assert [record.getMessage() for record in records] == ["first", *map(str, range(500, 1500))]
    assert {(record.pathname, record.thread) for record in records} == {(__file__, threading.get_ident())}


def test_record_is_written_before_an_immediate_exit():
    program = "from fleetgrad.agent.runtime import logger; logger.error('last')"
    assert subprocess.run([sys.executable, "-c", program], capture_output=True).stderr == b"last\n"


def test_records_are_handled_at_the_task_limit(monkeypatch, handler):
    handler.is_released.set()
    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse_thread)
        logger.error("first")
        logger.error("second")
    assert [record.getMessage() for record in handler.records] == ["first", "second"]


def test_records_behind_a_slow_handler_are_written_before_the_exit():
    program = """
import logging, time
from fleetgrad.agent.runtime import logger
logger.addFilter(lambda _: time.sleep(0.4) or True)
logger.error("first")
logger.error("last")
"""
    assert subprocess.run([sys.executable, "-c", program], capture_output=True).stderr == b"first\nlast\n"


@pytest.mark.slow
def test_blocked_log_handler_does_not_block_the_exit_or_the_flush_of_another():
    program = """
import logging, logging.handlers, os, sys
from fleetgrad.agent.runtime import logger
buffered_handler = logging.handlers.MemoryHandler(10, target=logging.StreamHandler(sys.stdout))
logging.basicConfig(handlers=[buffered_handler])
logging.warning("buffered")
logger.addHandler(logging.StreamHandler(os.fdopen(os.pipe()[1], "w")))
logger.error("x" * 2**21)
"""
    assert subprocess.check_output([sys.executable, "-c", program], timeout=60) == b"buffered\n"
