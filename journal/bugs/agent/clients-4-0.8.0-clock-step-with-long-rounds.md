# clients-4 (0.8.0): with long rounds, a step of the wall clock renews the byte budget

- **Found by** a model tester, with `round_seconds=10800`.
- **Symptom:** 20,413 bytes within 80 s, with a budget of 10,000.
- **Cause:** the rounds confirmed a downtime up to an upper bound on the elapsed time, which included one whole round.
- **Fix:** the position within the round is saved too, the shorter of the two round lengths applies, and the margin is at most 30 s and a round trip.
- **Cost:** if the cluster's rounds were late by more than that margin, the downtime is not confirmed, and the meter ages only by uptime.
- **Test:** `test_long_rounds_do_not_confirm_a_step_of_the_wall_clock` in `tests/agent/test_short_sessions.py`.
