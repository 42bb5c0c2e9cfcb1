# record-5: no round closed after a long `round_seconds` was shortened

**Found by.** The model tester of the `record` area.

**How it showed.** After `round_seconds=30000` was corrected, no round closed for the 60 s observed.

**Cause.** A round that lacked rows slept for 1/120 of its old length. The mirror's polls slept for 1/20 of it.

**Fix.** These sleeps last at most 1 s and 2 s.

**Test.** `tests/server/test_learner_service.py::test_shortened_round_ends_the_wait_for_rows`. It fails on 0.6.0. The tester's
script now passes.

**Cost.** More polls in rounds of over 40 s.
