# Submissions that are sent to a dead replica

## Problem

One failover trial of 40 committed a round late: it had 73 gradients where 75 are required. The
[mirror](pending-mirror.md) saves what a replica already holds. It cannot save what is still on the way to it, and with
delays of 0.5 to 600 s about three quarters of the agents cannot retransmit before their slot closes.

The first guess was that rounds of 125 are too small. Counting the rows showed that their size is fine (75 is four standard
deviations below the mean), and that a dead replica takes 15% of them for a quarter of an hour.

## Options

| Option | Why not, or why |
|---|---|
| Larger rounds | At 190 rows, 105 are required and two thirds of the honest rows leave as thin a margin. The simulator would be a third slower |
| Require fewer than 2f + 1 rows | The filters' medians need an honest majority |
| Wait a second when a round is short | The missing agents learn of the failure after up to 20 minutes |
| Let late agents count in a later round | Attackers would choose to be late, so the bound must grow by a whole round's worth |
| Send every request twice | Doubles the traffic, also where one retransmission does the job |
| Send a submission to two replicas if its retransmission would miss the slot | Chosen, and the only one built |

The wire format and the gateways are unchanged: a submission was always safe to repeat anywhere.

A hedge has no timeout, and neither its reply nor its refusal moves the agent. Otherwise its success, with the higher
counter, would hide the timeout of the request to the dead replica, and a dead *next* replica would drive agents off a live one.

## Results

3,000 real agents and three real gateways in virtual time, with windows of 24 rounds, 600 agents without delay, and
the others on log-uniform links with 2% loss. Two seeds; one replica stops receiving.

| Rows per round | Without | With |
|---|---|---|
| Before | 123, 123 | 125, 125 |
| The first 24 rounds after | 106, 105 | 124, 124 |
| The next 24 | 117, 116 | 123, 123 |
| The smallest round after | 86, 86 | 103, 103, as before the failure |
| Bytes per hour, with a small policy | 2,860 | 3,720 |

At first a hedge was allowed up to half of the budget. An agent on a 600 s link whose address changes with every
request, and which therefore pads its fetches, then used 60 KB an hour, past the 50 KB that its test allows. Hedges now stop at 15%.

The simulator gave its agents one replica address, so they would not have hedged and it would have understated their
traffic. It now gives them three addresses of the same gateway.
