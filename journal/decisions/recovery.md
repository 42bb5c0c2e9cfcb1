# Telling an old disk from a restart

**Problem.** With a value on A and B, A down, C lagging and B restored from a copy, B and C elect a leader and the value
is gone. `test_unsupervised_etcd_loses_the_commit_in_the_same_scenario` reproduces this with plain etcd, on the same
disks that the supervised test recovers. Yet an ordinary restart of any majority must need no operator.

## Which disks to trust

| Option | Result |
|---|---|
| Distrust every start | Safe, but after a power loss it needs all disks, and it discards a good disk at each restart |
| A local record of the log position | Restored together with the directory |
| A sentinel file's ctime | Catches every file-level copy; misses a block-level rollback |
| Peers' records of the position | Catch a block-level rollback, but not if the lagging peer was down meanwhile |

The last two cover each other's gap, so both are used. The `old` and `block_rollback` cases of
`test_forgetful_replica_cannot_outvote_the_only_holder_of_a_commit` each leave only one of them able to see the fault.

**What to record.** etcd's status reports a commit index that may not be on disk yet, so a power loss would make a good
disk look old, and a two-replica restart would wait for the third. The last entry's (term, index) can legitimately
decrease. The supervisor therefore reads the term and commit index from the write-ahead log and syncs the file itself
before it reports them.

**A record is forever**, because everyone keeps the maximum. The first version parsed the log and the marker without
checksums. One flipped bit could have produced an index that no replica ever reaches, blocking every later rejoin.
Reading the code found this; no test had. Both are verified now.

## Rejoining

The usual procedure removes the member, adds a non-voter and promotes it. With five replicas and two lost disks, two
removals leave three voters, which commit on two disks: fewer than the promised majority. Instead, the old identity is
moved to an unreachable URL and stays a silent voter until the new one has caught up. Five replicas promote and then
remove. Three remove and then promote, since four voters with one more lost disk would have no quorum.

A rejoin took 2.1 to 3.5 s in 13 of 25 trials, and 7.9 to 10.1 s in the others. In the slow trial that was examined, etcd
lost the new member's first registration proposal while it installed a snapshot, and retried after 6 s. Commits continue
meanwhile, so this was left alone.

## A damaged key-value database

**The symptom, and a wrong fix.** Fault campaigns showed 3 of about 55 rejoins that never finished. About 170 rejoins with
only empty and copied disks did not reproduce it, so a watchdog was added to retry. The cause was on another replica: all three
followed damage to a peer's `member/snap/db`. A truncated file let that member start and lead, but every snapshot it sent failed.

**The real defect was worse.** With random bytes in that file, 8 of 12 campaigns failed. One served an old version for 60 s, and one
forked the log. The member's Raft log was intact, but it applied the log to a different state, and its replica believed it.
The design had assumed that etcd either detects damage or crashes, and that value checksums cover the rest. A missing key has no
checksum. The archiver even initialized the log again when it found no head.

| Option | Verdict |
|---|---|
| Always rejoin when the others have a quorum | Each restart would discard a good disk. One real failure in the next seconds would then need a restore |
| Parse and check the file before the start | Depends on etcd's internal format, and misses a well-formed wrong state |
| Ask a majority of members for every answer | Three Raft writes per confirmation, on the request path |
| etcd's `hashkv` and its startup check | Inconclusive when members are at different revisions or compactions; the startup check passed a diverged member in an earlier trial |
| Compare keys and revisions after each start, and gate the clients (chosen) | No cost per request but two reads of a small file |

The gate is a file with a token, read before and after each request, so that an answer from a newer, unverified process is discarded.
The archives are the second witness: they catch damage that a snapshot has copied to a majority.

With the gate, three campaigns of 30 faults on seeds that had failed gave no violation. Of their rejoins after damage, 18
followed crashes or hangs of etcd, and 10 followed the comparison.

## A damaged row in the archive

The first checks covered the hash chain and SQLite's structure, and the docs listed changed rows as a limit. A campaign
showed that this was no limit but a defect: changed keys in one replica's `decisions` table made its learner apply
submissions twice. The healthy archivers rejected that entry, saw that a peer had applied it, concluded that they were the
damaged ones, and copied the bad file.

Now the derived tables are compared with the entries. Replaying everything costs 4 ms an entry, so the comparison uses
key look-ups for decisions that could still be applied, before the replica serves, and an order-independent sum for the rest.
An archiver discards its archive only if it fails its own verification, or a majority applied the entry that it rejects.

## Without a quorum

`--force-new-cluster` on the best disk was rejected: it drops entries beyond that disk's commit index, which may be
committed, and then runs with one voter. Starting every suspect disk was rejected too: two old ones can elect a leader
before the best one is up. Starting exactly a majority, highest log first, makes that log's vote necessary.

## Creation

A "new cluster" token in each replica's directory would be copied again when a machine is replaced, and would start an
empty voter. So there is no token. Creation needs every replica to answer with no history, and the founders record each
other's random disk identifiers. `cluster init` puts the first entry into each archive, and etcd's log starts after the
archive's head. A restore is then the same code with a longer archive.

## `--storage-only`

A replica can run only etcd and the archiver, for a small machine that completes the majority. It is off by default
because such a replica serves no agents. The recovery tests use it, so that the test is the only writer.
