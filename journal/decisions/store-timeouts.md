# Timeouts and failures of the S3 store

**Problem.** One timeout of 30 s covered each whole request, so slow links never finished a large object. Three retries lasted 0.4 s. Panics escaped the wrapper (outside-1, -3, -4, -5 and -9 of 0.8.0).

**Downloads** use obstore's `read_timeout` of 30 s, which needs obstore 0.11.

**Uploads.** obstore reports no progress of a single request, and a conditional write cannot be multipart.

| Option | Result |
|---|---|
| A timeout from the size and a minimal rate | At 1 KB/s, one lost connection blocks a 4.6 MB segment for 77 minutes |
| Halving the segment | Does not help one large entry, or a snapshot's part |
| **Doubling the timeout while the store answers a read** | Chosen. It wastes less than the final attempt's timeout, once for each process, and ends at 1 KB/s. A silent store is reported after 60 s |

**Retries.** Six, 0.5 to 2 s apart. The library's backoff is random and grows slowly, so the minimum delay sets how long an outage is bridged: at least 3 s. A minute, as suggested for commands, would hide an outage from the status for that long;
a restore that still fails changes nothing, and can be repeated. The cost is that a refused connection is reported after about 9 s instead of 0.4 s.

**A regression that CI found.** With a client of their own for uploads, a write directly followed the conflict of `cluster init`'s probe on the same connection, which MinIO had closed. obstore repeats no conditional write after that, so one run failed with
`Connection reset by peer`. Before, a read came between them, and was retried. `create_object` now looks for the object and repeats the write.
