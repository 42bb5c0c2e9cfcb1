# Keep the membership in the log, and reconcile etcd with it one change at a time

**Problem.** Twenty files read a static list of replicas. Going from three to five took a shutdown and a restore, which sets every share to 0,
and replacing a machine meant editing and restarting every host.

## Where the record lives

| Option | Verdict |
|---|---|
| etcd's member list alone | It has one URL for each member, and no place for a replica that has not started. A stopped member cannot be asked |
| A key in etcd | A stopped supervisor cannot read it, and it is not ordered with the leases |
| An entry of the log (chosen) | Every process already follows it, it is on every disk and in the repository, and the stop counts learn of a new gateway before it can grant a lease |

A supervisor takes the highest version from its archiver and from its peers' reports. A first design also saved it in a file, which the archive made unnecessary.
The addresses in `replica.toml` override the record's for the same name. Names are never reused, so that needs no version in the file, and `cluster move` still works without a quorum.

Restarting the admin process and the learner after a change would have been less code. But all replicas apply the entry at the same moment, so all learners would restart together.

## The size of the quorum

2 and 3 voters have a quorum of 2, and 4 and 5 have one of 3. So the old rule "n or n - 1 voters" became "promote first if the count is even, remove first if it is odd",
which needs no current record. Only 3 to 4 and 4 to 3 change the quorum. Each change has two entries, before and after etcd's, so that the supervisors' majority,
which counts only active replicas, never exceeds etcd's quorum.

Replacing a lost replica by adding first, as many systems do, makes the new one necessary: with one of three lost, the quorum is 3 of 4 with 3 running. Removing first leaves 2 of 2, which is no worse than before.
The commands refuse the first order.

## Who reconciles

The design review asked for one reconciler on the leader. There is one decision function, but each supervisor applies it to its own replica, and the leader's also to those that have left.
A reconciler on the leader alone would lose three recoveries that are automatic today:

- The leader runs 0.7.0 during an upgrade, and has none.
- The leader's supervisor is paused or blocked on its disk while its etcd works.
- The leader does not know the new address of a moved replica.

The compare-and-swap for removals fences them all. A promotion now also invalidates the token, since a removal of a leaving replica assumes that no non-voter is about to vote.

## A new member's identity (closes ledger-1)

A joining etcd takes its ID from the first peer that answers, in the order of their URLs, and exits unless it resolves every member's host.
An earlier attempt hid the outdated peer behind a placeholder URL, and caused two worse bugs. The supervisor now writes the three records with which a joining etcd begins its write-ahead log,
with the IDs from the response that added the member. etcd then starts as after a crash, and asks nobody. That also deleted the placeholder URLs for hosts that do not resolve.
It depends on a format that the supervisor already parses. It was run with etcd 3.4.16 and 3.5.30, and not with 3.6.

## The controller

`etcd_member.py` mixed observation, decisions and I/O. `controller.decide_action` is now a pure function of one observation. A fact that costs a request or a trial process is returned as a `Probe`,
and the same observation is decided again with its result; collecting all facts first would have run the trial at every poll. The timers stay in `liveness.py`, and only produce a verdict.

The goal was a package well below 3,186 lines, and it was missed: it has about 3,630. Deleting what served 0.6.0 replicas and unresolvable hosts saved about 130 lines. Growth, removal,
the kept directory and the types between decision and I/O cost more. The liveness heuristics, about 850 lines, each fix a measured outage, and none could go without one returning.

quorum-6 stays open: the copies are queued by etcd's leader, which has no option for them.

## One etcd version

conda-forge's latest etcd is 3.4.16, so the download that needs no root cannot be the maintained one. `deploy/install-etcd.sh` needs Debian's apt, and a build from source needs a Go toolchain on every laptop.
So 3.4.16 remains the default on loopback, and every other deployment, including the image, uses 3.5.

## Addresses for devices

| Option | Verdict |
|---|---|
| The list in every reply | About 100 bytes each time, and no room beside a part |
| A request for it every few hours | No steady cost, but a replacement of all replicas within that time strands online devices |
| A digest in every request | No room beside a full submission, and a busy device never polls |
| A digest in replies, and a padded poll for the list (chosen) | 10 bytes a reply, and only in a cluster that has changed its membership |

A device behind a proxy cannot reach the listed addresses. A fallback to the provisioned ones after failures needed timers in both clients, and keeping them all leaves dead addresses in every failover.
The list names the removed replicas instead, and a device keeps exactly the provisioned addresses that it does not name.

## Tests

`tests/faults/test_supervisor_model.py` runs the real `decide_action`, `decide_marker`, `MemberReconciler` and transitions against a Raft in atomic steps, one request at a time, with late requests of killed supervisors.
It has no partitions, no damaged values and no clocks; `tests/cluster/` has those. Two mutation tests show that it finds a missing rule.
It found one fault: the late request of a removed replica left a non-voter behind. After that fix, 348 seeds of each of its four schedules passed.

| Removed or changed test | Now |
|---|---|
| `test_delayed_removal_of_an_evicted_rejoin_removes_no_further_voter`, `test_three_voters_of_five_replicas_commit_nothing_until_a_rejoin` | Removed with their code. Only the unconditional removals of a 0.6.0 replica caused these states. The model checks the quorum's size at every step |
| `test_rejoining_replica_names_the_host_of_a_live_member_that_it_cannot_resolve` | Unchanged. The host is now named because its report is missing |
| `test_follower_is_not_restarted_while_a_large_entry_arrives` | In `test_supervisor_decisions.py`, through whole steps |
| `test_failing_member_is_excluded_only_if_a_suspect_disk_can_replace_it` | `test_suspect_disk_starts_in_place_of_a_failing_member_only_if_no_entry_is_at_risk`. Its case of a non-voter was lost, until a review added `test_disk_of_an_unfinished_rejoin_does_not_replace_a_failing_member`. Its two cases of 0.6.0 peers are removed |
| `test_keys_of_replicas_of_an_earlier_release_are_compared` | The peers report digests, as every 0.7.0 replica does |
