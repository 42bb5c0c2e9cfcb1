# A stop needs only the committed head and a quorum

**Problem.** In 0.8.0, four threads served stops, reads, downloads and the key index, and one lock served all writes. With 11,000,000 devices, `rollout set 0` took 377 s (full-1).
Viewers (limits-6), a hung repository (storage-1), the device table (limits-5), the key index (full-3) and other writes (limits-4) could each block it.

## Threads and locks

| Option | Result |
|---|---|
| More threads | Not built. Each command tries every replica and never frees its thread, so any count fills up |
| A second process for reads | Not built. It would remove the GIL's contention too, but needs another port and supervised process, and the device table is in this one |
| **One reader for each kind of query** | Chosen. `AdminReaders` has seven. Only operators' bounded lookups share one with a stop's preliminary reads, and the head and the rollout need no thread |

A stop does not take the write lock. It shares one lock with other writes, which they hold only during their append. It keeps that lock until it has won, and its retries reuse the devices' indexes.

**The GIL stays shared.** Python's `sqlite3` takes it for each row and each callback, and waits a switch interval if another thread is busy. So the agent store returns one JSON text for each statement,
Python computes the checksums afterwards, and the switch interval is 0.5 ms. These three were not measured apart.

**Cancellation.** `Connection.interrupt` has no effect between two statements, so it is repeated, and each read also checks a flag. A progress handler was rejected, because each call needs the GIL.

## Selections

A page has an explicit cursor. The device table is only a shortcut: if it does not answer in 0.3 s, a bounded range of the archive is scanned. A scan must verify every row, since a damaged label would hide a device.
A revocation therefore scans without checksums first, and verifies in a second pass.

## Letter case

| Option | Result |
|---|---|
| Warn, or refuse the second spelling at enrolment | Leaves the hospitals of an existing cluster acting |
| Store values in lower case | Changes the labels that users see, and needs a migration entry for each device |
| Compare without case in the state machine | Right for every client, but needs a log format, does nothing during an upgrade, and changes the table, the gateways and the reports' replay |
| **One share for each spelling** | Chosen. The typed spelling is committed first, and then each that a search finds. The first entry makes enrolments refuse a new spelling, so none can come between |

The table's label hashes have the case-folded label in their high 32 bits, so one pass finds all spellings. The cost is that other spellings stop only once the search reaches them.

## Measurements

1,200,000 devices, with three replicas and the commands on three cores of a busy machine. Seconds from the command's start, which include about 0.4 s of Python's start on idle cores. One run each, unless a range is given.

| Situation | Command | First commit | End |
|---|---|---|---|
| Idle | Lower share of the last 199 devices' label | 0.5 | 0.7 |
| 16 readers of the audit | `rollout set`, six times | 0.7 to 1.4 | 0.9 to 1.6 |
| The same | Stop by label; revocation of 6,000 by label | 1.1; 1.2 | 1.4; 2.6 |
| After a kill, without table or key index | Lower share of that label | 1.1 | 3.5 |
| The same | Four stops by label at once | 3.6 to 3.9 | 6.1 to 6.6 |
| The same | Revocation by name | 1.8 | 1.9 |
| The same | Revocation by label: 6,000 spread devices; one device that was enrolled last | 2.3; 4.6 | 12.3; 6.5 |

**Misses.** Three cases exceed 2 s, while three rebuilds saturate the cores. The four stops probably share the cores during Python's start, which was not measured apart.
Without the table, a revocation by label must scan up to its first match, so its delay grows with the fleet. No run had the full size.

**Wrong guess.** The counts at the end of `rollout set` first ran with the ordinary reads. Beside 16 readers, that command ended after 15.7 s, and in that one run it committed after 3.6 s, for an unknown reason. The counts now use the lookups' threads.
