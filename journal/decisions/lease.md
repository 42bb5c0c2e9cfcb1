# Permission to act as a lease

## Problem

In 0.5.0, `may_act` was a saved flag that followed the reply to the latest request. Four runs against a live cluster broke it:

| Case | 0.5.0 |
|---|---|
| Restart after a revocation | Acts again, and for ever if offline. The refusal saved the session, but the flag was in the policy document |
| 20 revoked devices that submit | All 20 resumed an hour later, for 225 s on average. A served query did not check the revocation |
| Full disk | No request left, so no stop arrived |
| Restore with an old copy of the receipts | Undid `rollout set 0`. Any receipt was taken to mean all receipts |

Reading found a fifth: replies were ordered by the time at which their request was sent. On a 600 s link an earlier request can be served later, so a
stop could be discarded as outdated.

## Ordering

A log index in each reply would order them, but the largest reply is exactly 1,232 bytes, 0.5.0's C client refuses trailing bytes, and a
restore reuses indexes. The device can do without: a stop applies on arrival, and only a request that left after that arrival renews. Reads are
linearizable, so such a request sees the stop. A late stop from before a new rollout costs one exchange without permission. For the same lack of
space, the length of the lease is a constant of the protocol.

Only a reply with a part renews. A revoked device never gets one, so a 0.5.0 replica's missing check is harmless during a rolling upgrade.

## Length

3,000 of 20,000 online in sessions of 2 h gives offline periods of 11.3 h on average. If they are exponential, 12% exceed 24 h, 1.4% exceed 48 h,
0.17% exceed 72 h and 0.02% exceed 96 h. 96 h also outlasts a cluster that is down over a long weekend.

## Restarts

| Option | Result |
|---|---|
| Never save the lease | Safe against every storage fault. By calculation, a fleet that reboots nightly loses 35% of its acting time, and a power cut takes a region out of the next event. The C program does this, because it has no process that outlives a fetch |
| A lease document, rewritten at each start and every 15 minutes | The extra write per start cut the applied gradients of a device that loses power at every 17th step from 13.4 to 8.8 (10 seeds), and failed that test |
| The remaining time in the session, which is saved before each transmission anyway, and a marker file that a stop deletes | Chosen. No periodic write is added, and a stop needs no free space |

A restored lease counts only after the first successful save. That save charges the restart an hour, which is the longest gap between saves, so a frozen wall clock
cannot add running time. It also shows that the store works. One case is undecidable: a store that refused even the deletion and then recovered looks like one that never
saw the stop. The lease's end bounds it.

## A side effect of four bytes

The report section adds 4 bytes to a fetch. That failed the test of a 600 s link's share of slots, 0.9375 against a limit of 0.94. The first guess, extra polls, was wrong.
Over 16 seeds the mean was 0.949 with the bytes and 0.951 without, with a deviation of 0.009, so the test had passed by chance. The link used 27 KB of its 300 KB,
but its pipelined fetches each reserved eight parts twice, and 73% of the hedged submissions were withheld. Halving the share that such a fetch may reserve
left 9% withheld, and raised the mean from 0.948 to 0.962 (12 seeds).

## A restart loop delayed the stop

The fault model's new schedules add rollout changes, restarts, full disks and wrong clocks. They found no violation, but in 3 of 300 an agent had not recovered an hour after
the faults ended. Each restart counted its predecessor's reservations as used and then reserved eight parts again, until the budget allowed no fetch. Counting those bytes as overdue
makes later fetches small, and left 0 of 300. On a 600 s link that cost a round trip after a single restart and failed five catch-up tests, so slow links are exempt.

## Exclusions

`change_rollout` moved every exclusion to the front, past its own exceptions. Shares now keep their order, and a new one goes after the last exclusion that it does not
name. The entry format and its first-match rule are unchanged, so 0.5.0 replicas agree. That rule cannot express every overlap of several exclusions; where it cannot, a device stays
excluded. A test compares 600 random sequences of commands with the documented rule.
