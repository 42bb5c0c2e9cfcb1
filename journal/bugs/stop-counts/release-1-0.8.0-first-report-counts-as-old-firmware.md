# release-1 (0.8.0): `rollout show` warned of firmware 0.4.0 that no device had

A model tester saw it once in about 30 readings, while 3,000,000 devices made their first contact, and never in 343 with 100,000.

**Cause.** A merge writes a report's release and then its index. The summary read them in the same order, so it could see an index without a release.

**Fix.** It reads the index first, as `classify_devices` does.

**Test.** tests/server/devices/test_release_counts.py merges a report between the two reads.
