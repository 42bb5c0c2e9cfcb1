# clients-7: the agent acts on a rolled-back version after a reply reported the rollback

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

On a slow link, the first reply with `ROLLED_BACK` answered a submission. The device kept version 13 with `may_act=True`; the rollback was version 14.

## Cause

The protocol's rule invalidated only the versions up to the request's `highest_version_seen`, which is a round trip old. The flag does not say which version the
rollback created. The same gap covered the target of a running download, and an unflagged reply that arrived later.

## Fix

The rule in docs/protocol.md now makes a flagged reply a stop. Only a request sent after it renews the lease, and if that reply has no flag, `min_valid_version` already covers the rollback.
`Lease.record_reply` and `fg_update_lease` implement it, and the `lease` test vectors check both. The Python agent exempts a flagged reply that names the head, which bounds the rollback itself.

## Test

`tests/agent/test_rollback.py::test_no_reported_rollback_acts_in_any_order_of_replies_or_after_any_power_cut`, which fails on 0.6.0 with 4 of 4 seeds.
`tests/c_client/test_rollback_sequences.py` gives both clients the same sequences.

## Failed or rejected attempts

Ending the stop at any flagged reply with a part, as the bug's report suggested, was rejected: with two rollbacks, that reply can be a late one of the first.
The rollback's version in the reply would be exact, but the largest reply has no free byte, and old C clients refuse trailing bytes.

## Cost

One round trip without permission after such a reply, also if it arrives after the restored version was installed. No byte of the protocol changes.
