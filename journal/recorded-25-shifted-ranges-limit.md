# recorded-25: The test of shifted ranges was loosened (open)

Found by the project's earlier work. c323901 changed the learner, and raised the limit of `test_fleet_corrects_shifted_ranges` from 0.5 to 0.6
and its training from 20 to 30 rounds.

**Measured.** The original form fails. After 20 rounds the error is 0.147 with the fleet and 0.220 without it, a ratio of 0.67.

**Status.** The cause was not investigated, and no fix was tried. The looser test remains, and [depends on its seed](recorded-27-seed-dependent-tests.md).

**Test.** `test_fleet_halves_the_error_of_shifted_ranges_in_20_rounds` in tests/known_issues/test_loosened_limits.py is expected to fail.
