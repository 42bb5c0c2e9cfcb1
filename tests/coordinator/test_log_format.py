import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig, SimulatorConfig
from fleetgrad.coordinator import state
from fleetgrad.coordinator.entries import LOG_FORMAT, ChainError, FormatUpgrade, JobPart
from fleetgrad.coordinator.job_update import _check_log_format
from fleetgrad.errors import InputError
from tests.coordinator.harness import Coordinator
from tests.coordinator.job_harness import TANK_JOB


def test_entry_of_format_2_is_refused_until_the_upgrade(monkeypatch):
    monkeypatch.setattr(state, "FORMAT_2_BODIES", (JobPart,))
    coordinator = Coordinator(1)
    with pytest.raises(ChainError, match="needs log_format=2"):
        coordinator.commit(JobPart(b""))
    coordinator.commit(FormatUpgrade(2))
    coordinator.commit(JobPart(b""))
    coordinator.commit(FormatUpgrade(1))
    assert coordinator.state.log_format == 2


@pytest.mark.parametrize(
    "environment",
    [
        EnvironmentConfig(fitted_mass_factor=2),
        EnvironmentConfig(simulator=SimulatorConfig(ranges={"other_event_probability": (0, 1)})),
    ],
)
def test_job_that_release_0_7_cannot_load_is_refused_until_the_upgrade(environment):
    job = replace(TANK_JOB, environment=environment)
    with pytest.raises(InputError, match="upgrade every replica"):
        _check_log_format(job, 1)
    _check_log_format(job, 2)


def test_later_log_format_is_refused():
    with pytest.raises(ChainError, match="install a later release"):
        Coordinator(1).commit(FormatUpgrade(LOG_FORMAT + 1))
