# An offline root signs each server key, and a replacement restarts everything that depends on the key

Closes recorded-15. Supersedes the choice in [server-key.md](server-key.md).

**Problem.** A device trusted one X25519 key for life. After a leak, the only remedy was a restore with a new key and a visit to every
device, and until that visit the old key's holder controlled the device. The same 32 bytes also seeded slots, cookies, stop tokens, the
learner's draws and the metrics token.

**The runbook was still wrong** after its correction to "stop the fleet first". For a leaked recovery key it prescribed a takeover with
`--replace-server-key`, and a new recovery key only afterwards. That takeover seals the new server key to the *leaked* recovery key, in
the old repository's fence. Only the new credentials of the store protected it. The order is now recovery key, certificates, server key.

## How the new key reaches the replicas

| Option | Verdict |
|---|---|
| In the log, wrapped by the old key | Whoever has a leaked backup and can read the log has the new key too |
| In the log, sealed to each replica's TLS key | A certificate rotation or an added replica makes the entry unreadable |
| The command generates it, or derives it from the root | The operator then knows it. An administrator who sets the first root of an upgraded cluster could also unwrap the *old* key, which devices still trust |
| A replica generates it, peers copy it over the replica-only port, and the root signs only the public key | Chosen. The log has its digest. A leaked replica directory needs a certificate rotation first, as it does for etcd |

A replacement is two entries. The proposal allocates the generation *before* the root signs, so an interrupted command cannot leave two
signed keys with one generation, which would pin devices to a key that nobody serves. The replacement needs a majority with the key on disk,
and holds the key sealed to the recovery key. If the only holder dies after the proposal, the command proposes again.

Each generation's entry holds all earlier keys, wrapped by the new one. So one 32-byte file still makes a backup, and no repository's data
key has to be wrapped again.

## How a process changes its key

Re-keying in place would have to clear sessions, pending submissions, waiting exchanges, cookies, the learner's mirror and cached draws,
while the gateway was being rewritten. Instead, gateways and the learner call `os._exit` inside the read that first sees the entry. An
exception would not do: other tasks run before a task group cancels them, and could answer an old-key request from the new head. The restart
costs devices nothing, because at that moment none has the new key.

The slot secret changes two windows later, or an agent could count twice in one window. My first version put that window's index in the
entry, and refused the entry once the window had begun. With windows of 0.2 s it failed in the first live test. The index now
follows from the state at the commit.

## How a device follows

| Option | Verdict |
|---|---|
| An overlap, in which both keys are served | With static X25519, the old key forges any device's requests |
| Learn the root inside the session | The old key's holder could plant a root, and so block the real one. Hence the one-time edit of the provisioning file |
| The gateway answers an old-key request with a hint | It would answer unauthenticated datagrams, and old firmware would pay for them. It saves only the two timeouts |
| A stateless exchange after two timeouts, and hourly | Chosen. 117 bytes each way at most. The study proposed daily; hourly costs about 190 bytes an hour |

The study listed three things to reset: the lease, `highest_version_seen` and the revocation. A forger in the tests found more that block a
device: a `REPLAYED` counter of 2^32 - 1, an `OVERLOADED` delay of 49 days, a sequence number, a `min_valid_version`, a submission whose base
makes every gateway answer `CATCHING_UP`, and an address list that retires every real replica. So both clients rebuild their whole state, and copy
an explicit list: the byte meter, the weights as an unverified base, and five active addresses. C also keeps its submission and history, because
its commands promise at-most-once across repeats.

- **Discarding the weights** was the simple choice, and is the outage: each device would download the whole policy before it acts again. In
  the test with 40 changed blocks, following costs under 5,000 bytes and 3 s at a round trip of 1 s. A forged base fails the digest, and the device
  then fetches from version 0 at once. It used to wait for its next slot, which a flaky test exposed.
- **Discarding the address list** strands a device whose provisioned replicas have all been replaced. Keeping all of it lets a forger leave 140 dead entries.

## What operators see

The preview needs to know which devices have the root. The release does not tell, so a fetch carries four bytes of the root's hash; polls stay at 74
bytes. Two columns, the last head with and without it, also catch a downgrade. Acknowledgements of stops from before a replacement may be forged, so every
earlier device counts as acting until its first request under the new key.

## Separate secrets

They are independent random values, wrapped by the server key. That separates them from each other, and lets the metrics token change alone. It
does not hide them from someone with both the server key and the log. Separate files would not either, since they would share a directory and a backup.
An upgraded cluster keeps its derived values until its first replacement, so that `keys init` moves no slot.

## Under load

`python -m experiments.key_replacement` runs three replicas and the generated devices of `bench scale` on five shared cores. It kills the learner's leader just after the
proposal, and restarts it two minutes after the replacement. Times are for the devices with round trips of up to 20 s.

| | 10,000,000 enrolled, 100,000 online |
|---|---|
| Preview | 0.33 s |
| Session keys derived in advance | 8%; I then ended that step, as `--now` does |
| From the replacement until a device is served: median, 95%, 99% | 113, 198, 225 s |
| Of that, without a lease | 5, 20, 28 s |
| The same without a link delay | 0.09, 10, 12 s |
| Fetch p99, by periods of 10 s, with one replica down | 0.12 to 0.18 s |
| Wrong replies | 0 |

- The command's first proposal was not the one that it signed: the key has generation 2. It needed no operator.
- A derivation costs 80 µs, of which X25519 is most: 13 CPU minutes on each replica at this size. Five cores shared with the archives' verification would have taken 20 minutes.
- This run shows nothing about training. The cluster remembered 1,500,000 online devices, and paused every round before and after.
- The 10 s at the 95th percentile are devices that chose the dead replica, with a new device's timeout. Starting at the replica that sent the certificate would remove them. Not built.
- A real agent at 2% loss asks 1.0 to 1.1 times an hour, at one-way delays of 0.5 to 600 s.

A second run had a fresh cluster of 1,000,000 enrolled and 50,000 online, and the whole preparation. The command took 119 s. In the 280 s after the replacement,
46,549 devices followed, and nine rounds committed nine versions, the first of them late. A timeout ended that run before its summary, so it has no quantiles.

Three defects followed the first version. At niceness 19 the derivation starved, so that the command waited over 30 s for one device; it now has
niceness 10, after the first 10,000 devices. The task that copies keys ended the archiver of a storage-only replica without a key file.
A gradient that was requested before the new key, and returned with a `Policy` that names no key, reached a planner without a schedule and ended a simulated fleet.

## A replacement in 0.8.0

1. A replica generates the key. The others copy it on their internal port, and derive each device's session keys at a low priority. That takes 13 CPU minutes on each replica for 10,000,000 devices, and `--now` skips it.
2. Once a majority has the key, the command signs it, and commits the **replacement**. All other secrets change with it, so give Prometheus the new `cluster metrics-token`.
3. Gateways and learners restart, and ignore the old key. A replica that was down copies the key before it serves.
4. A device gets no reply to its next poll, within 200 s, and asks for the certificate. It ends its lease, and forgets what the old key has told it, and its undecided submissions.
   Its weights remain as the base of a verified update, so it acts again after two round trips.

The first generation after a restore skips 1,000, and after a fork it is at least the Unix time. If devices have a higher one, pass `--min-generation`.
