# The gateway caches catch-ups and keys, draws slots on arrays, and still decides one request at a time

## Problem

The goals were 50,000 requests a second and core, 200 µs for a catch-up after 3 to 19 hours, and 1,500,000 reconnections in 30 s.
The prototype's 96,000 a second was for fetches of one part. Nothing measured a real worker under a fleet's real mix, so `bench gateway` came first.
The first two goals are **missed**, and the third was not run.

## The benchmark

An honest device sends 18 polls, 2 fetches and 0.24 submissions an hour, and returns every two hours. That is a first contact and a catch-up.
Hostile devices send a fifth of the operations, each twice. The numerator is the worker's own count, so lost datagrams cannot raise it.

- My first version waited for the rate limit. A block has 897 values, and its delta about 860 bytes, so a catch-up has 38 parts on average.
  After 18 hours it has over 64, which is the whole token bucket. The benchmark now stops at 18 hours.
- Its rounds have 20 rows. With 3,000, an uncached catch-up reads larger entries and costs more.
- Submissions do not wait for their round. The benchmark commits them and queries their outcomes.

## Result

`bench gateway --requests 40000 --online 10000`, on two virtual cores of an Intel Xeon, which also ran the generator and all three replicas.

| Three alternated runs | Before | After | With the native module |
|---|---|---|---|
| Requests per core second | 6,370; 6,160; 5,730 | 14,540; 14,780; 11,330 | 17,330; 15,350; 14,930 |
| First contact, µs | 168; 156; 177 | 65; 65; 83 | 46; 59; 57 |
| Poll, µs | 56; 63; 64 | 35; 40; 46 | 30; 33; 35 |
| Catch-up, µs | 5,080; 5,080; 5,350 | 1,090; 1,120; 1,510 | 1,200; 1,120; 1,120 |
| The first catch-up from each base, µs | 5,040; 5,430; 5,620 | 4,030; 3,880; 5,310 | 3,910; 4,260; 4,190 |

The times include the worker's idle polling while the generator checks replies. That share was not isolated. Catch-ups are still over a quarter of the mix's time.

## Each change's gain

In µs, without sockets, for 1,500 devices, in one run beside other load. Differences under a fifth are noise. A fetch has three parts.

| After | First contact, with a derivation | Poll | Fetch | Submission |
|---|---|---|---|---|
| No change | 195 | 65 to 78 | 210 to 222 | 258 |
| Calling libsodium without PyNaCl's wrappers: 5.2 to 1.4 µs for a poll, 6.9 to 2.1 µs for a part | 187 | 34 to 35 | 169 to 210 | 210 |
| Caching the bodies of polls and their replies, the header of a fetch's parts, and the rollout threshold | 128 | 28 to 37 | 140 to 142 | 164 |
| Drawing the slots of 256 requests on arrays | 128 | 22 to 27 | 68 to 69 | 91 |
| Keeping the cookie, and no fair-queue clock for polls | 106 | 18 to 22 | 58 to 65 | 76 |
| A native module, not adopted | 99 | 16 | 48 to 54 | 76 |

The first row ran in a busier moment: the cipher explains only about 8 µs of the poll's first difference.

**Catch-ups.** An update depends only on the block digests of its two versions. The worker keeps those for 3,072 versions, and joins cached deltas.
Caching the coefficients instead is unbounded: fetches of old versions can evict the archive's shared blocks, after which each version holds a whole policy.
Each base is still rebuilt once by each worker. The check that the base exists read and hashed its entry, so it now runs only before coefficients are read.
The floor for 38 datagrams is about 210 µs of cipher and kernel time, so 200 µs needs segmentation offload or smaller updates.
The cache of whole updates holds about 860 catch-ups. With 1,920 in flight, each of their five requests joined the deltas again.

**Keys.** The X25519 exchange takes 59 µs, and a record of the shared table a read and a hash. A tag on each record makes the file a pure cache.
A column of the device table would have needed that table's checkpoints and a single writer. Keys in the archive would have reached every backup.
Workers derive only while they are nearly idle, at a quarter of a core: 10,000,000 devices take about 10 CPU minutes and 720 MB on each replica.

## What was not adopted

**Deciding on arrays.** The profile of a poll is now flat: 116 calls, of which the largest function has 9%. Only arrays can remove that.
But the simulator passes one request at a time, and the draw of one agent's slots showed what NumPy costs there: about 70 µs.
Each decision must exist once, so the simulator has to batch its arrivals first. Sessions would then become columns.

**The native module** receives and sends with `recvmmsg` and `sendmmsg`, and opens and seals with PyNaCl's libsodium, through the stable ABI.
I had expected system calls to dominate, but `sendmsg` and `recvmsg` together take 3.9 µs. Beside scalar decisions, the module saves 4 to 10 µs of a request,
and makes a C compiler and Python's headers a requirement of every installation from source. It pays once the decisions are on arrays.

**Not tried:** `UDP_SEGMENT` for the eight equal parts of a reply, which needs no native code.

## Changed tests

`test_unknown_agent_ids_are_dropped_with_one_query_per_batch` expects one lookup for a first contact instead of two.
`test_record_that_was_read_before_a_revocation_is_not_used` covers what the second lookup was for.
