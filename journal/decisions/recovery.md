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

## The exact rules of 0.8.0

To **rejoin** is to delete etcd's directory, join under a new identity, and vote only after catching up. It needs a quorum among the
other replicas, and a failure at any step costs only the rejoining replica's vote. Replicas rejoin one at a time; one that stalls for 10 s, or whose disk hangs for 15 s, loses its turn.
The removal of a member is first decided by a compare-and-swap in etcd, and any supervisor completes that decision before the next. So a pause of any length
cannot change the size of the quorum. While etcd is over its quota, a rejoin waits until the archivers have freed space.

| Failure | Response |
|---|---|
| A process dies or hangs for 30 s, or etcd hangs for 15 s | The supervisor restarts it, with or without a quorum |
| At intervals below 5 minutes, etcd crashes or hangs five times, or twice without serving in between | The replica rejoins if a write commits without it. It keeps its directory until it has caught up, and returns to it if the others lose their quorum |
| No majority responds to etcd's leader within the election timeout (at most 0.65 s) for 4 s, but the others reach each other in a quarter of the election timeout (at most 0.5 s) | The leader's supervisor pauses its etcd for three election timeouts, so that they elect another |
| etcd's leader takes over 0.1 s to sync a write, and a majority of the replicas takes at most half as long | After about 8 s it transfers the leadership to the fastest of them. Each transfer in the last ten minutes doubles the time for which it measures. If most disks take 0.4 s, eight times the limit, requests and commands are refused |
| A member's log stays behind another's and unchanged for 5 s, as on a hung disk | No supervisor counts it as a voter or as the leader. Its own restarts it 15 s later, if the others can serve |
| A replica receives a large backlog or entry over a slow link | It serves once it has the whole backlog. While etcd receives at least 10 KB/s, its supervisor waits 5 minutes for the log to advance before a restart, instead of 15 s. etcd's leader may queue copies of a message. Below 600 KB/s, the supervisor discards them by resetting the connections. Catching up takes at least several times as long as the backlog's transfer: 150 s for 18 MB at 400 KB/s. On a slower link, or while writes continue, it has no bound: 2 MB at 40 KB/s took over 400 s, as did 3 MB at 100 KB/s with writes of 10 KB/s |
| All replicas lose power | Service resumes when a majority is back |
| A disk is empty, old or damaged | The replica repairs its archive from a peer and rejoins |
| A replica has another replica's disk, or a copy of it | It rejoins once the others have a quorum. Until then etcd's files stay unchanged, so swapped volumes can be swapped back |
| An archive fails its verification, or has an unreadable sector | It becomes `damaged-archive-*` once a peer's copy has passed the same verification. While there is no such copy, the replica is `degraded` and serves the rows that pass their own checks, and its archive does not count for trimming etcd. If all archives stay damaged, restore |
| A disk is full | The replica stops voting until 144 MB are free |
| etcd has the wrong version | The replica keeps its log and waits for you to install the right one |
| A replica's server key is damaged | The replica neither votes nor serves. Copy `credentials/server-key.x25519` from another replica or a backup, and restart it |
| No archive can apply a committed entry | Agents are refused. Upgrade if a newer release wrote the entry, and otherwise restore |
| A majority of disks is lost | The cluster refuses to start, because a committed entry may be gone. Restore it |

If a running replica's write-ahead log is renamed or becomes inaccessible, etcd stops and `detail` names the error.
If the others have no quorum because one is down, put the original files back, and it resumes. Do not restart the replica first, because it then waits for a rejoin.

If too few disks pass to form a quorum, the supervisors wait until all of them answer. For a machine that will not return, move its replica.
A disk is **complete** if it has every entry that is on any disk and may be committed. Complete disks then start as needed, and so do fewer than a majority of the others,
highest log first. Every election thus needs the vote of a complete disk. An incomplete one that cannot start, as with a damaged database or a full volume, gives its turn to the next.

### A damaged server key

The key's digest is in `replica.toml` and in the archive, and so in every backup. A replica, a backup run and a restore refuse a key that differs.
If no intact copy is left, restore with `--replace-server-key`. It is refused after an update of `environment.name`, unless you pass that name with `--trust-environment`. Files from before release 0.7.0 have no digest, so other evidence is used:

| Who | Compares the key with |
|---|---|
| A replica | Those of its peers. It waits unless more replicas have its key than another |
| `agents enrol`, `agents rotate-key`, `backup create` | Those of all replicas that answer. The backup then records the digest |
| `backup restore` | `endpoints.json` in `PATH` or beside an operator's `administrator` directory. Without it, nothing verifies the key |

### Data of another cluster

`cluster init` and `backup restore` give the cluster a new random `cluster_id`, which is in `replica.toml`, the archive and the data directory's
`marker.json`. They write the archive as `data/initial-archive-ID.sqlite`, so copying a replica's directory over an earlier one overwrites no data.
The supervisor compares the IDs before it starts any process:

| The data directory has | Response |
|---|---|
| This cluster's data | The replica continues, and discards an initial archive that was copied again |
| Another cluster's data, and this cluster's initial archive | The archive, etcd's directory, the marker and the device reports move to `data/other-cluster-TIME`. Only you delete them |
| Only another cluster's data | The replica exits. Rename the data directory, and copy the replica's directory again |

A cluster that a release before 0.7.0 created or restored has no ID in `replica.toml`, and takes it from the archive. Such a replica exits if its
archive was copied among another cluster's files, or if a majority of replicas have another cluster's data.
