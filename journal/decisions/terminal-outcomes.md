# Terminal outcomes are lookups in the log

## Problem

Every retry of a submission, on any replica and at any later time, must get the same terminal outcome, and the
archive must stay under 15 GB per year: about 14 KB per version, or 38 bytes per submission.

## Options

1. **A high-water mark per agent.** Constant memory. Rejected by reasoning: UDP reorders, and a slow link has
   about twelve submissions in flight, so number 5 can be decided before number 4 arrives. A mark either refuses
   honest work or forgets old outcomes.
2. **A ring of the last 16 outcomes per agent in memory.** 272 MB per process for a million agents, and an old
   retry gets no answer.
3. **A back-pointer from each manifest record to the agent's previous one.** About one byte per record, but a
   query for sequence 1 walks the agent's whole history, which an attacker can ask for again and again.
4. **An SQLite index (agent, sequence) -> entry, with the digest and outcome only in the entry's manifest.**
   Chosen. The manifest is sorted, delta-coded and compressed by byte plane; the 8-byte digest is most of it.
   The primary key also makes the archive itself reject a log that decides a key twice.

## Stale is recorded, not derived

The first design answered `stale` at the gateway, from the committed minimum base version. That is safe, since
the minimum only rises, but it is not stable: the same key can later be applied with another digest, or the
device can be revoked, and the retry would then say `conflict` or `revoked`. So a stale submission waits for its
slot like any other and is refused by a log entry. Slots and a cap of four per agent bound what an attacker can
add to the log this way. Only `conflict` and `revoked` are derived, each from facts that cannot change.

Until 0.4.0 `malformed` was derived too, from the payload. A query has no payload, so it got `unknown`, or `conflict` once the number was
reused, and the checker was given an exemption instead of the protocol a fix. Refusing the whole request would have been stable, but agents
in the field then stay silent for an hour and never drop the submission. It is now recorded like `stale`. The price is that a firmware
developer waits for one slot to see the error.

A base version above the head is not terminal, because that version will exist later. It gets `catching_up`.

## A defect that the fault simulation found

A request keeps its session while it waits for the head confirmation. If an enrolment evicted that session and a
revocation followed within the same wait, the revocation missed the evicted object, and the device got `pending`
after `revoked`. The independent fault simulation hit it in 4 of its schedules (13024, 14034, 14138, 15148).
The gateway now resolves the session again when it answers, which also drops a request sealed with a key that
was replaced in between.

## Sequence numbers that a misused key has taken

Recovery continued after the highest decided number. One submission under 2^32 - 1 therefore disabled a name for ever, even with
a new key, and an honest device whose key was copied followed the number up by itself. Options:

- **Refuse a large jump.** The protocol allows gaps, a restore from backup creates honest ones, and names that are already
  exhausted would stay so.
- **Start anew with each key.** The key of at-most-once application would change, and with it the manifests.
- **Report a number that free ones follow.** Chosen. Nothing needs the numbers to rise: safety rests on each being decided once.
  The gateway walks down from the top to the first run of 2^20 free numbers, which for an honest device is its first step. Agents of
  release 0.1.0 recover too, unless their own saved number is exhausted.

The test of this found the same fault in the request counter: the gateway forgets it with the old key, but the device had adopted
the misused value and ran out again. A saved counter above 2^31 now starts from 1. It also found that an agent with an exhausted
counter retried without backoff, and that its lost probes reserved 278,000 bytes, which a restart then counted as used.

## Restores

An epoch counter in the version number fails when one backup is restored twice: both restores pick the same
epoch. Version numbers jump to the Unix time in milliseconds instead. Rounds are longer than a millisecond, so no
earlier epoch can have reached that number, unless the restoring machine's clock is far in the past.
