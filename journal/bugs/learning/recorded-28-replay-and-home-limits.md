# recorded-28: Tests of the replay and of homes avoid the defaults (open)

Found by the project's earlier work. The strict forms fail:

| Strict form | Measured |
|---|---|
| At the default `fleet_weight`, replayed step sizes are within 3% of a rerun's, with a correlation above 0.9 | 7.9% shorter (4.19 against 4.55), with a correlation of 0.80 |
| With the default `_TRUSTED_DAY_COUNT`, a home that refuses a version has an offset above 2.3 K in an event | 2.21 K, both when heating and when cooling. A log of under 7 days limits the change of each action, by design |
| A limited recovery starts no home's resistance heater | See [recorded-22](../controller/recorded-22-recovery-starts-the-heater.md), which has its own expected failure |

**Status.** The looser tests remain, and the strict forms are expected failures in tests/known_issues/test_loosened_limits.py.

**Cause of the replay's difference.** Most of it comes from replaying the previous version, with a network that is linearized at the parent. At a lag of one, the replay's change of the slope was lower than the rerun's in all five steps, by 0.08 to 0.24 of the slope.

**Failed attempt at the replay.** `Reference._estimate_rows_at_version` reran the previous version too. The correlation rose to 0.99, but the steps were 3.07% longer, against the limit of 3%.
It was not adopted: it adds a rerun to such rounds and changes every seeded run on buildings, and [paired runs](../../decisions/round-latency.md) showed no loss from the replay.

**Failed attempt at the setback.** The model was trusted earlier, in the first 6 days of 32 held-out homes, with a policy of one fleet hour. In winter, both the return and the event load got worse, so 7 days stay.

| `_TRUSTED_DAY_COUNT` | Return in January | February | July | Event load in January, kW | February |
|---|---|---|---|---|---|
| 7 | -11.87 | -23.66 | -2.77 | 1.18 | 1.54 |
| 4 | -12.20 | -24.42 | -2.76 | 1.29 | 1.70 |
| 1 | -12.14 | -24.03 | -2.80 | 1.32 | 1.73 |

**In 0.8.0** both strict forms still fail: the replayed steps are 4.9% shorter (4.29 against 4.52), and the offset is 2.21 K.
