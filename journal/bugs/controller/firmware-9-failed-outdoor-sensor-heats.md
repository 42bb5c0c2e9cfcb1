# firmware-9: an outdoor sensor at -40 °C selected heating in July

**Found by** an independent model tester of the clients.

**How it showed.** From the midnight after the sensor failed, a home with valid July plans heated to its preferred temperature.

**Cause.** The controller discarded a forecast that was 20 K from the sensor, and then took the mode from that sensor.

**Fix.** While the two conflict, neither selects the mode. The last forecast holds for 24 hours, and then the equipment that ran last
decides.

**Test.** `test_outdoor_sensor_that_contradicts_the_forecast_does_not_select_the_mode` in `tests/agent/test_controller_state.py`, which
fails without the fix.

**Cost.** If the forecast is the wrong one, the mode follows a change of weather only once the other equipment has run.
