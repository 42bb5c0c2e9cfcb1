# operator-1: An abandoned write undid an emergency stop

Found by the model tester of the `operator` area. An interrupted `rollout set 1` committed 20 s later, after `rollout set 0` had exited with
0.

**Cause.** `plan_write` used `after_index` only to find its own `commit_id`.

**Fix.** `changes/conflicts.py` refuses a positive share, resume, release, rollback, reconfiguration or relabelling that would undo an entry
after `after_index`. Stops are never refused.

That alone left a gap: a command can stall before it has read the head, and then reads a head that includes the stop. `get_read_index`
therefore steps back over entries whose time lies within its own duration. An expiry time in the request was rejected: a replica with a
wrong clock could then block every raise, and replicas of 0.6.0 refuse unknown fields.

**Test.** tests/server/test_operator_writes.py

**Cost.** Of two concurrent raises, one must be repeated. A replica that still runs 0.6.0 does not apply the rule.
