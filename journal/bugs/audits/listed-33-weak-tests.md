# listed-33 and others (0.8.0): Tests that are weak, unreviewed, skipped or sensitive to load

Models found these by comparing the tests of 0.7.0 and 0.8.0. The live runs below had two shared cores of a machine with 32, at a load average of 120 to 150.

## Open

| ID | Fault | Why it remains |
|---|---|---|
| listed-29 | The fault `load/-5` has taken up to 42 s of its 60 | It needs four idle cores, so it was not repeated. Its cause is [recorded-7](../rounds/recorded-7-cpu-starvation.md) |
| listed-33 | 261 tests of 0.7.0 are gone and 181 changed. Only some modules have a review, and most removed cases were matched to their successors by name | No further review was attempted |
| listed-37 | The audit on separate machines has no restore, label or change of membership. The live catalog has none either, and no pruning | The audit's seeded campaign draws all of them, and ramps, but on one machine |
| recorded-30 | The expected failures of recorded-7 and quorum-6 are not strict, and that of recorded-31 does not run | The scheduler and a race decide the first two, so strict ones would fail CI now and then. The third takes half an hour |

## Limits that the system misses

Each is a strict expected failure in tests/known_issues/test_loosened_limits.py. None was fixed.

| ID | Original limit | Measured |
|---|---|---|
| review-15 | With 28 of 40 rows negated, the gain stays above 0.8 | -16.5 after 20 rounds |
| review-15 | A takeover is rolled back within 100 rounds, to a gain above 0.75 | No rollback, and a gain of 0.30. The learner alerts instead (listed-2) |
| listed-35 | The takeover test's thresholds, on seeds 8 to 15 | 15 of 16 cases pass. On seed 11, the gain is 0.14 ten rounds after the alert, and a device acts in 95% of its episodes, because that policy beats version 0 |
| listed-36 | A good policy loses no episode | One in 47, which [periodic pairs need](../../decisions/return-check-schedule.md). The limit of 7 harmful episodes holds again, and the figure of 13 is outdated |
| review-18 | With an outlier in a trial, a harmful policy acts in 7 of 43 episodes, and a good one in 39 | 7 or 10, and 37 or 39, on eight seeds. Release 0.7.0 had this test as an expected failure too |

The limits of unwritable disks (listed-36) are expected failures of review-14 in tests/known_issues/test_clients.py.

## Restored

| ID | Case | Test |
|---|---|---|
| review-16 | Damage to the index of decisions under a running gateway | `test_retry_finds_damage_in_the_index_of_decisions_and_is_not_applied_again`. It passed 10 of 10 runs, and fails if the gateway ignores a missing page. It is not in the catalog, because it must shorten the partitions of 1,024 rounds |
| review-17 | [A row in an unsampled slot](review-17-0.8.0-audit-without-commands.md) | `test_row_in_an_unsampled_slot_is_found`, which the earlier checker fails |
| review-18 | Two plausible outliers, with exactly 7 of 43 episodes | `test_two_plausible_outliers_do_not_hide_a_harmful_policy`. Release 0.7.0 failed it |
| review-18 | Two replicas with different clocks | `test_wrong_clock_of_one_replica_neither_shortens_nor_prolongs_a_lease` |
| review-18 | A pending rollback on the dashboard, with real counts | `test_rollback_is_pending_until_each_device_has_acknowledged_it` |
| review-18 | The quorum's size on real etcd | `test_replica_that_rejoins_during_a_paused_eviction_keeps_its_member` counts the voters at both pauses. The guard against three voters of five [stays removed](../../decisions/membership.md#tests) |
| review-18 | Joined tables with different units, and a rebuilt table long after a restore | Their own fixes added tests: tests/config/test_titles.py, and [review-8](../stop-counts/review-8-0.8.0-rebuilt-table-counts-more.md) |

## Repeated under load

- **listed-38 was a wrong test.** With three copies on two cores, the C client's test of the filter failed once in three runs. A step exceeded its 30 s, so the round paused and answered `SUPERSEDED`, as it should.
  [Rounds without four rows](../../decisions/leads.md) do the same. The test now submits again only if the log shows that the deciding round paused for one of those two reasons. Its expected outcomes are unchanged.
- **listed-28 did not recur** in three runs of both cases.
- **listed-34.** With pacing forced on in every replica's process, 48 live tests of commands, probes and stop counts passed. Three of the four earlier failures [had been fixed](../../decisions/cpu-starvation.md) in those areas.
  The fourth was the walkthrough, whose fleet lacked CPU time. It and the other 245 live tests were not repeated.
