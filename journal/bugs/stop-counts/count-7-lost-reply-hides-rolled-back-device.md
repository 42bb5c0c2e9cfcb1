# count-7: A device whose reply was lost leaves `rolled_back_count`

Found by a model reviewer, by reading. On a cluster, two acting devices gave a `rolled_back_count` of 2 after a rollback. One fetched twice and discarded both replies, and the count fell to 1.
An agent repeats its request, so the error lasts only if it goes offline first or all replies to it are lost.

**Cause.** A gateway records a fetch when it sends the reply, and the protocol has no acknowledgement. By reading, a lost stop hides a permitted device
from `unstopped_count` in the same way if its report says `off` or `unknown`, and so does a lost refusal `REVOKED`.

**No exact count exists.** The Python agent renews its lease from the reply that has `ROLLED_BACK`, and needs no further request. A device that then goes offline has sent
the same requests as one that lost the reply and went offline.

**Rejected by reading.** An upper bound could count each device until a fetch whose `highest_version_seen` reaches the rollback. Without any fault, it would count devices that
did get the rollback, for up to an hour while online and 96 hours otherwise, against the count's documented definition. It remains the option if that definition changes.
An acknowledgement would need new firmware.

**Test.** The expected failure is `test_device_that_lost_the_reply_with_a_rollback_lacks_it` in tests/known_issues/test_operator.py.

**0.8.0** closes this bug: see [acknowledged-stops](../../decisions/acknowledged-stops.md).
