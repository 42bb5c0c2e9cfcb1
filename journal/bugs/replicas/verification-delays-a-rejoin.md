# A peer's verification delayed a rejoin

A developer, who is a model, found it while [timing rejoins](../../decisions/takeover-speed.md). With 1,000,000 devices, the verification ignored a waiting peer for 2.6 CPU seconds, and that time grows with the fleet.

**Cause.** Only SQLite's progress handler checked for cancellation, every 10,000 instructions. Reading an enrolment takes a few instructions, and then milliseconds of Python.

**Fix.** Each query of the verification also checks. The longest interval is 0.3 s.

**Test.** tests/server/test_verification_cancellation.py
