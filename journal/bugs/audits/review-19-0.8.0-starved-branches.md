# review-19 (0.8.0): The starved branches of the learner had no deterministic test

A model reviewer found it in the code.

**Cause.** A fixture disables the starvation detector for every test but those of the detector.

**Fix.** New tests set its verdict and the election's clock. They check the suspicion, the takeover, the term and the eligibility on both sides of each limit, and that a starved standby prepares no step.
The longer polling intervals, and the timeout of a preparation, still run only in the live faults.

**Cost.** None.

**Test.** tests/server/test_starved_election.py.
