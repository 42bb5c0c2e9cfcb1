# controller-4: missing prices started the heating on summer nights

**Found by** the model tester of the bug list's area `controller`.

**How it showed.** From the second July day without prices, each hour below 15 °C outdoors was a heating hour, although the forecast was
valid.

**Cause.** `DayRecord.select_mode` waited for the whole plan, and the fallback used the momentary outdoor reading.

**Fix.** The forecast alone decides, also without irradiance or a date. The fallback is the mean of the last 24 measured hours. Without an
outdoor sensor, which used to select cooling in any season, the equipment that ran last decides. See
[controller-1](controller-1-restart-starts-opposite-equipment.md).

**Test.** `test_missing_input_starts_no_heating_on_summer_nights` (three of its five cases fail on 0.6.0) and
`test_mode_follows_the_building_without_a_forecast_or_an_outdoor_sensor` in `tests/agent/test_controller_state.py`.

**Cost.** None beyond controller-1's.
