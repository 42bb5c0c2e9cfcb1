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

## Which policy a lasting pause holds

Both rollbacks used to restore the safe version, which may be a quarter of the tolerance below version 0. Without ranges, 70% `sign_flip` and `negated_reward` on `examples/own_calendar` paused
at -2.96 and -2.88, where version 0 has -2.47. The second rollback now restores the better of the trusted and the first version, and both pause at -2.47. A wrong simulator can still misjudge that comparison.
