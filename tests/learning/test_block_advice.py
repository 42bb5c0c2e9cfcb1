import re

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.job_inputs import capture_job
from fleetgrad.errors import InputError


@pytest.mark.parametrize(
    ("overrides", "advice"),
    [
        (["policy.hidden_sizes=[800, 800]"], "set policy.gradient_bits=2$"),
        (["policy.block_count=256"], "set policy.block_count=512$"),
        (["policy.hidden_sizes=[1024, 1024]"], r"reduce policy.hidden_sizes=\[1024, 1024\]$"),
    ],
)
def test_error_for_large_blocks_advises_a_change_that_works(overrides, advice):
    with pytest.raises(InputError, match=advice) as raised:
        capture_job(load_scenario(None, overrides).job)
    if changes := re.findall(r"policy\.\w+=\d+", str(raised.value)):
        capture_job(load_scenario(None, overrides + changes).job)
