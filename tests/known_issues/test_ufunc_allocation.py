"""Open bugs of commands under a memory limit."""

import pytest

from tests.cli.test_memory_limit import FAILING_UFUNC_PROGRAM, start_limited_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded-5: only simulate has a child process")
def test_failed_allocation_of_a_ufunc_buffer_is_reported_by_another_command():
    process = start_limited_simulation(FAILING_UFUNC_PROGRAM, "policy")
    assert "ran out of memory" in process.communicate(timeout=60)[1]
