# backup-5 (0.8.0): A repository that refuses writes can be neither taken over nor forked

Found by a model tester. The repository's file system was full. `--take-over` could not write its fence, and `--fork` was refused because the whole log was readable.

**Cause.** The refusal of a needless fork treated readable as writable.

**Fix.** `--fork` first repeats the conditional write of `repository.json`, in each repository that a takeover would write. If that fails, the fork continues the whole log, and warns that the old cluster is not fenced.

**Cost.** One write that changes nothing. A store that accepts it, but refuses the fence, still gets both refusals.

**Test.** `test_repository_that_refuses_writes_is_forked_with_every_change` in tests/deployment/restore/test_moves.py.
