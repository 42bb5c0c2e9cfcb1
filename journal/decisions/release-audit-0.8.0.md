# The audit of release 0.8.0 checks clients and operators against one timeline of the log

The auditor, a model, wrote none of the product. [The earlier audits](release-audit.md) describe the schedules' origin.

## Promises and their checks

"Audit" is `tests/faults/audit/checker.py`, with the promise's name. Each name has a seeded violation in `test_audit_checker.py` or `test_audit_operations.py`.

| Promise | Source | Check |
|---|---|---|
| A saved version is on a majority with its gradients' IDs, and is never lost or rewritten | The brief | Audit: `version_durable`, `version_immutable`, `manifest_authentic` |
| One total order; never an older version; the latest or a refusal | The brief | Audit: `total_order`, `monotonic_versions`, `latest_version` |
| At most once; acknowledged after the commit; safe retries | The brief, history.md | Audit: `at_most_once`, `outcome_committed`, `outcome_final` |
| Old gradients are refused explicitly | The brief | Audit: `version_lag`, and `outcome_committed` for the refusal |
| Too few rows pause a round | The brief | Audit: `pause_rule`, `one_row_per_window` |
| The margin under 20% adversaries | The brief, results.md | Paired fleets of the `learning` schedule |
| A few hundred KB an hour | The brief, agent.md | Audit: `traffic_bounded`, from the agent's own meter. The fleet's report counts at the links |
| A reply permits only what the log does, and reports rollbacks | protocol.md | Audit: `permission_committed` |
| A device acts only within a lease from after its last stop | agent.md | Audit: `permission_leased`, `lease_duration` |
| A stop arrives within minutes | rollout.md | Audit: `stop_timely`. The percentiles are `experiments/stop_latency.py`'s |
| Every device that acts outside the rollout is counted | rollout.md | Audit: `stop_counted`. `rolled_back_count` has only `tests/server/devices/test_stop_invariant.py` |
| Promotion and canary | rollout.md | Audit: `stable_policy`, `promotion_restores`. A history does not show on which weights a device acts |
| A ramp is linear, skips no step and is never early | rollout.md | Audit: `ramp_gradual`, and `permission_committed` at each step |
| A rollback restores its source; a repeated automatic one lasts | operations.md | Audit: `rollback_restores`, `lasting_pause` |
| Exit status 0 or 3 means in effect, and 0 in the repository | repository.md | Audit: `change_committed`, `change_confirmed` |
| A write takes effect at most once, and undoes no later one | operations.md | Audit: `change_requested` |
| Roles; a revoked operator is refused at once | operations.md | Audit: `role_enforced` |
| Generations rise, the old key is ignored, devices follow | keys.md | Audit: `key_generation`, `old_key_ignored`, `new_key_followed` |
| An old or empty disk catches up before it votes or answers | recovery.md | The `disks` schedule, through the checks above |
| Training continues with a majority, and resumes by itself | promises.md | The fleets' reports, and `tests/faults/live` |
| Label shares and exclusions | rollout.md | **Not audited.** `fleetgrad check` and `tests/coordinator/test_rollout.py` |
| A restore has every confirmed change; fencing; 24 hours of leases without a repository | repository.md | **Not audited**, beyond `repository verify`. `tests/faults/test_lost_cluster.py` |
| Membership changes, certificate rotation, sampling | membership.md, deployment.md, architecture.md | **Not audited.** `tests/faults/test_replacement_under_load.py`, `tests/cluster`, `experiments/sampled_fleet.py` |

## The checker

The earlier `permissions.py` compared replies with the operator's commands alone. That cannot express a ramp or a canary, and the devices on another machine have no record of the commands.

| Option | Verdict |
|---|---|
| Model each feature from the commands | A ramp's steps and a rollback's version are only in the log |
| Compare replies with the log alone, as `fleetgrad check` does | It accepts a log that lost a stop |
| **Match commands to entries, and replies to the log's states** | Chosen. An entry was committed between its creation and that of its successor, or the end of its command. Each reply must fit a state between its request and its arrival |

The price is a bound on the replicas' clocks, `--clock-skew-seconds`. After each command the recorder reads the repository's head, and for one command it freezes the store.
The report counts the checked records of each promise, and the checker fails if a basic one has none.

`fleetgrad check` reports `traffic_bounded` for the 40 stored devices, because it assumes the cluster's clock and theirs is 45 times faster. The audit's checker knows their clock.

### Expired numbers

`expiry.py` was written from docs/history.md, and then compared with `simulation/history/expiry.py` and the archive's code.
The product's checker had the right round counts. But it excused `CONFLICT` and `STALE` in any gap between two old numbers, although a gap of over 4,096 joins a range only beyond 64 ranges. That is fixed.
It stays more lenient than the audit's in one way: it judges a stale base version by the end of the log, and not by the time of the reply.

## Runs on one machine

All processes shared three cores of a busy machine, with etcd 3.5 and MinIO on loopback. A power loss was `SIGKILL`, so these runs do not test `fsync`.
The schedules keep every earlier step, and add the loss of a site and the commands of 0.8.0.

| Run | Requests | Result |
|---|---|---|
| `disks`, 1,000 online | 281,569, and those of the 40 devices | No violation. 36 commands exited with 0, two with 3, one with 1 during a power loss, and four were forbidden |
| `disks`, 300 online | 210,389, and 97,635 of the devices | No violation. 33 of its 70 versions followed the job update |
| `learning`, `year.toml` under `graded_descent`, 3,000 online, `time_scale=2` | 71,968 | No violation in 39 versions |
| Hostile clients alone, 2,282 paused rounds, `retention_days=0`, 12 killed replicas, 3 with an empty disk | 95,637 | No violation in either checker. 45 answers needed the rule of expired numbers |

The first run committed only 22 rounds of 121, and none after the job update. Its one fleet worker had a third of a core, and a job update makes it fit every building again. Its submissions came in bursts 45 s apart.

A wrong turn: I first set the year fleets to `time_scale=6` for replicas of two cores. That lowers the load, which is what recorded-30 objects to, so the schedule's 10 stays and a fleet of `murrow.toml` runs at the original 15.

## The run on separate machines

The question was whether the promises hold when unsynced writes are really lost, and under attacks at the original load. Five clusters ran at once, each on three virtual machines, with a fourth of 8 cores
for the clients and MinIO. The seed was 4907, and the code preceded the last change of the vote on dissenting groups. All 58 steps ran on time. `docs/promises.md` has the table.

The audit found no violation in 2,176,926 requests. `fleetgrad check` agreed, except for `traffic_bounded` on 38 of the devices with the faster clock. `versions verify` and `repository verify` passed on every cluster.
In `disks`, 38 commands exited with 0, the one during the frozen repository with 3, and the four forbidden ones with 1.

| Checked records in `disks` | Count |
|---|---|
| `permission_committed`, `permission_leased`, `lease_duration` | 393,341; 252,116; 151,146 |
| `stable_policy`, `traffic_bounded`, `stop_timely` | 197,522; 1,006,953; 235,362 |
| `version_durable`, `latest_version`, `outcome_committed`, `at_most_once` | 249,442; 151,337; 132,395; 74,251 |
| `change_committed`, `change_confirmed`, `role_enforced`, `ramp_gradual` | 33; 32; 76; 19 |
| `stop_counted` | 10 commands, during which 11,051 agents acted outside the rollout |
| `old_key_ignored`, `new_key_followed` | 198 and 40 clients |

Two results were not expected.

- **`fabric.toml` under `calibration_reversal` raised no coverage alert.** In 251 versions `range_error` reached at most 0.66, and `training coverage` printed `covered`.
  The medians moved only to about the low ends of the declared ranges. The oracle share of 0.887 keeps the margin for wrong ranges, but the operator is told the other one. This is calibration-2, with an error far larger than it described. It is not fixed.
- **Under `graded_descent`, 22% of honest submissions were refused,** nearly all as `SUPERSEDED`, against 0.7% to 1% in the other `learning` fleets and 0.1% in virtual time.
  The run on one machine had 18%, and its log shows rounds cut to exactly `2f + 1` rows, which is the rule against a surplus. A live worker crafts this attack in the thread that computes honest gradients, so rows probably miss their slots. That was not verified.

A run in virtual time on another seed confirmed the missing alert, with an oracle share of 0.78, which is below that margin.

## The last run

`disks` ran again on one machine with 1,000 agents online, on the release's code without its last change of the learner, which restored the guard of an overruled simulator.
It had no violation in 373,827 requests, 110 versions and 43 commands.

## Changed tests, against e955dcd

Of 1,747 test functions, 261 names are gone and 181 bodies changed. These were read; the others, mostly of receipts, restores, meter files and the supervisor, were not.

| Tests | Verdict |
|---|---|
| The gateway's: `test_gateway_service.py`, `test_transports.py`, `test_updates.py`, `test_cache_bounds.py`, `test_rounds.py`, `test_codec.py` | As strict, except that other tasks now run between batches and not between datagrams, so one test sets the batch size to 1. That is the design |
| `test_missing_reports.py`, `test_delayed_fetches.py`, `test_device_reports.py` | Stricter about counts, through a property test. Five cases had no successor: a report across a restart, a peer's clock that was set back, a fault after a restarted counter, delayed fetches at a restarted worker, and truncated files. `test_report_order.py` has them, and all passed |
| `test_retries_in_flight.py` | Each case has a successor in `test_daemon.py`, and two expected failures became tests |
| `test_controller_state.py` | The twelve deleted tests inferred an override's mode from an old log. The controller now holds the occupant's temperature instead, which a property test covers. Different, and not looser |
| `test_return_check.py` | **Looser where pairs are now randomized:** clear harm may act for 13 episodes instead of 7, and a good policy loses one episode in 47 instead of none. Noisy stationary returns and three missing fallback returns in four had no successor; `test_return_check_noise.py` has them, and both passed |
| The takeover tests, now `test_hostile_majority.py` | **Weaker, as the product is.** 70% negated rows had to cause a rollback with a gain above 0.75. Now they must raise a lasting alert, on eight seeds instead of one, and either the gain stays or devices refuse. Without ranges, that gain need only be positive. It is outside the 20% promise |
| A later change of that test, which moved its last assertion from round 10 to 20 | Accepted, although weaker at round 10. The author withdrew it after restoring the guard, and reports that its limit for each round then fails on two seeds of eight. The test above is unchanged |
| The early pull's test in `test_learner_service.py`, and sampling-1's successor | As strict, and stricter |
| attack-1's expected failure, now in `test_group_dissent.py` | A stricter limit, but after 0.35 hours instead of 0.2 |
| `test_inventory_keeps_the_margin` | As strict: a strict expected failure at 0.95 from minute 30 on, which still fails if the last value is below 0.9 |
| `test_tails.py` | New since e955dcd. Its limits are fixed numbers on seeded data, and each test asserts a weight |

## Capabilities without an earlier independent test

| Capability | Trial on a running cluster | Result |
|---|---|---|
| The batched gateway | Two runs of 14,400 requests from 600 devices, in shuffled bursts: valid, sent four times, mutated before sealing, corrupted, oversized, and of unknown agents | No request was served twice, no corrupt or undecodable one was served, and no reply exceeded its request without a cookie |
| `training coverage` | At version 0, and after 39 versions of `year.toml` under `graded_descent` | `unknown`, and then `covered` |
| A dissenting group overrules the simulator | `reversed_mixer.toml` with `reversed_share=0.45`, 1,000 devices, no attack, and the leader killed at version 10. One run | `simulator_correction` was 1 from version 21, and the coverage `model_error`. **The gain was -2.1 at versions 9 and 16**, and still negative at 29. It was 4.3 and rising when the run ended at 49 |
| The byte budget when a full disk recovers | Four agents with budgets of 8,000 to 60,000 on a real full file system, 76 restarts in 3.3 fleet hours, counted at their sockets | At most 0.88 of the budget in any hour. Only the smallest budget came near its limit |
| The C client's `slot_seconds` | Eight devices, against the schedule of another client's reply | Equal, rounded down |

The fleet's report counted a job update and promotions as rollbacks, because it counted gaps between the rounds' versions. It now counts the entries.
