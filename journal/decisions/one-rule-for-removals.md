# One rule for removals

In 0.8.0 the command and the supervisors judged a removal differently, so an accepted one could wait for ever (storage-5 (0.8.0)).

| Option | Result |
|---|---|
| The supervisor judges the whole change | Not built. After a step, etcd's members no longer show where the change began. It would also let a command remove a running replica of what are in effect three |
| Allow an addition while a replica is leaving | Not built. The removal would still not complete by itself |
| **The command judges each step, as the supervisor does** | It refuses the reported case. That is not enough: readiness can change after the command, as when a lost replica of three returns |
| **And an accepted removal proceeds once every voter is ready** | No repair can make it safer then, and the operator has accepted the resulting size |

The model's `run_overlapping_changes` loses, removes and restarts replicas during other changes, and requires that each accepted change completes.

One wait remains. If two active replicas remain and one of them is lost while another is still leaving, the lost one cannot be removed, since a cluster has at least two. Repair it, or use `cluster move`.
