# budget-1 and budget-2: regressions at a `byte_budget` of 30,000 (open)

An independent review of the changed tests found both. Each test had been given a larger budget, and now also has its original case as an expected failure.

- **budget-1** came with the budget that holds across restarts (`budget-across-restarts.md`). Fifty unanswered sessions of 10 s fill the meter. 0.7.0 resumed at the next session.
- **budget-2** came with the poll (`permission-poll.md`), which takes about 3,300 bytes an hour. Two gradients are applied 2.3 hours after a full catch-up, against a limit of 2.

No fix has been tried. The review also found these, which remain:

- Five tests of unwritable disks have longer limits, because such a device now waits after its boot. That is the price of the byte budget.
- `run_sessions` counts a poll's reply as reaching the cluster, where it required a fetch's.
- The acknowledgement's test allows the token in later polls, where it required exactly one request.
- The takeover test requires an alert on one seed. It does not check the devices' refusal, and the expected failure that it replaced had eight seeds.

## Why they stay

Neither loses data or gives a wrong answer. budget-1 follows from the budget itself. While no replica answers, only the wall clock tells 50 sessions in 50 hours from 50 in 500 s.
An agent that believes it exceeds the budget when the clock jumps (client-1a), and one that does not must stop sending. budget-2 is the price of a stop within 300 s:
fewer polls would end it, and delay stops.

## Attempts for 0.9.0

**budget-1 also affected the default budget.** After an outage of 100 hourly sessions of 10 s, the meter was full, and needed 85 minutes of uptime. Polls after an unanswered process are now paced once half of the budget is committed:
the interval is that at which the spare bytes last for 85 minutes. So the meter never fills. A device with a lease is exempt. Each cell is the number of sessions until the first reply.

| Unanswered sessions | 10 | 50 | 100 | 200 | 400 |
|---|---|---|---|---|---|
| 300,000, before | 1 | 1 | 411 | 311 | 111 |
| 300,000, paced | 1 | 1 | 7 | 5 | 4 |
| 30,000, before | 501 | 461 | 411 | 311 | 111 |
| 30,000, paced | 231 | 191 | 141 | 41 | 153 |

With 30,000, the three fetches of the first unanswered session and the two sessions before it already commit 89%. Exempting paced polls from the limit on restored reservations changed nothing.
The original test needs a request in each of 51 sessions, which leaves 588 bytes each. A poll that can confirm the downtime commits 766.
Test: `test_long_outage_delays_short_sessions_by_less_than_a_day`.

**budget-2.** A download that does not fit the budget was spread to one part per poll interval, so that its requests replace the polls. These are the hours from the first policy to the second applied gradient, on six seeds.

| Variant | Hours | Mean |
|---|---|---|
| Today | 2.30 to 2.71 | 2.41 |
| Spread while the device has a lease | 2.01 to 2.38 | 2.23 |
| Spread always, which delays the first policy by 1.2 hours | 2.01 to 2.48 | 2.26 |
| No polls at all | 1.85 to 2.20 | 2.05 |

It gains 11 minutes of 17 hours, meets the limit on no seed, and adds a rule to every download, so it was removed. Even without polls, four of the six seeds miss the limit of 2 hours.
