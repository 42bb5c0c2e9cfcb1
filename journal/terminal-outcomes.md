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
add to the log this way. Only `conflict`, `revoked` and `malformed` are derived, each from facts that cannot change.

A base version above the head is not terminal, because that version will exist later. It gets `catching_up`.

## A defect that the fault simulation found

A request keeps its session while it waits for the head confirmation. If an enrolment evicted that session and a
revocation followed within the same wait, the revocation missed the evicted object, and the device got `pending`
after `revoked`. The independent fault simulation hit it in 4 of its schedules (13024, 14034, 14138, 15148).
The gateway now resolves the session again when it answers, which also drops a request sealed with a key that
was replaced in between.

## Restores

An epoch counter in the version number fails when one backup is restored twice: both restores pick the same
epoch. Version numbers jump to the Unix time in milliseconds instead. Rounds are longer than a millisecond, so no
earlier epoch can have reached that number, unless the restoring machine's clock is far in the past.
