# Stalls that reported `ready`, and valid logs that were deleted

**Problem.** Release 0.4.0 called a replica ready when its etcd member voted and matched a majority. Nothing compared the
archive with the log, and an exception in the supervisor's loop kept the previous state. It also took two exits of etcd for
proof of a damaged directory. The first ten tests of `test_stalls.py` and `test_host_names.py` all fail on 0.4.0 with etcd 3.4.16.

Readiness now depends on the effect and not on a list of causes: the archive must hold what the local log held 3 s ago, and etcd
must have no alarm. The archiver's last error only supplies the explanation. The state is `catching_up`, because a 0.4.0 peer
would discard a report with a new enumeration value during a rolling upgrade.

## Responses over 4 MiB

| Option | Verdict |
|---|---|
| Halve the batch after an error | Depends on an error's text, and repeats failed 64 MB reads |
| List the sizes first | etcd's key listing has no sizes |
| Pages of three entries, joined into one batch (chosen) | Always fits, and the archive still syncs once per 64 entries |

Two more reads had no bound. The verifier listed every key, which reaches the limit after about 70,000 untrimmed entries; it now
compares the count and the last 32,768. A peer's batch could be 64 MB with a 30 s timeout, which needs 17 Mbit/s; it is now 2 MiB.

## The quota

Over its quota, 3.4.16 refuses every transaction, even one that only reads. Repairing only the trim would not do: after a restart the
verifier's reads fail too, so the archiver may not read, so nothing may be trimmed. Reads, the trim and the verifier's Raft barrier
now use `kv/range` and `kv/deleterange`. Disabling the quota was rejected: a full disk is the worse failure. The gateway's
confirmation stays one transaction instead of two requests, so on 3.4.16 agents are refused while the alarm lasts.

The old test raised the alarm by hand, which does not make etcd refuse reads. The new one fills a real quota of 20 MB.

## Telling a damaged directory from a broken installation

The report was about `invalid downgrade`, but an unreadable key file and a crashing executable deleted the log just as well.

| Option | Verdict |
|---|---|
| Match etcd's fatal messages | They differ by version, and damage often ends in a panic or a hang |
| Never replace a member that exits | Every corrupt file would need an operator |
| Keep the discarded directory | The identity is retired anyway, so the voter is still lost |
| Run the same command on an empty directory first (chosen) | Covers unknown causes, and runs only after two failures |

A wrong version passes that trial, so the supervisor also compares its minor version with the cluster version on the peers' `/version`.
With real binaries, a rolling upgrade from 3.4.16 to 3.5.30, a fallback of one replica, and a fallback of all three kept every member's identity.

## A name that does not resolve

A joining etcd resolves every member's URL, so one deleted DNS record blocked every rejoin. Removing the dead member would lower the
quorum. It gets a `unix://` placeholder instead, until its etcd runs again. If any peer still reaches it, the fault is in the local
resolver and the quorum may depend on that URL, so the replica only names the host.

## An invalid committed entry

| Option | Verdict |
|---|---|
| Skip it | An old release would skip what a new one applies, which forks the state |
| Delete it once every archive rejects it | After a downgrade of all replicas, that deletes a confirmed entry |
| Stop before it, say so, and restore (chosen) | Loses nothing. Writers validate before they append, so only a defect leads here |

The test exposed a second fault: a batch was one transaction, so the valid entries before the invalid one never reached the archives,
and a restore would have lost them.

## The write-ahead log

Entry checksums were skipped because CRC-32C in Python was too slow. With `google-crc32c` and `protobuf`, the reader verifies the whole
chain and ends where etcd's recovery ends. A full segment of 600,000 small records takes 0.9 to 1.4 s of CPU time instead of 0.5 to
0.7 s, once per start. Asking etcd for its position is no alternative: the position decides whether etcd may start.

## A test that was wrong on 3.5

`database_end` cut off the database's last page and expected a new identity. On 3.5.30 the member kept its identity in 6 of 6 runs, and in all six it served a
snapshot with a valid hash and every retained entry, so the page had held nothing live. Replacing that member would delete a valid log. The case now
cuts at a live entry and still expects a replacement, and the old cut is a test of its own, with those two assertions. The hash proves only that
every page is readable; the comparison of the entries is the real check.
