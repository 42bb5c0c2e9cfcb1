# clients-8: the reply that reports a rollback first renews the rolled-back version's lease

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

`record_permission(True)` was called while the rolled-back version was installed. After a kill at that moment, an offline restart acted on it with a new lease.

## Cause

`Agent.receive` renewed, saved and announced the lease before it handled the rollback.

## Fix

`_record_permission` first deletes the saved lease and withdraws the permission. A renewal is saved and announced only after the policy is saved, and there is no permission until a valid version is
installed. See [clients-7](clients-7-rollback-reply-without-part.md) for the rule. A kill before that first deletion equals a lost reply.

## Test

`tests/agent/test_rollback.py::test_reply_that_ends_a_stop_gives_the_rolled_back_version_no_lease` restarts an agent from the state after every write.

## Failed or rejected attempts

The first version no longer reset `may_act` of a restored policy. The restarts in the new test found that before it landed.

## Cost

Two more writes each of `lease` and `session` per rollback.
