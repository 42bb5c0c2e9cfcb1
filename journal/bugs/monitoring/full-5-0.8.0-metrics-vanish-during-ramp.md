# full-5 (0.8.0): the rollout's metrics vanished during a ramp or a mass revocation

A model tester got 40 of 40 scrapes without them, at 11,000,000 devices.

**Cause.** Each administrator's entry discarded the summary, and a new one took longer than a scrape waits.

**Fix.** A scrape still waits 1.8 s for a new summary, and otherwise exports the last one with `fleetgrad_rollout_age_seconds`. The dashboard shows only current counts. At that size, each replica's first scrape still had none, so a fleet of over 2,000,000 devices is now counted in the background.

**Cost.** In a large fleet, the first scrape after a command can have the counts from before it.

**Test.** tests/server/devices/test_rollout_census.py
