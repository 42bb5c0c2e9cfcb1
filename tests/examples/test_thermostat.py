"""The relays of the EnergyPlus example's wall thermostat, in steps of 2 minutes."""

import pytest

from examples.energyplus.thermostat import Relays, Thermostat, ThermostatSettings

STATES = {Relays(): "-", Relays(cooling=True): "C", Relays(heating=True): "H", Relays(False, True, True): "B"}


@pytest.mark.parametrize(
    ("settings", "temperatures", "expected_states"),
    [
        pytest.param({}, [20.8, 20.7, 20.9, 21.1, 21.2, 21.3], "-HHHH-", id="hysteresis"),
        pytest.param({}, [24.3, 23, 23, 23, 25, 25, 25], "CCC---C", id="minimum run and off times"),
        pytest.param({}, [19.9, 19.8, 20.7, 20.8, 21.3], "HBBH-", id="droop"),
        pytest.param({"backup_stop_droop": -0.28}, [19.9, 19.8, 20.7, 21.2, 21.3], "HBBB-", id="latched"),
        pytest.param({"backup_delay_minutes": 4}, [20.5] * 4, "HHBB", id="delay"),
        pytest.param({"backup_lockout_temperature": -1}, [18, 18], "HH", id="lockout"),
        pytest.param({"sensor_lag_minutes": 6}, [20.5] * 3, "--H", id="sensor lag"),
    ],
)
def test_relays_follow_the_temperature(settings, temperatures, expected_states):
    thermostat = Thermostat(ThermostatSettings(**{"sensor_lag_minutes": 0} | settings), 2, temperature=21)
    states = ""
    for temperature in temperatures:
        thermostat.measure_temperature(temperature)
        states += STATES[thermostat.update_relays(21, 24, outdoor_temperature=0)]
    assert states == expected_states
