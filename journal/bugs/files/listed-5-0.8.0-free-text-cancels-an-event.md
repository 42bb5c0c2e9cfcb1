# listed-5 (0.8.0): Training counts an event that free text cancels

Found by a model that read the records of that release. Open.

**Cause.** A note outside the [closed grammar](../../decisions/free-text-in-events.md) refuses its file only if the column divides the rows into classes.
If every row has another note, such as `heat wave` and `annulé`, the file is read with a warning. The simulator then trains on one event too many. A report marks `event_kw` as unreliable.

**Failed attempt.** Refusing every unexplained text, except a note beside a `status` column, fixes this case. But it failed 6 of the 370 other tests that read events:
two ordinary files, with the descriptions `Low wind generation` and `Exported from portal`, and four whose reports must succeed with an unreliable metric.
The reader cannot tell an unknown description from an unknown cancellation, so the change was reverted. More cancelling words would fix only the given input.

**The departed home.** A report bounds a departed home without readings by the largest meter. The inputs are the same for any larger one, so no finite interval covers it.
See [called-devices-in-reports](../../decisions/called-devices-in-reports.md).

**Test.** An expected failure in tests/known_issues/test_input_files.py.
