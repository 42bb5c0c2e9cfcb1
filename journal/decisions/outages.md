# The first version after an outage

## Problem

After a 60 s outage of all replicas, rounds paused for 65 to 99 s. The round index stood still while agents went on by their clocks, so
the next rounds belonged to exactly those agents whose requests had failed and who were backing off.

## Options

| Option | Verdict |
|---|---|
| Store pending submissions on disk | Not built. Fast links submit in a round's last 15 s, so it helps only if the outage begins then |
| Submit a whole round earlier, and store that | Not built. Every gradient would be one version older |
| Keep the schedule, and close the missed rounds at once | Chosen. Alone it needs up to a round and a half after the restart |
| Let a short round wait 24 s, while failing agents repeat their submission | Chosen. It also covers storms and cold starts |
| Let the round after a pause close 6 s early | Chosen after the 31.2 s below |

A round that waits must not shift the clock that agents learn, so gateways announce the next round that is due. An agent that
connects while its own round waits is told that it has a slot in that next one, which makes agents of 0.4.0 submit in time too.

## Measurements

Three replicas on separate 2-core machines, the real clock, and 3,000 honest agents on default links. All replicas were killed and restarted
60 s later. The changes were not measured one at a time.

| Settings | Restart, before a round is due | Seconds to the first version |
|---|---|---|
| 250 rows, unfiltered, an outage every 156 s | About 26, 20, 14, 8 and 2 s | 26.0, 19.9, 13.9, 9.9, 10.5 |
| Lag limit 20, unfiltered | 1 s | 31.2 |
| Lag limit 20, default learner, with the early close | 1 s; 5 s | 56.0; 30.0 |

The last two figures of the first row are flattered: outages in the cluster's first ten minutes had lowered its population to about 2,000.
In the second row the waiting round got 103 of 133 rows. Agents with delays over 20 s had fetched before the outage, and so did not repeat.
So a restart just before a round is due can still miss 30 s. The 56.0 s came four minutes after a cold start, when only 65% of the fleet had
arrived, and its second round was one row short.

Under a flood of 4,000 hostile requests a second, one replica was killed or frozen for 60 s every 127 s. With 125 rows and a lag limit of 20,
73 of 74 rounds committed until the fleet's run ended, three minutes after the last failure.

`bench scale` with 24,000 online replaced every agent at six moments of a round, 5 s apart. All 18 rounds of the storms committed.
