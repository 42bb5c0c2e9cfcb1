# A restore continues the repository's log, and never infers a history

## Problem

Releases 0.5.0 to 0.7.0 rebuilt the changes after a backup from receipts on operators' machines. The code (1,514 lines) derived
each receipt's cluster from version gaps, clocks and paths. Ten rows of the known issues were histories that leave identical
receipts, such as a test cluster and a restored production cluster. A review found three more: versions fell by 7.1 million after a
restore with a clock two hours fast, a later pause was undone, and `training rollback --reason "restore from backup"` counted as a restore.

## Decision

A takeover reads and verifies the repository, creates the fence, reads through it, appends a share of 0 and a typed `Restore`,
uploads both, and only then renames the cluster directory into place.

| Choice | Alternative | Why |
|---|---|---|
| Verify, then fence | Fence first | A damaged object or an occupied directory would end production and give no replacement |
| Version = last stored + 2^26, at least 2^42 | `epoch << 42` | The `Restore` is uploaded before its cluster exists, so the log bounds every served version. Epochs pass 2^53, where JavaScript rounds, after 2,048 takeovers, killed ones included. 2^42 exceeds every millisecond timestamp until 2109 |
| `Restore` is a subtype of `Rollback` | An unrelated type | Every reader must treat it as a rollback, and one that forgot would let devices act on a lost version |
| A backup reads later entries from its repository | Only list them | Nothing is left to repeat by hand |
| A backup is restored without a fence, unless `--take-over` is given | Always fence | An unmarked test of a backup would end production (chain-2). [Reversed](forks.md) after fork-3 |
| Receipts become a script | Apply the unambiguous ones | Each rule for "unambiguous" had a counterexample in 0.7.0 |

## What no design closes

- Two machines that restore identical copies of a backup, without its repository, share no state. A deterministic number would repeat, and a
  random one would not be ordered. So that restore alone takes the maximum of a record in the account's state directory and a bound from the clock.
  Either suffices; 0.7.0 had only the clock. `--min-version` covers the rest. A takeover reads no clock.
- A clone with the store's credentials that writes first becomes production (copies-2).
- A revocation that was never confirmed can be lost. A device with a read-only disk then acts again after a reboot (the rest of recorded-8a).

## Wrong guesses

- The first proposal made the segment with the `Restore` entry the fence. A separate fence object in the same sequence needs no replay to win
  against a busy cluster, and can carry a replaced server key.
- The first script offered again a rollback that 0.7.0's own restore had applied. The fixture written by that release showed it. Commands of receipts that
  precede the log's last restore are now comments.
- A repeated `agents rotate-key --output-directory` reported the key as enrolled without confirming it, so a takeover lost it. The ported test of
  interrupted commands found it.

## Evidence

`tests/deployment/restore/test_takeover_model.py` runs the real archive, write planner, uploader and takeover as threads that Hypothesis
stops, kills or disconnects around each write to the store. It does not run the servers, so it restates their rule that every write waits for an upload.
200 examples of up to 25 steps lose nothing. A fence outside the sequence, and a repeated command that is confirmed without an upload, each lose a confirmed write.

`tests/faults/test_lost_cluster.py` trains `year.toml` under attack with 200 devices and a smaller policy, while three operators enrol, rotate, revoke and stop.
It destroys every directory, restores from MinIO, finds every confirmed change, and trains on with the same devices. It takes 75 s on three cores.

The whole scenario (`python -m tests.faults.lost_cluster`, 3,000 online, ten times real time, everything on three cores) first committed a version in only 18 of 120 rounds
after the restore. The guess was a lack of CPU time. The log's rounds showed another cause: a restore makes every gradient in flight stale, so the active count fell to 718,
the coordinator cut windows from 12 rounds to 2, and the moved slots lowered the count again. Each row is one run.

| Code | Versions after the restore |
|---|---|
| Unchanged | 31 in 114 rounds |
| No cut after a window that is mostly empty | 8 in 48 rounds. The restore's window was half empty, and the cut took effect 28 rounds later |
| No cut after a rollback or restore | None: training collapsed before the loss. Agents now polled, and the fleet's only process was saturated |
| The same, two fleet processes, and `policy.hidden_sizes=[128,128]` | 60 in 69 rounds: 9 pauses, and then every round. The new cluster had needed 74 rounds |

The last run kept all 184 confirmed changes and every version, restored in 2.5 s, and served after 15.6 s. 2,693 devices contributed before and after the loss, and the return
rose from -6.59 to -6.52, against the thermostat's -8.38. It changed three things at once, and its restore fell late in a window.

With the [fixes of the pauses](pauses-that-prolong-themselves.md), one run of a development build had the full policy and six cores. It kept all 495 confirmed changes and every version, restored in 2.4 s, and served after 6.2 s.
60 versions took 69 rounds before the loss and 68 after it. 2,625 devices contributed on both sides, and the return went from -7.08 to -6.58 before the loss, and to -6.48 after it.

A takeover of 300,000 devices and 2,880 empty rounds from a directory took 52 s and 267 MB on those loaded cores, after an earlier attempt got SIGKILL.

## The ported tests

The new tests are in `tests/deployment/restore`. Each name without `test_` is a history of `test_histories.py`. It runs with a repository, where the
restored log must equal production's byte for byte, and with receipts of 0.6.0 and of 0.7.0, where nothing may be applied and each missing change
must be listed. Variants that differed only in which receipts were passed or skipped are one history now, because no restore applies any.

| Earlier tests | Now |
|---|---|
| `test_receipts.py`: generated commands of two operators, retried write, order and times; `test_chained_restores.py`: generated chain | `test_chain_of_takeovers_loses_no_generated_change`, `test_listed_commands_reproduce_the_generated_changes_of_one_cluster`, `one_cluster` |
| Repeating an interrupted command | `test_repeating_an_interrupted_command_confirms_its_change` |
| Command without a receipt | The exit status 3, in `tests/cluster/test_repository.py` |
| Unreadable receipt, copy or bundle; damaged copy of an intact one | `test_unreadable_receipt_is_named`, `test_every_damaged_object_is_named_and_fences_nothing` |
| Unknown device; another server key; unrelated cluster at the same path | `test_doubtful_change_is_listed_as_a_comment` |
| Moved, renamed, deleted or outdated directory; lost machine; copies and bundles (variant-4, repeat-5) | `moved_directory`, `changes_after_a_restore`, `older_backup`, `test_receipt_is_found` |
| Change or rollback that an earlier restore lacked or skipped; second restore; copied bundle | `chained_restores`, `repeated_after_a_restore` (replay-1) |
| Incomplete restore repeats a value, label or enrolment; older backup sets back a newer one; values set back; key reuse | `outdated_values`, `values_set_back` |
| Receipts without a time; superseded or missed rotations | `alternating_quarantine` (abandon-2), `quarantine_after_a_release` (abandon-1), `superseded_rotations` |
| Exclusions that are kept, ended, outdated or set again | `nested_exclusions`, `ended_exclusion` (replay-4), `exclusion_set_again`, `repeated_after_end` |
| Stop or pilot of an earlier restore | `pilot_between_restores` |
| Rollout keys | The key in every history; `test_lost_groups_of_a_first_rollout_are_named` |
| Rollback ancestry; interrupted automatic rollback | `rollback_ancestry`, `test_takeover_completes_a_planned_automatic_rollback` |
| Replaced server keys | `replaced_server_key`, `test_replaced_server_key_does_not_silently_return` |
| Trials; skipped changes that must not return | `test_cluster`, `unmarked_test_cluster` (chain-2, bundle-2) |
| Abandoned restores; return to the original; clones | `abandoned_restore`, `abandoned_inverse`, `abandoned_end`, `return_to_the_original` (bundle-1), `clone` (copies-2, if production writes first) |
| Clocks, including `test_restore_clock.py`, which required a refusal | `replica_clock_ahead`, `test_versions_do_not_depend_on_the_clock`, `test_clock_before_the_creation_or_the_last_restore_reuses_no_version` |
| Interrupted restore; no writable state directory | `test_takeover_that_is_interrupted_after_any_write_is_repeated`, `test_restore_needs_no_writable_state_directory` |

An independent comparison with the tests of 0.7.0 found four cases without a successor as strict:

| Earlier test | Gap | Now |
|---|---|---|
| `test_receipts_directories_must_include_that_of_the_backup_if_it_has_moved` | The list of changes silently lacked that directory's receipts | A warning, in `test_missing_directory_that_took_the_backup_is_named`. A renamed directory is no longer searched for |
| `test_command_without_a_receipt_commits_everything_and_fails` | No unconfirmed command had several batches | `test_unconfirmed_command_commits_every_batch_and_its_repetition_confirms_them` |
| `test_restore_follows_the_ancestry_of_the_last_rollback` | No test of a rollback to a version after the backup | `test_rollback_to_a_version_that_the_backup_lacks_is_listed_without_a_command` |
| Each test in which a restore applied a key, quarantine, exclusion or rollback | The ports passed even if the script had the command only as a comment | `test_unedited_script_repeats_every_change_except_one_that_lets_devices_act` |

Its live runs found two faults in what a takeover inherits. A takeover beside a running one-machine cluster recorded its substitute ports in the fence, so after a kill, the
repetition silently used ports that no device knew. And `retention_days` returned to 30, which would prune the replicas' copies that an operator had chosen to keep.
Deleting each kind of object showed that `repository verify` read only what a listing returned. It passed without the snapshot to which the log skips, although no restore
was possible, and reported `has_whole_history` without a copied partition. The log and the latest snapshot now say which objects must exist.

This closes variant-4, repeat-5, chain-2, abandon-1, abandon-2, replay-1, replay-4, bundle-1 and bundle-2, and recorded-8a and recorded-14 for every confirmed change.
