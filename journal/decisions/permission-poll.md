# Devices poll for their permission every 200 s, in passes over the replicas

Permission travelled only with a fetch, which is hourly when slots are rare. A NAT that forgets a mapping after 30 s rules out a push,
and keeping the mapping open would cost 144 datagrams an hour.

| Question | Chosen | Rejected |
|---|---|---|
| Format | A request flag, and a reply of 55 sealed bytes without a schedule | A new message version: 0.7.0 would answer `INCOMPATIBLE`, whereas it serves an empty request and so still delivers a stop. An ordinary reply: 24 slots cost a hash and 43 bytes |
| Interval | 200 s minus the round trip, at least 100 s | A fixed 120 s: two thirds more requests from the nine devices in ten that can retry in time |
| Retries | One pass over all replicas in each interval | The backoff of fetches: after a long outage it is 240 s for each replica, so the one survivor that knows a stop is found after up to 20 minutes |
| Replica | The last that served; the next one while a poll is unanswered | Always rotating, which puts every device in every gateway's session cache. Never rotating on a slow link, which loses a whole round trip at a dead site |
| Renewal | Each poll renews and is recorded | Renewing on request: fewer records, but a raised share or a shortened lease would wait for a fetch |

A poll replaces the separate acknowledgement. Any served request postpones it.

## Delay

`docs/rollout.md` has the results. A device with a delay above 300 s cannot meet the first limit, so 98.3% is the most that this mix allows. A uniform mix of the slow tenth would allow only 94.9%.
A first live run of 600 devices gave 94.7%, but its clock started before two replicas were killed and the command found a leader, at ten times real time. It now starts at the commit.

## Cost

`experiments/poll_cost.py`, three runs on a busy core, without sockets: a poll takes 39 to 55 µs, an empty request 59 to 69, a fetch 64 to 83 and a query 77 to 95. A quarter of a poll is
PyNaCl. 3,000,000 devices send about 17,000 polls a second. That load was not run, and it exceeds the 250,000 sessions that a worker caches unless there are 12 workers.

`experiments/agent_traffic.py 8`, always online at the shortest window: 28.9 KB an hour at a delay of 0.5 s, 39.8 at 10 s, and 43.7 to 44.6 from 60 to 600 s.
Sessions on a 600 s link applied gradients in 84.0%, 87.2% and 87.5% of the windows with polls, and in 83.6%, 87.5% and 86.9% without.

## What failed

- Polls every 100 s took a link of 600 s with changing addresses to 54.7 KB an hour, above the limit of 50. Such a link cannot meet 300 s anyway, and
  has 300 s plus its delay for three attempts, so its interval is now up to 300 s.
- In a sampled fleet that link used 15.6 KB, above the limit of 14, because it sent each fetch twice. A fetch for a placeholder slot now has no copy, which gave 9.1 KB for two devices over six hours.
- Saving the session before each poll wrote 338 KB in two hours, against a limit of 304. A save now counts the next three polls in advance.
- With a budget of 20,000 bytes, polls slowed a download from 5.4 to 8.5 hours. A device that cannot act until that download ends now leaves it a small budget.

## Changed tests

| Test | Change |
|---|---|
| `test_catch_up_over_all_blocks_stays_inside_the_budget`, last case | The budget is 33,300 instead of 30,000 bytes, which adds an hour of polls. With 30,000, two gradients were applied 2.3 hours after the catch-up, against 1.8 without polls and a limit of 2. Another seed took 2.2 without polls |
| `test_fast_link_leaves_a_silent_replica_within_a_second` | The address changes at the fetch, because a poll would renew the cookie first |
| `test_refused_hedge_does_not_move_or_suspend_the_agent` | It ignores the replicas of polls |
| `test_acknowledgement.py`, the auditors of `test_lease.py` and `test_rollback.py` | They also read polls and their replies |

## Measurements for 0.8.0

In these runs two of five replicas fail at the command, 2% of the packets are lost each way, and the carrier's NAT forgets a mapping after 30 s.
One-way delays are log-uniform: 0.5 to 10 s for nine devices in ten, and 10 to 600 s for the others.

| `python -m experiments.stop_latency` | Median | 95th percentile | Within 300 s | Within 300 s plus the round trip |
|---|---|---|---|---|
| `virtual 2000 11`: worst of a stop, a revocation and a rollback | 109 s | 212 s | 96.9% | 99.85% |
| `live 1000 10 stop`: five replicas on three shared cores, at ten times real time | 115 s | 211 s | 97.0% | 100% |
