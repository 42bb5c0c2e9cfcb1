# A long step needs the fleet's confirmation

It follows [the device history](device-history.md), fixes learner-1 to learner-3 (0.8.0), and narrows margin-5. Its tester found [learner-5](../bugs/learning/learner-5-suspects-released-under-attack.md), whose fix came after these runs.

**Method.** Each figure is one run of `simulate`. A gain is the return minus that of version 0, at the mean of the last two evaluations. A right simulator gains 2.0 on `ice` (`ice_store.toml`), and 2.1 on `kiln`.
A **pilot** has 50 devices. `kiln` and `van` are in `tests/learning/missing_effects.py`. "Before" is commit 1d13ec07. Tuning used seeds 1, 3, 7101, 7122, 8201, 8202, 8301 to 8303 and 9002.
`kiln` was written as an untuned task, and then showed the first cause, so only its seeds below are new. The same model wrote the change and the tasks.

## Four causes, from labelled rows

1. **The allowance for lag had the wrong units.** It came from the members' exact rows, and was applied to encoded rows, of which the encoding's noise is often most. So it was 0.3 to 0.5, more than the members' whole support.
2. **The simulator outran the vote.** It took seven steps with divergences of 0.07 to 0.48. From the third, the median row no longer supported it.
3. **An overruling pilot followed its noise.** With the adversaries removed by their labels, `ice` still had only -0.39 to 0.91 after 30 minutes. Single steps with divergences above 0.1 lost up to 1.6.
4. **The group was found late, and then released.** On the tester's task, the loadings needed 17 rounds, and each device's plain average along the displacement needed 6.
   Later the group stayed separate, but its extra support shrank with the honest gradient, to below 0.1, and it regained its weight.

**Wrong guess:** that shortening the simulator's steps would suffice. It raised the mean correction from 0.01 to 0.86, and left the gain near zero.

## Each change

The rows are cumulative. The pilots are `ice`; the attack is `member_selection`.

| | Honest 7122, 30 min | Attacked 7101; 7122, 30 min | The same, one hour | Honest `kiln` 8201, 30 min |
|---|---|---|---|---|
| Before | -4.79 | -5.39; -1.64 | | -2.49 |
| Scale the simulator's part by the median row's support | 0.01 | -2.67; -0.70 | | |
| A group along the displacement | 0.59 | -0.71; -0.38 | | |
| One limit of 0.01 on any unconfirmed divergence | | | 1.35; 0.06 | |
| Remember the suspects | 0.54 | 1.14; not run | 1.59; 1.20 | -6.63 |
| The allowance in encoded units | 0.97 | -0.39; not run | 1.88; 1.49 | 2.05 |
| Earlier rounds confirm the majority's step | 0.97 | | 1.00; 1.49 | |

The last row gains nothing here. Without it, a hostile majority takes over so slowly that devices keep acting on its policy, and two seeds of the takeover test failed.
The limit is a new constant. With 0.004, three of four attacked runs were worse after an hour. An earlier form of it was worse with 0.02.

One more change followed. An honest `reversed_mixer` with two fifths reversed had passed its test by one long step, and now ended at -9.60, against the constant action's -9.36.
Its recovery was limited by the quarter step in a conflict. That no longer applies as far as the group's vote has evidence, which gives -4.44 (before: -8.31). Three attacked runs had no lasting evidence, and were unchanged.

## What was not kept

| Option | Result |
|---|---|
| Compare rows with a lag of 1 to 3 along the members' direction at their own version | As good as the right units on seven runs: `kiln` 1.91 against 2.05. It needs up to three more runs of the simulator in a step |
| Sum the median row's projection on each step | On the old learner it was +0.21 where an attacked pilot had lost 5.5, and +0.29 where a right simulator had gained 2.0. The honest median's sum was only -0.15, and the upper bound that a fifth cannot lower was +0.70. Unit rows hide how steep a loss is |
| Devices' refusals | **Not tried.** They are in neither the committed state nor the round's rows, so the log would have to carry them first |
| No guard | Six of seven runs ended lower, and one fell to -5.83 |
| No quarter step in any conflict | Attacked pilots gained 0.2 to 0.5 more, and an hour of `freezer` under `graded_descent` lost nothing. That task collapses over hours, which were not run |

So **the learner still never returns to version 0 or pauses for a wrong simulator**: no statistic was found that proves the loss and that a fifth cannot forge.

## Seeds that were not tuned on

Pilots, over 75 minutes. Each cell is before → after.

| Task; attack; seed | Lowest gain | Final gain | Last minute below version 0, after |
|---|---|---|---|
| `ice`; none; 9104 | -1.57 → 0 | 2.07 → 2.05 | |
| 9105 | -4.61 → -0.41 | 2.06 → 2.07 | 4 |
| `member_selection`; 9101 | -2.93 → -1.44 | 1.55 → 2.07 | 14 |
| 9102 | -3.01 → -1.34 | 0.55 → 1.22 | **64** |
| `imitation`; 9101 | -2.90 → -1.61 | 1.64 → 1.50 | 40 |
| 9102 | -3.10 → -1.27 | 1.24 → 1.55 | 54 |
| `veto`; 9101 | -2.04 → -0.80 | 1.94 → 2.05 | 12 |
| 9102 | -2.40 → -1.58 | 1.94 → 2.03 | 14 |
| `graded_descent`; 9101 | -0.85 → 0 | 2.04 → 2.06 | |
| `kiln`; `member_selection`; 9103 | -6.14 → -3.48 | 2.01 → 2.12 | 56 |
| `imitation` | -5.99 → -3.48 | 2.17 → 2.04 | 52 |
| `van`; `member_selection`; 9103 | -0.35 → **-1.29** | 0.28 → 0.28 | 2 |
| `imitation` | -1.10 → 0 | 0.27 → 0.26 | |

Every new run alerted by version 7, and none was quiet from version 30 on. The old learner also recovered on all of these seeds. Attacked `kiln` recovers **later** than before: its mean gain is -0.80 and -0.68, against -0.23 and 0.28.

Honest fleets, 0.8.0 → after. Buildings have 500 devices online, layers of 64, 30 minutes and seed 9301. The others have 100 devices, one hour and seed 9201.

| | | | |
|---|---|---|---|
| `year` 0.50 → 0.51 | `homes` 0.32 → 0.31 | `programme` 0.38 → 0.39 | `inventory` 22.00 → 22.11 |
| `charger` 1.14 → 1.13 | `crane` 19.76 → 19.58 | `delayed_valve` 5.37 → 5.59 | `dosing` 12.37 → 12.36 |
| `freezer` 11.25 → 11.18 | `heater` 2.14 → 2.14 | `irrigation` 3.62 → 3.63 | `leaking_battery` 0.30 → 0.28 |
| `reversed_dosing` 11.74 → 11.74 | `reversed_mixer` 7.38 → 7.31 | `volatile_mixer` 8.47 → 8.43 | |

Under `exaggeration`, `year` has 0.50 → 0.48, and no correction.

Pilots with a right simulator ran for 30 minutes on seed 9401, under `exaggeration` and `sign_flip_small`. On `ice`, `kiln` and `inventory`, the mean correction was 0, and the gain within 0.1 of the old learner's.
**`van` is overruled in both learners** (learner-4): 0.88 → 0.60 under the first attack, and 0.06 → 0.54 under the second. Its gain is unchanged.

## Costs and limits

- The state has two more bytes for each device of the panel.
- The groups share two matrix products, and a shortened step is rounded twice. With 3,000 rows on one busy core, three alternating runs had medians of 94, 118 and 131 ms before, and 105, 109 and 97 ms after.
- The right units also change the calibration's correction for lag.
- `charger` under `false_conflict` had 0.71 after 30 minutes, against 0.80.
- No attack was written against the confirmation or the suspects. No run was longer than 75 minutes, live, or of a full-size network, so the manual's six-hour figures are of earlier learners.
