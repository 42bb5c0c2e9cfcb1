import logging
import threading

import pytest

from fleetgrad.agent.building import Readings
from tests.agent.test_controller_inputs import create_controller, create_plan


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeat-2: the caller's thread logs the fault")
def test_log_on_a_frozen_disk_does_not_block_the_setpoints(tmp_path, monkeypatch):
    controller, is_released, handler = create_controller(tmp_path), threading.Event(), logging.Handler()
    handler.emit = lambda *_: is_released.wait(20)
    monkeypatch.setattr(logging.getLogger("fleetgrad.agent"), "handlers", [handler])
    monkeypatch.setattr("fleetgrad.agent.store.write_private_file", handler.emit)
    monkeypatch.setattr("fleetgrad.agent.building_log._WRITE_TIMEOUT_SECONDS", 0.05)
    arguments = (None, create_plan(32, 0), 1, Readings(24, 32, 0.5, 1), 22)
    (caller := threading.Thread(target=controller.choose_setpoint, args=arguments)).start()
    caller.join(1)
    is_blocked = caller.is_alive()
    is_released.set()
    caller.join()
    assert not is_blocked
