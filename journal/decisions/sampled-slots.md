# Sample a large fleet's slots with a draw that a device learns only by being seen

## Problem

With 1,500,000 online and windows of 48 rounds, a round had 31,250 slots and room for 30,000. An honest fleet paused 35 of 46 rounds with "30000 submitted, 36009 required",
because rows could be left out only below the limit. A paused round kept every slot open, so its step rose from 1.0 to 8.9 s over 12 rounds. The entries alone would take 0.4 TB a year.

A draw over the enrolled devices has an attack. A hostile fifth of 10,000,000 holds 4,000 slots of a round whose honest rows are 2,400, if it can learn which devices to bring online.

## Options

Only the last was built. The others lost by calculation.

| Option | Verdict |
|---|---|
| Longer windows | A slot gap has one byte, which allows 120 rounds and so 12,500 rows |
| Commit a roster of the online devices for each epoch, and then a secret | 0.76 MB of entropy for each roster. A new device waits an epoch, and a 600 s link needs 60 more rounds of notice, in which 22% of the honest devices leave. An adversary that is on the roster with all its devices wins in either design |
| Draw at every poll, and commit each cohort | Its "seen" is four minutes long, which is stronger. But firmware that asks once an hour would get a fifteenth of its share, and a hostile fifth that polls would be 79% of such a fleet |
| Count each submission in a secret later round | No adversary can choose a round, at any size. Every gradient and acknowledgement is half a window later |
| A device's key is fixed, secret, and revealed only in the reply to its request, at most one horizon ahead | Chosen. Asking is what makes a device seen, so the draw is among the seen devices without a roster. Gateways record only those that they invited, about 4,000 a round |

The thresholds are in the round's entry, 72 rounds ahead, so every replica draws the same. That adds about 370 bytes. They are a trailing field of `Forecast`, written only in log format 2.
The sample size is 12 times `target_round_size`, and not a setting of its own, because 0.7.0 refuses unknown settings.

**No message changed.** A reply lists the sampled slots, and then a placeholder that is too far ahead for the lag limit. Every firmware fetches before a slot, and finds the placeholder moved.
A schedule in the poll would save one fetch an hour, but invite devices twice as early on average, so that more of them leave and the bound rises.

## What it does not remove

We expected to delete the surplus and the expected agents. They are gone from sampled rounds, but stay for unsampled ones:

- `chosen_slots` keeps all 4,000 hostile devices of Murrow Grid connected, and submits a fifth of the rows. They are 62% of the seen devices, so no draw among those helps.
- Under the weaker assumption of a fifth of the seen devices, the seen are 1.25 times the online ones. The bound would be about 80 of the 145 rows in a carrier's outage, which pauses too.
  At 3,000 rows the same factor costs nothing, because the tails are small.

A sampled round therefore has one guard beyond its assumption: the surplus counts as far as recently silent devices could supply it. An honest fleet that doubles has no such devices.
Hostile devices that arrive and submit at once have none either. That case cannot be told from the doubling, whose rounds must commit.

## Results

`python -m experiments.sampled_fleet` is in docs/architecture.md: 800 of 800 rounds commit with 10,000,000 enrolled. Its devices are scripted and have no link delay.
In the outage, 3 of 200 rounds exceed the bound, whose nominal rate is 1%. The hostile devices that stay are then 29% of the rows.

| Real agents | Result |
|---|---|
| `simulate`, 4,000 online on cellular links with 20% hostile, sample size 120 | 153 of 156 rounds, 113 rows, none over the bound, 0.3% of honest submissions refused |
| The agents of 0.7.0 against a live cluster with the same sample size | The last 130 rounds all commit, with 116 rows. 1% of the submissions are superseded |
| `bench scale --enrolled 100000 --online 24000 --replicas 3 --gateway-workers 1 --target-round-size 20 --steady-seconds 150`, all on three cores | 8 of 8 rounds commit with 246 rows, through the leader's death and a storm. Fetch p99 0.11 s, and no violation in the history |

| One-way delay, 12 agents for 12 hours in a fleet of 375,000 to 1,500,000 | 1 s | 30 s | 100 s | 300 s | 450 s | 600 s |
|---|---|---|---|---|---|---|
| Applied submissions | 33 | 32 | 33 | 32 | 30 | 21 |
| KB an hour, with polls | 7.2 | 9.3 | 11.1 | 11.6 | 13.1 | 15.6 |

An array of 1,024 devices takes 0.24 µs each for its sampled slots, because AES-ECB draws all keys in one call, and only the low ones need the slot's BLAKE2b.
One device alone takes 30 µs in a sampled fleet, and 11 µs in an unsampled one, where 0.7.0 took 6.5. The gateway does not pass batches yet.

## What went wrong

- The placeholder was first just beyond the horizon, in one of 8 phases. The rounds between the two had no honest cohort in a fleet that connected together: 3 of 100 paused. A device now learns every slot up to its placeholder.
- A placeholder 61 rounds ahead made 450 s links upload as many stale gradients as real ones, probably because replies arrive out of order. At 65 rounds there were none.
- After an outage, windows were shortened, which moved slots that devices would hear of only 72 rounds later: 4 of 8 rounds paused. Sampled windows now change only beyond the horizon.
- Counting every other enrolled device as silent when sampling starts paused 5 rounds of a shrinking fleet. It protected nothing, because no sample key is revealed before then.

## Limits

- Under overload, a sampled round commits while about 55% of its cohort delivers, and not at all below that: the adversaries may be those that got through.
  `Scheduler.expects_submissions` tells a gateway whom to serve first, but only its limit on held submissions uses that so far.
- `bench ingest` on three cores, which its generators shared, took 3,888 of 5,000 submissions a second without a pause. At 15,000 it had no result after 100 s, so goodput under overload is not shown.
- The C client does not wait for slots. `fetch` prints `slot_seconds` instead: a gradient that waited hours for its slot would be stale, so the firmware must time the gradient itself.

## The rules and measurements of 0.8.0

The **sample size** is 12 times `target_round_size`, or 3,000. Once a round would have a third more rows, as with 192,000 agents online, only that many of its slots are **sampled**.
Other devices compute and upload nothing. Firmware of any release follows this, because it is told only of sampled slots.

An agent learns whether a slot is sampled only by asking, and at most 72 rounds ahead. That is the **horizon**, and the agents that asked within it are **seen**.
Those that were told of a round's slots are its **cohort**: a uniform sample of the seen agents, whichever devices the adversaries brought online.
So `f` covers 20% of the cohort, which is 27% of the rows with sessions of two hours. It also covers rows beyond the usual count, as far as agents that were seen but used no slot could supply them.

The log commits each round's sampled share one horizon ahead. A fleet that doubles therefore has rounds of 6,000 rows for 36 minutes. Slots beyond three times the sample size are withdrawn.
These are 200 rounds each of `python -m experiments.sampled_fleet`, with 10,000,000 scripted devices around the real round logic:

| Online | Rounds that commit | Over the bound | Most rows | Rows at the end |
|---|---|---|---|---|
| 1,500,000 | 200 | 0 | 3,151 | 2,957 |
| An outage removes 40% of the honest devices | 200 | 3 | 2,469 | 2,350 |
| They return | 200 | 0 | 3,844 | 3,018 |
| 3,000,000, at once | 200 | 0 | 6,108 | 2,996 |

## Learning in a sampled fleet

`irrigation.toml` with 12,000 devices and `target_round_size=4` committed 38% to 46% of its rounds. The cause is the sample size of 48, and not the learner.
A round then has a bound of 17, and needs 35 rows. Beyond about 45 rows, the surplus over the fewest plausible honest rows raises the bound to half of the round. Few rounds fall between those limits. A paused round's rows carry over, and the gain still reached 2.78 in 30 minutes.

With 100,000 devices online and `target_round_size=20`, the sample is 240, and a device is sampled every 3.5 hours. Under `graded_descent` by a fifth, all 48 rounds committed, and no honest gradient was refused.
The gain was 2.65 at minute 5 and 2.76 at minute 24, which is 0.97 of an honest fleet's 2.85. That is one run, on seed 9001. The bound reached 0.45 of the rows, so a smaller sample has no slack.
