# learner-12: a slow pilot that has shrunk takes no step (open)

**Found by** the model tester of [the bound for slow fleets](../../decisions/fast-adversaries.md), which caused it.
An honest `kiln` with 60 of 180 devices online, sessions of 30 minutes and delays of 200 s or more lost half of its devices. After the rollback of its wrong simulator, it stayed at a gain of 0.01 for over an hour. Commit 8d13ed67 reached 0.92.

**Cause.** The devices of 30 minutes keep the population near 60, and a round has about 26 rows. A fifth of that population would be over 40% of them, so the majority takes no step.

**Open.** A lower limit on the population left the gain at 0.01, and exceeded the bound under attack ([learner-11](learner-11-departed-devices-raise-the-population.md)).
The rule stays, because without it, a fifth took such a pilot to -4.2, while this fleet stays at version 0 with an alert. Untried: add up the rows of several sparse rounds, one for each device, and then step.

**Test.** `test_slow_pilot_that_lost_half_of_its_devices_learns_with_an_overruled_simulator` is expected to fail.
