# Where the pause after an automatic rollback lives

## Problem

Release 0.5.0 kept the resume round in the optimizer's state. A job update emptied that state, which ended the pause and the
rollback's baseline, and `training resume` could not reach it. A repeated rollback also needed a pause that only an operator ends.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| New fields in `Rollback` and `State` | One entry, so trivially atomic. But a replica of 0.5.0 drops the fields. After its upgrade, its stored state would lack the pause and fail verification |
| A new field in `Rollback`, found by a search of the log | The state stays equal, but a leader of 0.5.0 would commit through the pause |
| Two entries in one etcd transaction | Changes the append of all three drivers of the state machine |
| The rollback, then an ordinary pause | A crash between them loses the pause |
| An ordinary pause that holds the rollback's plan, then the rollback | Chosen. Every release obeys the pause, and whichever learner comes next completes the plan |

The rollback is validated before its pause is appended. Otherwise an oversized one would have failed on every replica for ever.

An old leader does not end the 20 rounds: the pause then lasts until a new leader or an operator does. A pause that 0.5.0 began
ends at the upgrade.
