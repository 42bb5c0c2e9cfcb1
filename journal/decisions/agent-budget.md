# The byte budget, outages and storage

## Problem

The budget must hold over any sliding hour, on a device with no trustworthy clock, that loses power at any time, and whose
replies may arrive 20 minutes late. Counting bytes after the fact cannot do that: the replies are already on their way.

## Decision

A request is sent only if the last hour's bytes, the reservations of all requests in flight, and its own largest reply fit.
The meter is saved before every transmission. After a restart it assumes that no time has passed. A property test measures at
the link, through restart loops, outages, lost policies and changes of address and delay, at budgets from 5,000 to 100,000.

The cost is the reservations. With 30,000 bytes, links up to 200 s keep 0.98 of their slots, but a 600 s link keeps 0.78 (first
version: 0.72), since five fetches in flight reserve a fifth of the budget. Reserving the expected size would recover that and
lose the guarantee, so it stays.

## What the first version got wrong

It passed the simulator's normal runs. These appeared only under the tests' faults. All figures are from virtual time with
the default message sizes, before and after.

| Defect | Before | After | Change |
|---|---|---|---|
| In an outage, every wake-up retransmitted the whole outbox | 182,500 bytes in the worst hour (normal: 22,000); 113,700 on a 30 s link | 5,200; 7,200 | After three failures, only one small probe |
| With a tight budget, routine fetches used up the bytes that a download needed, and kept replacing it | A 4-part update with 20,000 bytes: not done in 4 hours | 17 minutes | No fetch of the latest version while it could not complete a policy |
| The whole policy was saved at every version | 5.8 MB per hour, 51 GB a year on flash | 0.09 MB per hour | Differences from alternating checkpoints |
| The whole download was saved at every part | 63 MB for a full catch-up | 8 MB | Saved every 8 parts |

Found by reading, and covered by tests, but not measured before the fix:

- The meter aged only through saves, and a blocked agent did not save. One that restarted often stayed blocked for ever.
- Replies to the previous process arrive at a closed port, where the carrier bills them and the meter does not see them. A
  restart now counts its reservations as used, 25 minutes later.
- The state was not tied to the cluster. After provisioning for a new one, the saved `highest_version_seen` would have made
  every replica answer `CATCHING_UP` until it had passed the old cluster's version.

A wrong guess: a per-submission backoff should be enough for a path that loses only large datagrams, where probes succeed and
reset the link's backoff. It was not (101,900 bytes an hour), since every new gradient started a backoff of its own. No new
gradient is now requested while one has gone unanswered five times.

## Duplicates

The last 5% of the budget was left for duplicated datagrams. At 10,000 bytes that is less than one of them, and one of 20,000 simulated agents used
10,052. No reservation covers arbitrary duplication, so the guarantee now names its limit: a request reserves two copies of its largest reply and of
the refusal that its own duplicate would draw, and a reply stays reserved once more for a timeout after it has arrived.

Gradients applied per hour, of 5 slots, with 8 agents for 8 hours, 2% loss and 0.5% duplicates, at 0.5 s / 600 s:

| Design | 10,000 bytes | 20,000 | 30,000 |
|---|---|---|---|
| 5% left free | 3.9 / 0.4 | 5.0 / 2.2 | 5.0 / 4.6 |
| Two copies, the second reserved for 25 minutes | 2.8 / 0.2 | 5.0 / 1.5 | 5.0 / 3.8 |
| Two copies, the second reserved for a timeout | 3.5 / 0.2 | 5.0 / 1.5 | 5.0 / 3.8 |
| The same, and a fetch asks for two parts whenever five fit (chosen) | 3.8 / 0.9 | 5.0 / 3.1 | 5.0 / 4.6 |

The loss on slow links came from fetches of one part: an update across a rotation has two, and was stale after a second round trip. Changing the share that
one fetch may reserve (0.14 to 0.45) helped one budget at the cost of another.

With every datagram delivered twice, the worst hour at 5,000 and 10,000 bytes was 7,403 and 12,088, and is now 4,611 and 9,814. Two costs remain: a 200 s link
at 10,000 bytes has 2.7 gradients an hour instead of 3.4, and a full catch-up on a 600 s link takes 2.8 to 3.2 hours instead of 2.7 to 3.1.

## Catch-up

With all 512 blocks changed, the update is 304,000 bytes. Loss is 2%.

| Link and budget | First version | Before the reserve for duplicates | Bytes | Worst hour |
|---|---|---|---|---|
| 0.5 s, 300,000 | 70 min | 67 min | 359,000 | 267,000 |
| 600 s, 300,000 | 3.5 h | 2.7 h | 413,000 | 210,000 |
| 0.5 s, 30,000 | 17.7 h | 15.2 h | 388,000 | 26,900 |

## Steady traffic

A window costs about 125 bytes for the fetch, 175 plus the update for its reply, 590 for the submission and 140 for its reply.
Sending the next block only if the rotation may come within one window of the slot, instead of two, saved 2% (22,800 to 22,300
bytes an hour). Merging the submission with the next fetch would save about 220 bytes, but would add a window to every
gradient's lag, so it was not built. The rest is payload, which the learner's block size and lattice set.

## The exact rules of 0.8.0

The agent sends a request only if that request and two copies of its largest reply fit the budget. Over UDP the budget therefore
holds even if the network duplicates every datagram. It covers ICMP errors, but not further copies or DNS lookups.
Over HTTP the agent can only estimate TCP's retransmissions. With a small budget, submissions leave room for an hourly fetch.

The budget holds across restarts, whatever the wall clock does. Time for which the agent did not run frees budget only once the cluster's rounds confirm it.

While the disk refuses writes, a token bucket limits the traffic. It is empty at each boot and gains 47 bytes a second with the default budget,
so the first fetch leaves 80 to 140 s after the boot. With a budget of 30,000, it takes about 20 minutes.

| Event | Behaviour |
|---|---|
| Power cut | Submissions are saved before they are sent. The listener may receive an outcome twice, but nothing is applied twice |
| Lost or damaged state | The agent recovers its counters and the policy from the cluster |
| Full disk | The agent logs an error and continues in memory. A restart loses the unsaved byte counts, outcomes and versions, and less traffic is allowed |
| `source` or `listener` raises | `AgentRuntime` logs the first of consecutive exceptions, and continues. A `fault` that raises or is invalid is reported as `OTHER`, and None as no fault |
| `source` or `listener` blocks | They run in threads of their own, for which the agent waits at most 10 s. Meanwhile it follows the policy, skips its slots, reports a blocked `fault` as `OTHER`, and queues up to 1,000 calls of the listener, plus every outcome and change of permission. Until `record_outcome` returns, the submission stays saved and no gradient is requested |
| A log handler blocks or raises | Handlers and filters receive the agent's and the controller's records in a separate thread, for which the caller waits at most 0.25 s. While one blocks, the newest 1,000 records are queued, and an exit waits up to 10 s for them. Python's `logging.shutdown` then waits for a handler that still blocks. If no thread can start, they run in the caller's |
| No thread can start | The agent uses the threads that it started with. A start needs one thread, two more with a `source`, one with a `listener`, and one over HTTP. Otherwise it raises `RuntimeError`, and releases the state directory |
