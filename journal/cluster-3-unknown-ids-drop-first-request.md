# cluster-3: invalid datagrams undo the fix of load-5 (open)

**Found by** a model tester of the cluster, in one run on overloaded cores.

**How it showed.** Under up to 5,000 datagrams a second with unknown IDs or wrong keys, 16 of 50 requests sent immediately after their enrolment were
answered within 1 s, against 25 of 25 without those datagrams. The agent retries, so the effect is a delay.

**Cause.** `AdmissionQueue` defers at most 256 requests with an unknown ID or key until the next confirmation of the head, and drops further ones.
Before that confirmation, it cannot distinguish a newly enrolled device from an invalid ID.

**Fix.** None was attempted, for lack of time. A larger `_MAX_UNKNOWN_CONTACTS` would raise the required rate, at the cost of memory and of a longer
lookup in `recheck_unknown`.

**Test.** `tests/known_issues/test_unknown_id_flood.py`: a strict expected failure after 3,500 datagrams with an unknown ID, and passing controls after
0 and 255. The test controls the confirmations, so CPU overload is not the cause.

**Cost.** None; the product is unchanged.
