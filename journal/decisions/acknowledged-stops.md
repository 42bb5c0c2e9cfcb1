# A device counts until it acknowledges a stop, or its lease expires by logged monotonic time

Release 0.7.0 took a sent reply for a delivered one, kept reports in session caches, and expired leases by wall clocks. Each patch left
another case that hid an acting device. This design closes count-7, counter-2, counter-3, followup-1, tally-4 and ledger-2, the loss of
reports by eviction, and the leak in `_replaced_sessions`. It narrows admin-11.

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| Acknowledgement | An opaque token: a log index, authenticated for one device and cluster. `highest_version_seen` also counts, for old firmware | A bare index, which a restore assigns again. Versions alone, which a revoked device never gets |
| Devices that never connected | Recorded grants, and spans of the log for which they are complete | Counting from the enrolment list alone, which never reaches 0 |
| From gateway to table | A ring for each worker, and one writer | Direct writes: a paused worker can overwrite a later grant |
| Expiry | The sum of `Round.elapsed_seconds`, from `CLOCK_MONOTONIC_RAW` | `time.monotonic`, which NTP slews |
| Unknown firmware in a gap | It expires, unless some device reports firmware without a lease | Never expiring: one crash would keep uninstalled devices counted for ever. [That evidence is now logged](firmware-in-the-log.md) |

One mistake: omitting slots to fit a reply first let a small fetch be served without a part, which devices read as a revocation.
`test_fetch_of_any_size_is_refused_or_gets_a_part` covers it.

## Cost

`experiments/device_table.py`, one run with 10,000,000 synthetic rows and three labels, in CPU seconds on a shared core: counting 1.18 to 1.48,
applying a share 0.28 to 0.55, merging every row 2.68. Release 0.7.0 took 30.1 to merge them. No live cluster of that size was measured.
After each start of the admin process, its table and its peers' are copied whole once.

## Ported tests

| Removed | Now in `tests/server/devices/` |
|---|---|
| `test_missing_reports.py`, the device cases of `test_monitoring_counts.py` | `test_leases.py` |
| `test_corrected_clocks.py`, ledger-2, tally-4 | `test_wall_clocks_neither_shorten_nor_prolong_a_lease` |
| `test_delayed_fetches.py`, count-7, counter-2, followup-1 | `test_device_counts_until_it_acknowledges_whatever_it_is_sent`, `test_devices_of_the_rollout_count_after_a_loss_until_they_acknowledge_or_expire` |
| `test_device_reports.py`, counter-3, the order of faults | `test_device_reports.py` |

The cases with a replica of release 0.6.0 in a running cluster are gone with that code. A run of release 0.7.0 between two clean runs makes a gap,
because no run is closed while the log has format 1. `test_lease_that_release_0_7_0_granted_between_two_runs_is_counted` covers that with the real release. The cluster tests now acknowledge before they expect 0.

## Seeded violations

A later review changed one rule at a time, 14 in all, and ran the tests. The property test caught 8.
It missed an early expiry, an expiry by the wall clock, a crash without a gap, and the grants of a lost cluster, because random steps rarely leave a device offline for a lease that no table has.
`test_offline_devices_are_counted_until_their_lost_leases_expire` ends each history that way, and catches those four.
No test caught coverage that is merged before the end of a pass; `test_incomplete_pass_over_the_pages_of_a_peer_hides_no_device` does now. The tests of `StopTokens` catch a token of another cluster.

## The exact rules of 0.8.0

| Firmware | Acknowledges | Otherwise counts |
|---|---|---|
| 0.8.0 | At once | Until its last lease ends |
| 0.6.0, 0.7.0 | With its request after it has seen a later version. Never once it is revoked | For 96 hours after its last lease |
| 0.5.0 | The same | Without a limit |
| Earlier | Never | Without a limit |

A gateway records each lease before it sends it, and replicas exchange these records. A device without a lease is therefore not counted, unless records may be missing:

| Cause | Also counted | Until |
|---|---|---|
| A replica is unreachable. `incomplete_replicas` names it | Each device that was in the rollout since | It returns |
| A gateway crashed, lost its disk, or ran release 0.7.0 | Each device that was in the rollout then | 96 hours later |
| A restore | Each device | 120 hours later |

`presumed_unstopped_count` and `presumed_rolled_back_count` are the numbers of such devices. An acknowledgement removes them sooner, and a `lease_hours` above 96 later.
After you shorten that setting, devices count until their earlier leases have ended.

The log records firmware before 0.6.0 within a minute of its first report, so such a device still counts without a limit after these causes. A device of unknown release is assumed to have a lease, unless some device reports such firmware.
After a restore it counts until it reports or is revoked, so revoke uninstalled devices.
