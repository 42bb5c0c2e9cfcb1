# The log is stored in one create-if-absent sequence, and names its own repository

**Problem.** A restore guessed the history from receipts, and lost or reversed confirmed changes (variant-4, chain-2, copies-2 and others). Different histories left the same evidence.

**Sequence.** In an earlier model of 10,000 schedules, one sequence for segments and fences lost no confirmed write. A separate fence object lost one in 569 schedules,
and confirming a repeated command without an upload in 6,551. So a confirmation takes no index: it covers the head, and thereby whatever a command has read.

| Choice | Rejected, by reasoning unless a number is given |
|---|---|
| The log names the repository | `replica.toml`: release 0.7.0 refuses unknown keys, and replicas could disagree |
| One data key encrypts everything. It is sealed to the recovery key, and wrapped by the server key | Sealing only secrets: the rollout key is inside hashed entries. Sealing objects to the recovery key: replicas could not read history back |
| A command confirms once, after its output | Waiting in each write: a hung store would delay every batch of a revocation by 8 s |
| Empty witness objects | Nothing else shows that the last object is missing, and a deleted fence would readmit the old cluster. A mutable head can be overwritten by an older one |
| Keys in three levels, and bisection | A flat listing of 5 million objects takes 5,000 requests. A lookup among 1,200 objects takes at most 20; 5 million need about 31 by calculation |
| Every archiver uploads, and all but the last writer wait one round | An elected uploader may be the one replica that cannot reach the store |
| The last contact is a local file that gateways read | A log entry for an outage: a cluster that restarts after days grants leases before that entry commits |
| The default is a numbered directory beside the cluster's | Inside it: a takeover would keep writing into the directory that the operator deletes next |
| `cluster init --hosts` without a URL uses that default, and warns | Refusing breaks a documented command. An absent directory is unreachable, so nothing is confirmed falsely |

**Measured** once, with MinIO on loopback and 5 paused rounds a second: the lag was at most 1 entry in 59 samples, and 15 confirmations took a median of 59 ms, and at most 101 ms.

**copies-2.** A clone that has the store's credentials is indistinguishable from production, so the first writer wins and the other is fenced. With the default directory,
`cp -r` would thus fence the original. The link therefore records a one-machine cluster's directory, and a copy does not write while the original exists.

**Wrong guesses.**

- `apply_entry` first refused every successor of `Fenced`, which would also refuse a restore of that log. `validate_entry` does it now.
- A new cluster first kept its source's repository whenever it kept the server key. About 240 restore tests failed. Only a takeover's entry keeps it now.
- Reading the URL through a read-only connection left SQLite's `-wal` and `-shm` files in a replica's directory, which an existing test found.
