# learning-1: hostile devices chose their rounds

**Found by** the model tester of rounds and the learner. With under 20% of the enrolled and of the active devices, adversaries had 280 of 471 applied rows, against a bound of 116, and 10 of 57 versions exceeded the bound.

**Cause.** The bound took the active adversaries' slots for random draws. But slots are announced, so the attacker can choose which of its 4,000 devices are active after seeing the draw.

**Fix.** The bound also covers a round's surplus over the 1% quantile of the honest rows, estimated from 80% of the last window's active count. Two limits keep that from stopping training:
a fifth of the enrolled devices must be able to supply it, and each adversary implies four honest agents in its window. A pause that spans two windows allows for two sets of adversaries.
`Forecast` has one more trailing field, `recent_active_count`.

**Test.** `tests/coordinator/test_hostile_participation.py`, and the attacks `chosen_slots*`. The tester's live cluster now has 0 of 44 versions over the bound.

## Options

Only the last was built. The others lost by reasoning.

| Option | Verdict |
|---|---|
| Trust the devices of the previous window | They know 24 slots ahead |
| Sample a large round down | That keeps the adversaries' share |
| Estimate the honest rows from the population | After a cut-off the population stays high, and the attacker fills a round to the usual size |
| Allow a higher failure probability, since the attacker can afford only some rounds | It sees the honest rows, and can wait for a round with few |
| The last window's active count, extrapolated over rounds that an outage emptied | Chosen |

## Effect

One run each of `chosen_slots`, on seed 7101, for 120 rounds. The retained gain is against the honest run of the same code.

| | Versions | Over the bound | Return | Honest return | Retained gain |
|---|---|---|---|---|---|
| `year.toml`, before | 118 | 22 | -6.494 | -6.484 | 0.995 |
| `year.toml`, after | 86 | 0 | -6.528 | -6.484 | 0.977 |
| `homes.toml`, after | 86 | 0 | -3.530 | -3.524 (before: -3.506) | 0.995 |
| `inventory.toml`, before | 118 | 27 | -9.511 | Not run | |
| `inventory.toml`, after | 91 | 2 | -9.318 | -8.916 | 0.971 |

On `year.toml` the hostile majorities did little harm, and in the first hour the delay costs more than they did.
In `inventory`'s two versions, the hostile rows were 299 and 310 against bounds of 296 and 306. That is 21% and 22% of the active count: in short windows, one chosen round exceeds the attack's share.
A run on the small task of `experiments/fleet_cycles.py`, with 20.8% hostile rows, had 2 of 86 versions over the bound (before: 22 of 118). We did not examine those two.

## Cost

- The attack delays versions: 72% of rounds commit, against 98%.
- Seeded runs change. Honest `year.toml` and `homes.toml` pause two more rounds in the first 7 minutes, while the fleet grows.
- Small rounds pause more, since 26 honest and 26 hostile rows look like 52 honest ones. Of 240 rounds with 15% of the devices online, 15 pause with 750 online (before: 0), 69 with 400 (2) and 66 with 200 (4).
  With windows of half the length, and so twice the submissions, the last two are 4 and 0. The defaults stay, because paused rows are applied in the next version.
- An honest daily cycle still commits 2,877 of 2,880 rounds.
- The demo on six shared cores committed 90 versions of 120 in both of two runs, and release 0.6.0 committed 117 in one. The returns were -3.027, -3.005 and -3.009.
  The probable cause is this bound, on a live fleet whose rows arrive unevenly. We did not isolate it.
- On one seed each, `carrier_outage` and `honest_carrier_outage` paused 0 and 2 rounds during the outage (the goal is 1), and 3 when the fleet returned. With 750 online, they paused 6 and 4 during it.

For long pauses, see [margin-2](margin-2-hostile-rows-of-a-long-pause.md).

## Second fix: a fleet that suddenly shrinks

The first fix assumed the last window's honest rows for up to two windows. Row counts cannot reveal the error: 50 honest and 100 hostile rows look like the usual 150 honest ones.

**Fix.** The learner now draws the slots of the last window's active agents, and subtracts each unused slot from the honest rows. Adversaries cannot use another agent's slot.
The limit of four honest agents per adversary now also allows for honest agents that left earlier in the window. Without that, a version applied 375 hostile rows of 572.

| Option | Result |
|---|---|
| Count only the rows of the last window's agents, without their slots | Not built. Adversaries would activate their chosen devices one window early |
| Credit the usual turnover as honest | Not built. Adversaries that change devices raise the turnover, and so hide a cut-off |
| Subtract every unused slot | Safe, but adversaries that change devices leave slots unused too. Two attacks left 57 and 78 versions of 192, against the test's limit of 116. After a long pause, 2 rounds of 8 committed |
| **Also leave out rows of unexpected agents if that avoids a pause, and expect nobody because of a long pause's rows** | Chosen. It keeps those tests' limits |

**Test.** Eight cases in `tests/coordinator/test_hostile_participation.py` fail without it, from `test_chosen_slots_stay_within_the_bound_directly_after_the_fleet_shrinks` on.

**Cost.** These are single runs of `experiments/fleet_cycles.py CASE hours=1.3`. The outage has the last 36 rounds.

| Case | Pauses at the start | Pauses in the outage | Honest submissions refused | Mean bound, of about 255 rows |
|---|---|---|---|---|
| `carrier_outage`, before | 0 | 0 | 0.0% | 91 |
| After | 0 | **2** | 0.2% | 101 |
| `honest_carrier_outage`, before | 3 | 2 | 0.0% | 95 |
| After | 1 | **4** | 0.6% | 107 |

- The goal of one pause per outage is missed, and conflicts with the bound. One paused round had 187 rows, and 102 of its 271 expected agents had none.
  The same rows arise if 178 of the 271 were honest and 102 of those were cut off. That leaves 76 honest rows.
  The two earlier pauses came from the bound for random slots, and not from the surplus.
- The first version after a restart of all replicas needs more rows: see [recorded-31](recorded-31-late-version-after-restarts.md).
- Drawing the slots takes 7 ms for 3,000 active agents and 0.43 s for 150,000, once per window.
- After an outage of over 480 rounds, nobody is expected. In the test, 3 of the next 12 rounds committed.
- In the first 12 hours of `fleet_cycles.py day`, only round 0 of 1,464 paused. 0.46% of submissions were superseded in the first hour, and about 0.01% at most in later ones.
- Over a night and the next morning (`fleet_cycles.py day hours=28`, one seed), 3,359 of 3,360 rounds commit, as with release 0.6.0. Only round 0 pauses.
  The mean bound is 98 of 259 rows (0.6.0: 78), and 2.3% of honest submissions are refused (0.6.0: 3.3%).
