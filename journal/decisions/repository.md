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

## The objects of 0.8.0

| Key | Content |
|---|---|
| `repository.json` | The format version, and the **data key**, sealed to the recovery key |
| `log/000000/000/000000000000`, and so on | One hash-chained sequence, written by create-if-absent and encrypted by the data key with XChaCha20-Poly1305 |
| `snapshots/INDEX`, `parts/…` | A snapshot: the list of its parts, which are named by their content and shared among snapshots |
| `policies/INDEX` | The coefficients at the end of a pruned partition |
| `skips/INDEX`, `history/INDEX`, `completed-skips/INDEX` | The log skips to that index; the parts of a skipped partition; all are copied |
| `witness/…` | An empty object for each log object that a confirmation relied on, so that a missing last object is detected |
| `forks/VERSION` | The repository of a fork, in plain JSON |

A log object is a **segment** of up to about 4 MiB of entries, a **skip** to the snapshot with which a new repository starts, or a **fence**, with which a restore starts the next **epoch**. A cluster appends only to its own epoch and its own entries.
Uploads and fences thus compete for one key, and every confirmed change precedes the fence.

Each object has the replicas' addresses, and its last index and version, so a bisection finds any entry. A fence and a replacement hold the server key, sealed to the recovery key.
The log holds the URL, and the data key wrapped by the server key. The keys of certificates and the store's credentials are in neither.

- Nobody overwrites a running etcd's write-ahead log in place, or replaces a segment within 0.5 s of its creation. Any other replacement costs that disk its vote.

- A clone of the replicas that has the store's credentials, and writes first, becomes production and fences the original. On one machine,

  a copied cluster directory cannot write while the original exists.
