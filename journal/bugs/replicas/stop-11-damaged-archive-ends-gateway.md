# stop-11: A gateway that started on a damaged archive crashed, so a stop reached no device

A model tester found it; the fix of review-13 caused it. With one old round damaged in both running replicas, none of 16 polls had a reply.

**Cause.** The gateway loaded the used sequence numbers before it bound its port. That reads every round of the open partition, and its error ended the process.

**Fix.** That load only fills a cache, so the start ignores any error in it. The first submission repeats the load, as it did before.

**Test.** tests/server/test_gateway_start.py
