# operator-9: 65 exclusions locked the rollout at 0

Found by the model tester of the `operator` area. Every positive share was refused, also after a restore.

**Cause.** The limit of 64 counted exclusions, which are never refused and which no command removes.

**Fix.** Only positive label shares count, and only a command that raises their number is refused. The suggested `max(64, current count)`
over all shares would still have refused every new label.

**Test.** tests/server/test_operator_writes.py::test_exclusions_do_not_count_toward_the_limit_of_label_shares

**Cost.** None.
