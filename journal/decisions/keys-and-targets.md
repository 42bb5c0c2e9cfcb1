# Commands that lost keys or reached the wrong cluster

**Problem.** Each command of release 0.4.0 was correct alone. Sequences of them were not. One script of commands, run against both
releases on a local cluster, gave:

| Sequence | 0.4.0 | Now |
|---|---|---|
| Two `agents enrol` of 3,000 devices, one output directory | Both failed on each other's staging files | Both succeed; all 3,000 files have the enrolled key |
| The same, two directories | Both succeeded; 3,000 files had dead keys | One fails, and its files are renamed to `.invalid` |
| Enrol after a backup, restore, enrol again | A new key, exit 0 | The device keeps its key |
| `backup restore` while the original runs | Succeeded | Refused |
| `cluster up`, then `training pause`, on a copy | `ready`; the original paused | Both refused |
| Begin a rotation, copy `administrator`, rotate completely | The copy took a backup with the server key | Refused by every replica |
| Back up into a directory with `server-key.x25519.partial` | Refused | Succeeds |

## Concurrent enrolments

A replica already refused an enrolment if an entry after the request's `after_index` had changed one of its devices. But the client took
that index when it sent the write, seconds after it had read the devices. It now takes the index before it reads.

| Option | Verdict |
|---|---|
| The expected key of each device in the request | A replica of 0.4.0 refuses the new field, so enrolment would stop during an upgrade |
| The first index for every request of a large file | Each request would decode all earlier ones: quadratic |
| The replica checks its own request, and the client checks other writers' entries against its unsent devices | Chosen. It needs nothing new from a replica |

## One key, one device

The cluster refuses a key that any device has or had. An index in SQLite would need a new archive format and would forget replaced keys, so
the admin process builds one in memory from the log: 16 MB and 6 s for a million devices on a busy machine, once per process.

Revocation first used that index to find devices that share a key, which 0.4.0 allowed. The first revocation after a restart then took 7.2 s
at a million devices. It now scans the table instead, in 0.5 s.

## Changes after the backup

No restore can know them unless something outside the cluster recorded them.

| Option | Verdict |
|---|---|
| Only a warning | A stolen device works again until somebody remembers its name |
| Start the restored cluster paused | It still serves the revoked device, and the documented procedure would end with a cluster that does not train |
| Public keys saved beside the device file | Covers no revocation or rotation |
| Receipts in the user's home directory | Hidden state, shared by every copy of a cluster |
| Receipts in the `administrator` directory, whose path the backup records | Chosen |

Without any receipt, the restore says what is undone, and key generation needs `--new-devices` for 30 days. For ever was rejected, because
scripts would then pass the option always. One gap remains: a restore cannot tell that it has the receipts of only some operators.

## Simulated agents

The check was in `fleetgrad fleet`, so `bench scale` passed it by. Every simulated run must enrol new keys, so the cluster now checks there. It
also refuses the first real device in a real-time cluster that simulated agents have trained. The client keeps its check for replicas of 0.4.0.

## A copy of a cluster directory

A copy has the original's ports and certificates, and a copy of `administrator` is meant to reach the original. An ID in the directory would be
copied too. The supervisor's lock on its data directory is not: if all replicas have run from a directory and none holds its lock, whatever
answers at their ports is another cluster. A copy made before the first start cannot be told from an administrator's copy, and acts as one.

A backup records its cluster's addresses and authority, and a restore tries a TLS handshake with each replica. That misses a backup of 0.4.0 that
was never extended, and a cluster whose certificates were rotated twice since the backup. Refusing on any listener would also refuse an unrelated cluster.

## Repeated rotations

Repeating the first step reused its authorities, so that it was idempotent. But an operator repeats it exactly when something has leaked since.
Each run now creates new ones, and signs each replica authority with its predecessor, so replicas at any stage accept each other. A test
interrupts a rotation at each of its syncs, runs a complete one, and finds none of the earlier certificates.

## Files that the operator copied

`scp` does not sync. The supervisor now flushes the configuration, the credentials, the first archive and their directories before etcd starts.
The test checks which paths are flushed; the power loss itself was not repeated.
