# Leaving a dead replica

## Problem

In `bench scale` the leader is killed, and a fifth of the agents send their next fetch to it. With retries, the fetch p99 was
5.3 s against a goal of 0.25. A timeout is the round trip, four deviations and 1.5 s. An agent at that size fetches once
in 23 minutes, so its only samples come from the queues of the start-up storm.

## Options

| Option | Result |
|---|---|
| Hedge a fetch after the smoothed round trip | Not built. The estimate is the inflated one, so the hedge would also wait seconds |
| Report the gateway's queueing time in the reply, as QUIC does | Not built. It changes the wire format, and misses the time in socket buffers and in the load generator |
| Send every planned fetch to two replicas | Not built. It covers a power loss too, but costs about 5 KB an hour on real links, where a retry is in time anyway |
| End the timeout on an ICMP error or a refused connection | Chosen. It costs no bytes, and leaves simulations in virtual time unchanged |

`IP_RECVERR` returns the start of the request that failed. Its nonce identifies the request, and a sender off the path cannot
guess it. The report is still unauthenticated, so it does only what the timeout would have done later: the request keeps its
reservation, and its reply is still accepted.

## Results

`bench scale --gateway-workers 4 --steady-seconds 90`, three alternating runs on an idle machine, with no other change to agents.

| | Before | After |
|---|---|---|
| Fetch p99 with retries | 5.3 s (4.6 to 5.3) | 0.105 s (0.105 to 0.106) |
| The storm's last agent has the policy | 15.9 s (15.7 to 16.4) | 11.3 s (11.3 to 11.4) |

**Loopback flatters this.** Between hosts, Linux sends one IPv4 error a second to each address. With real agents in network
namespaces and a killed replica, 28 of 28 with their own addresses were served within 0.11 s (before: a median of 1.72 s). Of 68
behind one address, as with a carrier's NAT, 25 were. A link that goes down gains almost nothing, so `--silent-failure` measures that case:
5.4 s in one run, as before.

## What went wrong

- **One socket for all replicas.** While an error is queued, the next send fails, whatever its destination. That would have lost
  exactly the hedge that follows a submission to a dead replica. Each replica now has its own socket.
- **Taking that failed send for another ICMP error.** The review showed that an old error then dropped a request to a replica
  that had restarted. The transport now empties the queue before it sends.
- **The budget.** A submission reserves 620 bytes for its replies, and an IPv6 error can have 1,280. Those bytes were always
  received, and are now metered. The reservation was not raised, because that changes every simulated result.
