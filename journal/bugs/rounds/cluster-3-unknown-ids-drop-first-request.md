# cluster-3: invalid datagrams undid the fix of load-5

**Found by** a model tester of the cluster, in one run on overloaded cores.

**How it showed.** Under up to 5,000 datagrams a second with unknown IDs or wrong keys, 16 of 50 requests sent immediately after their enrolment were
answered within 1 s, against 25 of 25 without those datagrams. The agent retries, so the effect was a delay.

**Cause.** `AdmissionQueue` deferred at most 256 requests with an unknown ID or key until the next confirmation of the head, which on an idle gateway is up to 0.7 s later.
Before that confirmation, it cannot distinguish a newly enrolled device from an invalid ID.

**Fix.** It defers up to 20,000, and 256 of them end the idle interval. With a confirmation every 0.1 s, the limit corresponds to 200,000 datagrams a second at one worker.
The second lookup runs in time slices, after the answers to the batch.

**Test.** `tests/server/test_unknown_id_flood.py`. In alternating live trials under 5,000 datagrams a second, 39 and 40 of 50 first requests were served before, and 50 and 50 after.

**Cost.** A flood causes up to ten confirmations a second, as ordinary requests do, and a full queue holds up to 20,000 datagrams beside those that are being confirmed.
In those trials the worker used 0.13 and 0.14 of a core instead of 0.12 and 0.10, and the same memory.
