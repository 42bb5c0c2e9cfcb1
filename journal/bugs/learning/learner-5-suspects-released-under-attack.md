# learner-5: suspects were released while they still attacked

**Found by** the model tester of [confirmed steps](../../decisions/confirmed-steps.md), which caused it. No release has it.
On `PumpTask` with 100 devices and seed 512, under `member_selection`, the gain over version 0 reached 1.36 at minute 40, and fell to -0.13 at minute 65. A right simulator gains 2.08.

**Cause.** A suspicion decayed in every round in which no opposed group contained the device. As the policy improved, the loadings no longer separated the group.
All 20 adversaries regained their weight near version 80, and were not found again.

**Fix.** A suspect's suspicion decays only as far as the other rows support the sum of the suspects' rows. A median product of 0.1 standard deviations counts as no support, and 0.2 as full support.
That range was the first one tried. Suspicions that never decay also removed the fall in the tester's patched run, but would never release an honest device.

Each figure is the lowest gain from minute 60, in one run. The tester measured the first two columns.

| Attack; devices; seed | Commit 1d13ec07 | Confirmed steps | Fixed |
|---|---|---|---|
| `member_selection`; 100; 512 | 1.77 | -0.13 | 1.62 |
| 505 | 2.03 | 0.37 | 1.83 |
| 516 | 1.97 | 1.12 | 2.06 |
| 517 | 2.04 | 1.18 | 2.06 |
| 50 devices; 519 | 2.06 | 0.50 | 1.94 |
| Rows of random members; 100; 505 | 1.86 | 0.12 | 1.96 |

Two new seeds have 2.00 (531, 100 devices) and 1.52 (532, 50 devices). No fixed run falls after its recovery.
Seeds 512 and 532 are still below 0.8 of the right simulator's gain at minute 60, and above it from minute 65, which is margin-5's slow start.

**Cost.** Two more products of the rows with a vector, in a round that has suspects. A wrongly suspected device keeps a low weight for longer, and for as long as the fleet's gradient is near zero.
Over one honest hour with 100 devices on seed 9201, `reversed_mixer.toml` gains 7.50 against 7.44 before, and `leaking_battery.toml` 0.30 in both. No attack was written against the release.

**Tests.** `test_suspects_that_still_attack_do_not_reverse_a_recovery` and `test_suspects_outside_any_group_have_no_weight_as_soon_as_the_fleet_opposes_them` fail without the fix.
