# record-1 (0.8.0): A job update during a promotion discarded training

Two model testers found it on live clusters, as record-1 and learning-1 (0.8.0). `training update` between a `Promotion` and its `Resumption` exited with 0, and training continued from the promoted weights.

**Cause.** The update's step copied the head's weights, and every step cleared `candidate_version`. Validation protected the candidate only from rounds.

**Fix.** `validate_entry` refuses every step in that gap unless its entry names its weights: a resumption, a promotion, which carries the candidate, or a rollback. `plan_write` gives a job update the pending resumption as a preliminary entry.
Archives do not apply the new rule, so logs with such a gap still open. Entries without a step, such as a stop, may still come between the two; they change no weights, and a stop must not wait.

**Rejected.** One etcd transaction for both entries: each may have 1 MB, and the second would be planned against a state that no archive has. Building the update's step from the candidate: the update and the job's last part can exceed one entry.

**Tests.** tests/server/test_version_origins.py, with a property over random commands in which no promotion is resumed by its own request.
