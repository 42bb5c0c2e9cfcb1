# Getting a rolled-back policy out of buildings

## Problem

A rollback was an ordinary new version. A real building explores under one policy for a whole batch of episodes, 64 days by
default, so it kept acting on the bad policy long after it had installed the good one. A rollback of many blocks also takes up to an
hour to download, and a revoked device, which gets no update, kept the bad policy for ever. The manual's procedure is to
revoke the cause and then roll back.

Clients of release 0.1.0 reject trailing bytes and unknown reasons or outcomes, and its gateways reject unknown request flags. The
only free space is in the reply's flags.

## Options

| Option | Why not |
|---|---|
| The actor follows every new version | A gradient needs one policy for its batch |
| The actor guesses from the size of the update | A rollback of a few versions looks like training |
| Send the rollback's version number | It needs a new field, so a new message version and an order of upgrades |
| A flag on the part: "a rollback lies between base and target" | Replies to submissions and to revoked devices have no part |
| A flag on the reply: "a rollback came after your `highest_version_seen`" | Chosen |

Any reply that raises `highest_version_seen` past a rollback has the flag, so it cannot be missed, if the agent saves both together.

The flag does not say where the rollback is, so the agent invalidates everything below the reply's target. On a slow link several
requests in flight carry the old number, and each of their replies invalidates the version before it. That can cost a batch that is
at most one round trip old. A restore counts as a rollback too, since the lost log may have held one.

The gateway finds the last rollback in the archive when it starts. A field in the replicated state would have been simpler, but an
existing archive's saved state would then contradict its entries, and count as damaged.

## Result

In `tests/agent/test_rollback.py`, with batches of 64 episodes, the first action after the next exchange is that of the restored
weights, or the fallback while they download. The agent and the C client of release 0.1.0 pass their catch-up, link and live-cluster tests
against a gateway that sets the flag. They ignore it, so they keep the delay until they are upgraded.
