# t-losses-1: A takeover ignores a fork that is recorded in the repository from before a move

Found by a model tester, in 2 of 2 runs. The takeover exited with 0 and no warning, lacked the fork's revocation, and kept a server key that the fork had replaced.

**Cause.** A fork records itself in the repository that its backup names. A restore read `forks/` only in the repositories that it downloaded.

**Fix.** A takeover or fork also reads `forks/` in every other repository that its log names, concurrently, with one timeout of 5 s. It skips the records of its own forks, and the repositories from before a rehearsal.
A repository that is lost, is blocked or has a damaged record only adds a warning: refusing would make the new repository depend on the one that it replaced.

**Test.** `test_takeover_is_refused_after_a_fork_from_before_a_move` in tests/deployment/restore/test_fork_model.py, whose state machine now also moves the repository.

**Cost.** Up to 5 s, and a warning in each restore, if an earlier repository is gone. The takeover of a fork is refused if the original's repository records a later fork.
