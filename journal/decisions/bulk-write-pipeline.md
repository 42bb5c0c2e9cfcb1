# Large enrolments are pipelined, and a label's devices are revoked by index

## The problem

On five replicas at three sites, 10,000,000 devices took 621 to 792 s to enrol, and revoking 1,250,000 took 141 to 183 s. One entry was in flight, and the client, the plan,
the append and the archive's write each waited for the previous step. A revocation read every row twice in Python, and sent 10,000 names for each entry.

**Limits.** An enrolment's is 45 s. A revocation's entries have 6 MB, but at one device in eight it rewrites every page of `agents`, about 1.2 GB, through the
write-ahead log and its checkpoint. The archiver needs about 7 CPU seconds for that, extrapolated from 187,500 devices, so that is the limit with this schema.

## Design

| Stage | Change | What makes it safe |
|---|---|---|
| Client | Above 100,000 devices, up to 12 requests are in flight, and fewer while one takes over 2.5 s. The spool holds encoded devices. Each replica checks as many batches as it can | Each request keeps its own commit ID. The read index advances only to an entry that was committed before every request in flight was sent |
| Plan | It runs outside the write lock, and is moved to a later index | `EnrolmentChain`: only past rounds, and this process's enrolments that share no name or key with it. Anything else needs a new plan |
| Append | Several are in flight | A linked append stores its hash, and its child's transaction compares that. Comparing only the head's index would fork the chain if another writer took the parent's index |
| Other writers | A failed append stores its index in etcd. The bulk writer then leaves an index free, for up to 2 s | It is only a hint. Without it, a writer whose archive lags by one entry never wins. 0.8.0 does not store it, so the pipeline needs log format 3 |
| Archives | An append starts only if each archive, at its recent rate, will have the previous one in 0.6 s | A gateway waits 1 s. A stalled or rejoining replica is ignored. etcd stayed below 130 MB |
| Revocation | A replica returns verified indexes, in pages of up to 50,000 devices and 10,000 of the archive's pages. The next is selected during a commit | No entry changes an index. Only the ranges that were scanned without the table are verified again |

Devices of a pipelined enrolment get their agent indexes in the order of the commits, which can differ between runs. After a refused batch, up to 11 later ones may be committed.

## Steps

`python -m benchmarks.bulk_writes COUNT --sites aabbc` on 32 cores, with a CSV file. Single runs. The first had a noisy host.

| Code | Devices | Before the first entry, µs a device | After it | All |
|---|---|---|---|---|
| Plans overlap, one append at a time | 2,000,000 | | | 55 |
| Several appends, paced by the archives; names hashed in one loop | 1,500,000 | 18 | 22 | 40 |
| Checks go to whichever replica is free, and the spool encodes early; the archiver commits each large entry by itself | 1,500,000 | 11 | 17 | 28 |

With the last row's code, 187,500 devices were revoked in 3.9 s, the first of them after 0.8 s, and each further 40,000 in 0.5 to 0.8 s. With generated devices and a pause from another site every 3 s,
that enrolment took 31 µs a device, each pause at most 1.1 s, and each round at most 0.9 s. Two later fixes shorten the interruption after another writer's entry, and were not timed alone.

## Old and new

Three replicas and the client on four cores of a busy machine, alternately. Seconds of each run. Across sites, a pause came from another site every 3 s, and no device was online.

| | Before | After |
|---|---|---|
| Across sites: enrolling 200,000 | 19.1, 22.3, 32.9 | 7.2, 9.6, 10.1 |
| The slowest pause meanwhile | 0.73, 0.64, 0.40 | 0.79, 0.46, 0.92 |
| An archive's longest lag meanwhile | 0.05, 0.05, 0.05 | 0.15, 0.25, 0.25 |
| Revoking 25,000 of them | 1.8, 2.8, 4.6 | 1.2, 1.8, 2.1 |
| Without distance: enrolling 300,000 | 16.8, 9.1, 17.1 | 8.7, 10.0, 12.1 |
| Revoking 100,000 of them | 10.9, 2.8, 13.2 | 1.8, 1.3, 6.2 |
| Without distance: enrolling 20,000 | 1.2, 1.4, 1.9 | 1.6, 1.4, 1.6 |

The new code also has other changes, such as the device table's child processes and the central leader. Without distance, the cores are the limit, and the ranges overlap.
The cost is the lag: a device's reply waits for its gateway's archive, so it is slower during a bulk write.

## What failed

- **One append at a time.** It was expected to take one round trip. From a follower it takes two, and 0.5 MB took 160 to 200 ms. Three at once took no longer than one.
- **A fixed window of six entries.** On four shared cores, gateways refused requests with `catching_up`. The window now follows the measured rate. With three replicas and the client on
  four cores of a machine with a load average of 55, each gateway still logged that refusal one to three times in 55 s.
- **The archiver's batches.** It applied the whole window in one transaction, so the writer and the archiver took turns.
- **Yielding to itself.** After a pause, the writer appended before its archive had the winner's entry, lost, and took its own record for a contender's. That cost 2 s. The test of yielding found it.
- **A native hash of names** was not built. Copying one BLAKE2 state in a loop takes 0.39 µs instead of 1.06.
- **Smaller parts of the CSV file**, to stay in the cache, gained nothing that the noise allowed to measure.
- **One directory sync for all provisioning files** took 2.7 to 3.4 s for 5,000 files, against 3.2 to 4.1, which is within the noise, so it was dropped. Each file still needs its own sync and about ten system calls.

## What stands in the way

The goals of 90 s for 10,000,000 devices and 10 s for 1,000,000 are missed. They allow 9 to 10 µs a device, and two stages in sequence each need about that much:

- The whole input is validated before the first write. In one Python process, that takes 5 µs for generated devices, and 10 for a CSV file.
- Each archiver used 9 to 11 µs of CPU time a device. Its one transaction thread needs 7: 2.1 for SQLite's inserts into two tables with two indexes, 1.2 for the commit, and most of the rest for checksums and decoding.

The rest needs a reader with several processes, and devices outside SQLite's B-trees, which changes the archive's format.
