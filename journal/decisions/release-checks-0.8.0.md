# Checks of release 0.8.0's installation, upgrade and earlier bugs

A model that had not written the code ran these on development builds, before the last changes of the learner and the gateway.
The machine's load average was 80 to 160 on 32 cores, with up to 20% of the CPU time stolen, so the times are upper bounds. Each is one run.

## Installation

| On two cores | Result |
|---|---|
| A fresh clone with empty caches, with etcd and MinIO | 61 s |
| `make demo` | 4:04, with 15 versions and no violation |
| `make test` | 4,713 passed in 35:37, with 56 CPU minutes. **The goal of 8 minutes is missed** |
| A wheel, an sdist and a `git+file://` URL, outside the checkout | pip took 55 to 58 s, and `demo --seconds 20` passed with each |
| The Containerfile's `pip install` by hand, with Python 3.12 and only the files that it copies | `demo --seconds 90` passed as user 10001, on eight shared cores. The image has still not been built |

No test dominates `make test`: the 136 that take over 5 s are 54% of it. Marking them `slow` would leave about 16 minutes, and take them out of the default suite, so it was rejected.

## Upgrades

`tests/cluster/test_released_data.py` opens clusters and backups of every release, but device state only of 0.5.0. The rolling upgrade's tests use no real fleet.
So a cluster of e955dcd trained the default policy with 300 agents online, and was upgraded one replica at a time under that release's fleet.

- At least two replicas were ready in each of 428 probes. The clients' history passed `fleetgrad check`.
- The Python controllers of 0.7.0 and 0.6.0 ran through the upgrade. The C programs of both releases had gradients applied afterwards, and the C programs and the 0.6.0 controller obeyed a stop.
- The new Python and C clients continued from state of 0.7.0. A backup of 0.7.0 was restored, with an identical export.
- No `--json` field of 24 commands is missing, nor any metric or documented import path. The only removed option is `--skip-failed-receipts`.
- The walkthrough and four example scenarios of 0.7.0 ran unchanged, and its 11 scenarios load.
- **`backup create`, `versions verify` and `fleet` of 0.7.0 fail against the upgraded cluster.** A backup timer on a forgotten machine would stop working, so the changelog's first step now names it.

Device state that 0.4.0 wrote was not tried, nor that of 0.6.0 beyond the existing tests.

## Scripts that showed earlier bugs

Of the 89 scripts that showed bugs of 0.6.0, 86 pass and one is obsolete. The other 2, on learning, were stopped before they finished.
The three monitoring scripts and the 14 input files of 0.7.0's bugs pass too. Both savings reports give 0.99 kW for a true 1 kW, and a backup to a URL is refused.
Eight clusters on eight cores timed out in their setup, so five or fewer ran at a time. These scripts needed a change:

| Script | Change |
|---|---|
| Sixteen with the `unfiltered` algorithm | `learning.requires_margin = false` |
| Three reports under libfaketime | Its `time.sleep` fails with `EINVAL`, and `cluster up` now calls that. They sleep with `select` |
| A rollback's reply without a part | Its relay skips the unsealed reply to a certificate request |
| Unreadable receipts | It creates the directory, which no command does now |
| A slow clock hides stalled training | It first failed: the slow replica counted 38 rounds, below the alert's 60, because the script timed its wait from before the cluster's start. It now waits from readiness |
| A restart starts the opposite equipment | None. Its connection to a child process was reset once, for an unknown reason, and a second run passed |

These are obsolete:

| Case | Why | Test that replaces it |
|---|---|---|
| A stalled rejoin blocks others (storage-7) | Its disk is no longer full at the moment that it assumes, in three runs | `test_membership.py`: `test_only_a_stalled_rejoin_loses_its_turn` |
| A second restore after a clock that was ahead | Receipts are gone | `test_from_repository.py`: `test_versions_do_not_depend_on_the_clock`; `test_from_backup.py`: `test_clock_before_the_creation_or_the_last_restore_reuses_no_version` |
| A rollback with a restore's reason | The same | `test_from_repository.py`: `test_rollback_with_the_reason_of_a_restore_is_no_restore` |
| A restore loses a pause | The same | `test_from_backup.py`: `test_later_changes_are_read_from_the_repository` |
| An evicted session, and the cache's bound | The device table replaced that cache | `test_leases.py`: `test_evicted_session_still_counts`, `test_key_rotations_leave_no_session_behind` |

## Code

`cluster up` reported a healthy cluster as `degraded` if no archiver answered its one probe. It now waits for one.
A search for repeated lines in `src` found one repeated function, the agent's directory flush, which is gone. The other identical runs are signatures and imports.
The remaining branches for earlier releases serve stored data, firmware or 0.7.0. Seven docstrings still described earlier replicas, and were corrected.
