# A short attack matrix for 0.7.0

The adversary bound and the choice of the trusted version changed seeded runs. These ran on e071c45 with the new seed 8801, for one fleet hour:

    fleetgrad bench attacks --overrides hours=1 --jobs year.graded_minority.8801

| Scenario | Honest gain | Attacks | Worst retained gain | Worst type | Honest submissions refused, no attack | Under `chosen_slots` |
|---|---|---|---|---|---|---|
| `year`, January | 1.899 | The 15 strongest | 0.982, `graded_minority` | 0.895 | 0.31% | 3.9% |
| `homes`, January | 1.196 | `chosen_slots`, `decoys`, `drift_cancelling`, `evasive_costliest_day` | 0.992 | 0.934 | 0.30% | 3.7% |

No run had a rollback. `chosen_slots` paused 21 of 120 rounds, and the honest runs one. The 32 checked homes realized 0.56 of the honest gain, which is too small a sample to rely on.

**Not measured.** The graded attacks on `homes`, which were the strongest there; July; and six hours. The fixes of bound-1, bound-3 and bound-4 followed, and changed seeded runs again.

## Six hours

On commit `bc55108`, six hours on seed 8802 left 0.986 on `year.toml` under `graded_minority` (0.953 at its lowest from hour 1), and 0.981 on `homes.toml` under `graded_discomfort`.
`chosen_slots` left 0.995, and paused 61 rounds. The honest gains were 1.982 and 1.224. No run had a rollback.
