# The gateway decides every request in a batch, and a native library moves the datagrams

This replaces the last part of [gateway-request-path.md](gateway-request-path.md).

## Problem

A worker served 14,540 requests a core second against a goal of 50,000, and a catch-up took 1,120 µs against 200. A poll's profile was flat,
with 116 calls, so a native module alone had reached only 15,350. **Both goals are still missed.**

## Result

Two virtual cores of an Intel Xeon ran the generator and three replicas. The machine's other 30 cores were saturated, at a load of 80 to 157,
and the unchanged gateway was a fifth slower than in the earlier entry. No run had a quiet machine.

| `--requests 40000 --online 10000`, alternated, seeds 1 to 3 | Before | After | After, default size, one run |
|---|---|---|---|
| Requests per core second | 11,860; 9,950; 11,690 | 24,510; 24,030; 26,240 | 32,900 |
| Poll, µs | 45; 49; 41 | 15; 13; 15 | 16 |
| First contact, µs | 74; 85; 70 | 47; 53; 54 | 45 |
| Catch-up, µs | 1,510; 1,710; 1,470 | 890; 970; 780 | 680 |
| The first catch-up from each base, µs | 4,840; 5,120; 4,690 | 5,230; 5,540; 5,120 | 4,980 |

The last row became 8 to 9% worse. Such a request uses up its time slice, so it pays for a whole batch's array operations.

Overload, from `experiments/gateway_overload.py`, with fetches only and no reader of the replies:

| Offered a second | 25,000 | 35,000 | 45,000 | 190,000 |
|---|---|---|---|---|
| Served | 25,600 | 32,800 | 29,100 | 31,500, or 96% of the peak |

An earlier run served 29,700 of 30,000, 28,900 of 40,000 and 38,600 of 170,000. The worker stops reading at 18,000 waiting requests, so the excess costs it nothing.
Latency under overload, and competing processes, were not measured. On loopback the sender pays for the dropped datagrams; with a network card, some core of the replica would.

## Design

- **Sessions are rows.** The replay window and the token bucket have closed forms over a sorted batch. A loop over the repetitions of a device would have let one device force thousands of passes.
- **A header is read on arrays, and each distinct body is decoded once** by the one existing decoder. Parsing in C or NumPy would have made a second decoder.
- **Permissions, stops, refusals and contacts are columns.** Each distinct reply is encoded once, and sealing fills in the cookie.
- **Lookups stay scalar:** outcomes, sequence recovery, and the choice of an update. They are timed for each row, which keeps the fair queue's charges.
- **An update is one buffer.** The library cuts, numbers and seals its parts, and sends a request's parts with `UDP_SEGMENT`.
- **The simulator suspends a member at its request,** runs the others, and answers them together. For 0.4 hours of `small.toml`, its JSON report is byte-identical, in 161 CPU seconds against 165. Other scenarios were not timed.

## Each step's gain

Single runs under a sampling profiler, at different sizes, so differences under a tenth are noise.

| After | Requests per core second | Size |
|---|---|---|
| No change | 11,540 | 40,000 |
| Admission and polls on arrays, and the library | 18,810 (without the profiler); 17,870 | 40,000; 300,000 |
| Fetches by column, updates as buffers, and polling the archive every 50 ms while nothing waits | 19,290 | 100,000 |
| The cipher's AVX-512 build, classifying each exchange once, and batches of 1,024 | 26,600 | 100,000 |
| Cookies without a confirmation, and slices sized by weight | 27,660 | 100,000 |

Of the last 36 µs, sending takes 4.3, sealing 3.9, opening 1.4 and receiving 0.9. So 50,000 a second would leave 9.5 µs for Python, which takes 26.
That is flat again: lookups 4.8, encoding 3.5 and decoding 2.3 lead. A catch-up's 38 datagrams need about 125 µs of cipher alone, so 200 µs needs smaller updates.

## The compiler and the cipher

| Option | Why not |
|---|---|
| An extension module, built with `cc` | It needs a compiler and Python's headers, which the README does not require |
| PyNaCl's libsodium, by address | 1.7 to 2.0 µs for a part, but `nacl._sodium` is private |
| PyNaCl's public functions | 6.9 µs for a part. Agents now use them |
| The system's libsodium or OpenSSL | The first is no prerequisite, and the second has no XChaCha20 |
| Our own ChaCha20 and Poly1305 | A well-kept library is better |

So `ziglang` is a build requirement, and its standard library has the cipher: 4.05 µs for a part with SSE2, 2.85 with AVX2 and 2.27 with AVX-512.
The library is plain C behind `ctypes`, so one wheel serves every Python. `pip install` from a git URL took 21 s with no compiler on `PATH`.
The costs: the compiler takes 400 MB during the build, its version is pinned because Zig changes, and the wheel is for x86-64 with glibc 2.28.
I know of no audit of Zig's cipher. A test compares each of its three builds with libsodium at every size.

## What it costs

**A batch of one request takes 280 µs for a poll, 530 for a fetch and 720 for a submission,** against 16, 48 and 73. I had guessed 130.
Only tests and nearly idle workers pay that. The gateway now takes 8.0 of the 17.6 s of 100 short fault schedules, and `test_rollback.py` is 7% slower.
A scalar path for them would have been a second copy of each decision.

## Wrong guesses and defects found

- Zig compiles `__builtin_cpu_supports`, but nothing initializes its table. The library silently used SSE2, at 7 µs a part, until the profile showed it.
- The lookups' slice first began before the classification, so most rows were classified and prepared repeatedly.
- I expected the first step to reach the goal. Fetches are a fifth of the requests, but were most of the remaining time.
- The fuzzer found that an empty datagram after a full one was merged into its segments and lost. The gateway sends none.
- The comparison with the old gateway found that I had dropped a refusal, with its stop, to a key that was just replaced.

## Checks

`experiments/gateway_equivalence.py` compared replies, counters, contact records and candidates with those of the scalar gateway, whose commit no longer exists: none of 86,127 lines differed in 40 seeds. It now compares with any later commit.
Its fleets are not sampled. Intended differences are that an empty update has one parity part, that a fetch's short last part has the same slots and sections as its full ones,
and that the live worker sends a cookie without a confirmation or a contact record.
The C code passed 15,000 fuzzer iterations under AddressSanitizer and UBSan, with libsodium in place of the Zig cipher, and the shipped library 20,000 without sanitizers.

## Changed tests

| Old | New |
|---|---|
| `test_prepared_answers_are_unchanged_and_invite_only_the_answered_agents` | `test_answers_of_a_batch_are_unchanged_…`, which leaves rows out with `limit_rows` |
| `test_other_tasks_run_between_slow_datagrams` | `…_between_full_batches`: the bound is now a count |
| `test_other_tasks_run_between_slow_admissions_and_answers`, `…_the_acknowledgements_of_a_round`, `test_defect_in_one_answer_…` | The same assertions. The delay or defect is in a key derivation or a lookup |
| `test_record_that_was_read_before_a_revocation_is_not_used` | `…_is_revoked`: a record becomes a session at once |
| `test_key_rotations_leave_no_session_behind`, and the cache bounds of updates | They count rows and parts instead of objects |
| The seeded bugs, and the gateways of 0.7.0 in agent tests | They patch the new classes |
