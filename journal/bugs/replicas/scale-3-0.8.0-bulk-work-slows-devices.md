# scale-3 (0.8.0): at full size, a table's rebuild or a mass revocation slows the devices' requests

Found by a model developer, in [one run](../../decisions/full-size-runs.md#beyond-the-target). It is partly fixed, and is a cost of the faster rebuild and revocation.

**Reproduction.** Three replicas on one core each had 2,000,000 devices, and started without tables and session keys. 50,000 devices connected in 40 s from a generator on the same cores, and a stop by label came every 4 s.

| Cause | Change |
|---|---|
| The children of the table and of the key history compete with the gateways. They ran at niceness 5 and 10, not at the normal priority as first recorded | 15 and 19. With `SCHED_IDLE`, one run had no counts after about 110 s, so it was not taken |
| Without the table, the search for spellings parsed each matching device's labels twice | A device with the typed spelling is not parsed. For a label of half of the devices, the scan takes 0.53 to 0.54 s of CPU time instead of 3.2 to 3.9. For a rare one, it stays near 0.4 s |
| Each page of a search could wait 0.7 s for the lock that a rebuild holds. This is from the code | It takes the lock only if the table has every enrolment |
| During a mass revocation, a search waited for the table to apply the last page, and otherwise scanned the archive | A search by label needs no revocation. Seven stops during a revocation of 219,000 exited after 0.2 to 1.1 s; there is no run from before |
| The archiver verifies a large archive from 30 s after its start, in a thread at the normal priority. Fetches were slowest after that in most runs | None. A lower priority for a thread that holds the GIL would delay the archive, so it needs a child process |

| Two alternating runs each, in seconds | Before | After |
|---|---|---|
| A fetch's median in the worst 10 s | 2.0, 2.5 | 0.25, 0.26 |
| Its p99 in the worst 10 s | 9.7, 7.2 | 5.4, 5.2 |
| The slowest commit of a stop | 0.20, 0.14 | 0.50, 0.24 |
| The slowest exit of a stop, for a rare label | 5.2, 5.3 | 7.2, 4.4 |

Other work on the machine changes these figures more than the fix does. Two further runs after it had a worst median of 2.0 and 0.09 s, a p99 of 8.3 and 0.65 s, and exits after 13 and 1.7 s. The changes were not measured separately.
No `CATCHING_UP` was reproduced: in three revocations of 125,000 to 219,000 devices, an archive lagged by at most 0.36 s. I still infer that large entries put a slow disk over a second behind.

**Cost.** While every core is busy, the counts and the first enrolment after a restore come later.

**Test.** `test_search_by_label_waits_for_no_revocation_and_no_rebuild` in tests/server/devices/test_search.py. The latencies need the full size.

**Second attempt,** after the third cluster's overload of 150 s: see [the decision](../../decisions/overload.md). The scheduled verification now runs in a child process, and a gateway admits the newest first contacts, behind its answers.
At a reduced size, the median fetch of the worst 10 s fell from between 1.0 and 4.2 s to between 0.36 and 0.53 s. A restore still starts without session keys. I did not run bulk writes, so their `CATCHING_UP` remains.
The tests are those of [scale-4](scale-4-storm-with-a-site-lost.md), and `test_scheduled_verification_of_a_large_archive_runs_outside_the_archiver` in tests/server/test_verification_cancellation.py.

**At full size,** [with those changes](../../decisions/release-audit-third-round.md#the-full-size), the first minute's median was 0.26 s after a power loss, and 0.15 s after a restore with a shorter outage. Commands by label took up to 143 s.
