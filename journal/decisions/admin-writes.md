# Administrators' writes, bulk enrolment and backups

## At most once

A pause looks idempotent, but is not. A client times out on a frozen replica and succeeds on another; the operator
resumes; the frozen replica wakes and pauses again. A repeated rollback makes two versions.

The client therefore sends a random commit ID and the head index that it read first. The server searches the
entries after that index for the ID, and appends by compare-and-swap on the head that it searched. This needs no
table and no expiry. It left one hole: a write that changes nothing leaves no ID to find. So pauses and settings
are always recorded. Enrolments cannot be, or a repeated file would grow the log by 100 MB; a late one is refused
if a later entry names one of its devices. Revocation is permanent, so a repetition is harmless.

## Sharing the log with rounds

Either side can starve the other, since both race for the next index. Writes are limited to 512 KB and wait while
a round is due. The learner reuses its step if only enrolments came between. A write reuses its entry if only
rounds came between; that was added after 12,000 devices were slow to enrol beside 0.2 s rounds, and was not timed
alone.

## A million devices

Three replicas and the client on four busy cores, with 1.5 s rounds. These are single runs, and the machine was
busier during the first, so the per-stage figures below, taken side by side, are the better evidence.

| | First version | Now |
|---|---|---|
| `agents enrol` | 105 s | 52 s |
| Worst round close to commit meanwhile (empty rounds) | 0.97 s | 0.15 s |

| Change | The stage that it affects, alone on one core |
|---|---|
| Enrol in agent ID order. In file order, each entry of 5,000 rewrote most pages of the ID index | Applying: 30.6 to 10.2 s per replica. Sorting and worse locality cost 7 s, once |
| No cyclic garbage collection in the command | Checking rows: 10.5 to 5.6 s |

Keys are checked against the five small-order coordinates instead of by a scalar multiplication each; a test
compares that with libsodium. Eight threads write provisioning files in 1.0 to 1.3 ms each, and one in 1.6 to 2.1.

## Backups

| Option | Why not, or why |
|---|---|
| Stream an SQLite snapshot | Not built. The fastest first copy, but it needs the archive's size free on the replica, copies all of it each time, and copies any damage |
| Store the entries only | Not built. Small, but moves the replay to the restore, when time matters most |
| Apply the entries to an archive on the client | Chosen. Verified, incremental, resumable, and it fails over |

The cost is the first run: 111 s for a week, against 4 s for an increment and 14 s for a restore. We guessed that
SQLite's 32 MB cache was the bottleneck. With 256 MB it took 102 s, which is noise here, so that was reverted.

That is 1.6 hours per year of history, so the first run now copies a file after all. Two objections no longer held:
the archiver streams its live file without a second copy, and the client verifies the file before it keeps it. Later
runs still apply entries. On the same week, alternately and once each, the first run took 66 s before and 6.5 s after;
nearly all of the rest is the verification. A million devices and no history got slower, 12.5 s to 20 s, because
their rows are now verified too. The first run can no longer be resumed.

`cluster` and `backup` imported SciPy and aiohttp for every command. With imports inside the commands, `cluster status`
fell from 1.9 s to 0.7 s, an increment of a backup from 1.6 s to 0.6 s, and `cluster --help` from 1.3 s of CPU time to 0.2 s.

The backup includes the server key. Keeping it out would be tidier, but a backup without it restores a cluster that
no device can talk to, and an administrator can already steer the policy by enrolling devices.

## Monitoring on demand

Evaluation and per-label counts run only when scraped or viewed, so an unwatched replica spends nothing. The label
census scans every device: the first scrape took 3.7 s at a million and the next 0.02 s. It reruns only after an
administrator's entry, for at most 2% of the time. The first return alert compared a 15-minute mean with the day's
best, and its rule test showed it firing on a healthy run whose gain was still rising.

## Concurrent commands in 0.8.0

A stop, pause, revocation or quarantine is never refused because of another write. A positive share, `resume`, `release`, `rollback` or `configure`
is refused if it would undo an entry that was committed after the command began, however late its request arrives. So is an enrolment
that would move a device out of such an exclusion. For the time until the first replica answers, this depends on the machines' clocks, to within 1 s.
