# recorded-34: `fleetgrad check` missed wrong permissions

Found by the project's earlier work ([release-audit.md](../../decisions/release-audit.md)): the check found 7 of 8 and 23 of 31 wrong permissions.

**Cause.** A reply without a policy names no version, so the check explained it by any log index from the same agent's earlier replies on. This is by reading:
those histories were not run again.

**Fix.** The lower bound now comes from every agent's replies that arrived before the request was sent, less the clock skew if several machines recorded.

A stop that the log lost is found if any agent received it. Otherwise neither input has a trace of it, and only tests/faults/audit/checker.py, which reads the
operator's commands, can find it. Clock offsets need `--max-clock-skew-seconds`, because an offset and a stale reply give the same history. The manual now states both.
The single failure of `versions verify` and the two lost audit machines were not investigated.

**Test.** "permission after another agent's stop" in tests/history/test_checker.py

**Cost.** One sort of all replies instead of one for each agent.
