# manual-5: a command after a report's `end` changed its verdict

Found by a model tester. A share of 1 for 9% of the devices, 72 minutes after `end`, turned `lower` into `unreliable`.

**Cause.** `Experiment.trim_to_days` kept the `departed_shares` and `departure_times` of the untrimmed period.

**Fix.** An experiment keeps its devices' histories, and derives both from its current `start` and `end`. That also applies to `reference`.

**Test.** tests/reports/test_departures.py::test_departed_shares_are_those_of_the_whole_days
