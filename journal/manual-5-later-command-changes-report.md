# manual-5: a command after a report's `end` changes its verdict

Found by a model tester. A share of 1 for 9% of the devices, 72 minutes after `end`, turned `lower` into `unreliable`.

**Cause.** `Experiment.trim_to_days` keeps the `departed_shares` of the untrimmed period.

**Fix.** Open; none was tried. Compute the shares after trimming, also those of `reference`.

**Test.** tests/known_issues/test_titles_and_later_commands.py::test_command_after_the_last_whole_day_is_no_departure
