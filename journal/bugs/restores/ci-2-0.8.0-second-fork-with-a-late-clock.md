# ci-2 (0.8.0): a takeover only warns of a second fork whose version is below the repository's

- **Found by** `test_fork_model.py`, once it also ran takeovers without `--abandon-forks`.
- **Symptom:** a fork, a takeover with `--abandon-forks`, a second fork of the earlier backup, and a takeover without that option. The last one proceeds. Its warning names the second fork's repository, so nothing is lost silently.
- **Cause:** a fork counts as abandoned if the log's version exceeds its own. A fork's version follows the clock, and each takeover adds 2^26 versions, which is 16 s of that clock.
  So the second fork must follow the first within 16 s for each takeover between them, or its machine's clock must be behind.
- **Fix:** a takeover's `Restore` entry lists the versions of the forks that it abandons, and any other fork refuses the next takeover. The list is in the log, so it exists exactly if the takeover does.
  An object beside the fork's record would not be atomic with it. The same comparison let a takeover keep a server key that such a fork had replaced, and ignored the account's own record of the fork.
- **Cost:** one more field in log format 3. A takeover by release 0.8.0 has no list, so it still counts as abandoning every fork below its version.
- **Test:** `test_takeover_is_refused_after_a_second_fork_whose_clock_is_behind` and `test_takeover_refuses_the_server_key_that_a_fork_with_a_late_clock_replaced` fail without the fix. The state machine no longer advances the forks' clock.
