# user-6 (0.8.0): Weather whose rows contradict the header's zone was used seven hours late

A model tester found it with UTC rows under `LOCATION ... -7`.

**Cause.** Only the header was checked.

**Fix.** The middle of the hours with irradiance must be near solar noon: within 0.8 hours in a year's file, and 1.4 in a shorter one. Weighting by irradiance, as suggested, would depend on afternoon clouds.

**Limit.** An error of one hour can pass in a file shorter than a year.

**Test.** `test_weather_whose_daylight_contradicts_its_zone_is_refused` in tests/envs/test_calendar.py.
