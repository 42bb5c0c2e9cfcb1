# lease-3: A mild season makes `Actor` refuse a good policy

Found by a model tester of the device fixes. With 3 of 24 readings missing, a policy that was better by one standard deviation acted on 123 to 242 of 365 days.
It was a regression of [recorded-21](../controller/recorded-21-fault-checks-err.md).

**Cause.** A trial with partial episodes kept the mean below its limit, so the next one started at once. Noise eventually lost a trial, and partial episodes end no refusal.
Without missing readings, 3 of 10 seeds also lost one.

**Fix.** In Python and C, a gradual decline starts a trial only 32 episodes after the last one. The fallback must win such a trial by one standard deviation per pair. A sudden drop is handled as before.

**Test.** `test_seasons_cause_no_refusal_of_a_slightly_better_policy` in tests/agent/test_return_check.py. The tester's script now acts on 337 to 341 days, or 353 to 357 with all readings.

**Cost.** Gradual harm within one standard deviation may stay unrefused. Before recorded-21, that device ran no trial and acted on all 365 days.
