# sequence-1: a leaked key can use up a device's sequence numbers

Open. It came with the bound on space (journal/decisions/bounded-archive.md). No code was tried. An epoch in each submission's ID would fix it, but not for released firmware, as the review below shows.

An archive keeps at most 64 ranges of used numbers for each device, and closes the smallest gaps beyond that. Someone with the device's key
can halve each of the 63 open gaps, wait until those numbers have joined the ranges, and repeat. After about 15 repetitions and 1,000
submissions, no gap has 4,096 numbers, and every later submission of that device gets `CONFLICT`. Each repetition takes at least a partition,
8.5 hours, and the slots allow 5 rows an hour. Numbers that are spread at random do not do this. Other devices are unaffected.

Release 0.7.0 kept every number, so the same misuse needed 2^32 submissions.

| Fix | Why not |
|---|---|
| 1,024 ranges | The misuse needs 11,000 submissions, but 2,000,000 hostile devices could make each replica rewrite 18 GB in every partition |
| Forget the ranges when the key is replaced | One (device, number) could then be in two versions, which the promise forbids |
| Close other gaps than the smallest | Each repetition doubles the gaps, of which any rule keeps 63. Keeping the largest leaves the most numbers |
| An epoch in each submission's ID | It is the real fix, but changes the wire format and the promise's ID |

Test: `tests/known_issues/test_sequence_numbers.py`.

**Review for 0.9.0: no promise is affected.** Whoever holds a device's key is that device, which is then one of the compromised agents. No submission is applied twice, each refusal is explicit,
and no other device loses anything. The cost is one enrolment under a new name, for a device that needs a new key anyway.

No rule for merging ranges can prevent it: the ranges must cover every decided number, and each midpoint halves a gap. With today's ID, only refusing such numbers can.
A gateway could hold, for a device with 64 ranges, only a number within 4,096 of a range, so that the misuse needed about 1,000,000 submissions. That refusal cannot be terminal, because recording it would split the gap.
Released firmware retries a number until its outcome is terminal, so an honest device that chose such a number would be blocked for ever. It was not built.

An epoch that only the cluster knows, such as the count of the device's keys, would need no change of the firmware. But firmware and histories of 0.8.0 name a submission by device and number alone,
so that is the second row of the table: one such name could be in two versions. No fix keeps both that firmware and that promise.
