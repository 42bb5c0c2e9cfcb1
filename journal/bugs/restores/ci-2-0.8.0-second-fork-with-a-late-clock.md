# ci-2 (0.8.0): a takeover only warns of a second fork whose version is below the repository's

- **Found by** `test_fork_model.py`, once it also ran takeovers without `--abandon-forks`.
- **Symptom:** a fork, a takeover with `--abandon-forks`, a second fork of the earlier backup, and a takeover without that option. The last one proceeds. Its warning names the second fork's repository, so nothing is lost silently.
- **Cause:** a fork counts as abandoned if the log's version exceeds its own. A fork's version follows the clock, and each takeover adds 2^26 versions, which is 16 s of that clock.
  So the second fork must follow the first within 16 s for each takeover between them, or its machine's clock must be behind.
- **Open.** The fix is a record of each abandonment in the repository, in place of the comparison. It was not attempted.
- **Test:** `test_takeover_is_refused_after_a_second_fork_whose_clock_is_behind`, expected to fail. The state machine advances the forks' clock by an hour for each fork.
