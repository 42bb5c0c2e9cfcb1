# sequence-1: a leaked key can use up a device's sequence numbers

Open. It is the price of bounded space (journal/decisions/bounded-archive.md).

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
