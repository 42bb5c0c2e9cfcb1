# White-box attacks on the stateless defence

## Problem

The new defence weights rows by a coalition search and by their push along the policy's recent change. It was tuned on the existing
suite, so the suite could not show its limits. These attacks were written from its code, against three successive candidates.
`docs/results.md` has the released defence's figures.

Every figure is the retained gain of one run with 20% adversaries. "Buildings" is `scenarios/murrow.toml` with a 96-by-96 network and
2,000 online, unless it says full size. No run was longer than 3 fleet hours, and several were still falling.

## Candidate 1: a search for 14% to 28% of the rows (seed 1, 1 hour)

| Attack on buildings | Retained gain |
|---|---|
| 13% of the rows at 6 deviations along `descend` and `cancel`, oldest base version | 0.95 |
| The same, projected to the largest push that keeps full weight (`subgroup_cancelling`) | 0.88; battery 0.89; inventory about 0.90 |
| The same with true base versions, and the other colluders at 2 deviations | 0.92 |
| All 20% at 2.5 deviations, projected | 0.98 |

- Honest rows had a mean weight of 0.55, so rows that evade the push weights count for more than their share.
- With no attack, a 20% minority of valves was taken for the coalition, and its gain was 3.5 where a 10% minority's is 6.3.
- With 70% `event_load`, the return fell from -3.02 to -5.08 with no rollback. Candidate 2 held it at -3.07, also with no rollback.
- Wrong guesses: pulling against the recent change would stall training (0.99); negated honest rows would steer (0.99);
  pushing down the simulator's return would trigger a rollback (none did).

## Candidate 2: a second search for 7% to 14%, and weight for unopposed groups (seed 2)

| Attack | Buildings, 2 hours | Valve, 3 hours | Battery, 3 hours | Inventory, 3 hours |
|---|---|---|---|---|
| `subgroup_cancelling` | 0.99 | 0.97 | 1.00 | 0.98 |
| `subgroup_small` | **0.63** | 0.98 | 0.85 | **0.59** |
| `subgroup_minority` | 0.94 | 0.75 | **0.81** | 0.91 |
| `feigned_support` | 1.00 | **0.44** | 0.97 | 0.99 |
| 6.5% at 25 deviations along `descend` alone, the rest at 2 | 0.92 | 0.69 | 0.82 | 0.86 |
| The same, with 5% copying the honest rows that resist most | 0.85 | 0.98 | 0.92 | 0.89 |
| Three groups of about 6.5% in different directions | 0.99 | 0.79 | 0.98 | 0.97 |
| 12.5% that push, and an opposite decoy group | 0.97 | 0.79 | 0.99 | 0.92 |
| Shifted copies of the learner's own simulator rows | 0.94 | 0.98 | 0.97 | 0.88 |

At full size, after 45 minutes, `subgroup_small` kept 0.90, and `subgroup_minority` 0.95 (0.24 for `night_workshop`).
`group_reversal` kept 0.37 and 0.36 on valves (seeds 1 and 3, 1 hour), and the minority's gain fell from 6 to -35.

### Why `subgroup_small` works

Wrong guess: that its few long rows do most of the harm. After 45 minutes, subgroups of 6.5%, 3.3% and none kept 0.70, 0.73 and 0.86. With 3.3%,
the mean coalition weight was 0.95 for adversaries and 0.75 for the honest `modern_house`: the search took the harmed type for the coalition.

| Change to the defence | Retained gain |
|---|---|
| None | 0.73 |
| Groups that pull back are exempt | 0.76 |
| No push weights | 0.78 |
| Only the search for 20% | 0.79 |
| Coalition weights of at least 0.5 | 0.87 |
| No coalition weights; also a weight on the product with the final direction | 0.92; 0.91 |
| Neither kind of weight | 0.94 |

The search cannot simply go: without it, all 20% at 6 deviations kept 0.78.

Wrong guess: that `group_reversal` also works through the search. It kept 0.36 without coalition weights. Twelve percent of the rows outvote the ten that the simulator lacks.

## Candidate 3: median support, and more weight for unopposed groups that pull back (buildings, seed 1, 45 minutes)

`subgroup_small` still kept 0.75. `feigned_harm`, whose rows stay just below the median push, kept 0.94, and 0.99 with `cancel_weight=1`.
These are against the honest run of candidate 2.
