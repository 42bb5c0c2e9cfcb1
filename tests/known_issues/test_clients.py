"""Open bugs of the agent."""

import errno
import itertools
import subprocess
import sys

import pytest

from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World
from tests.agent.test_budget import restart_with_unanswered_fetches_on_a_full_disk
from tests.agent.test_lease import FailingStore, may_act


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outlier-4: two refusals use the credit")
def test_changing_address_does_not_delay_the_policy_on_a_read_only_disk():
    world, hosts = World(SMALL_SPEC), map(str, itertools.count())
    device = Controller(world, store=FailingStore(), byte_budget=30_000)
    device.store.error_number = errno.EROFS
    device.get_source_host = lambda: next(hosts)
    world.run_for(60)
    assert may_act(device)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="outlier-5: logging.shutdown waits")
def test_blocked_log_handler_does_not_block_the_exit():
    program = """
import logging, os
from fleetgrad.agent.runtime import logger
logging.basicConfig(stream=os.fdopen(os.pipe()[1], "w"))
logger.error("x" * 2**21)
"""
    subprocess.run([sys.executable, "-c", program], timeout=20, check=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followup-5: reservations block the credit")
def test_restored_reservations_do_not_delay_the_first_fetch_on_a_full_disk():
    device = restart_with_unanswered_fetches_on_a_full_disk()
    device.world.run_for(1)
    assert device.requests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-18a: nothing recorded the traffic")
def test_budget_holds_if_a_full_disk_recovers_at_a_reboot():
    world = World()
    world.change_blocks(200)
    device = Controller(world, store=FailingStore(), byte_budget=60_000)
    device.store.error_number = errno.ENOSPC
    world.run_for(HOUR)
    device.store.error_number = 0
    device.start_agent()
    world.run_for(HOUR)
    assert device.compute_max_hourly_bytes() <= 60_000
