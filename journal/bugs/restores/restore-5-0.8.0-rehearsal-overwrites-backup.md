# restore-5 (0.8.0): `backup create` against a rehearsal overwrites production's backup

Found by a model tester. The backup got the rehearsal's log and server key.

**Cause.** A rehearsal continues production's hash chain, and its new key looked like a replacement.

**Fix.** Before it appends anything, the command looks for a test restore after the backup's head. Refusing at that entry would be too late, because the entry before it sets the shares to 0.

**Cost.** One more request for each run, and a page of the audit after a restore.

**Test.** `test_only_a_successor_of_production_extends_its_backup` in tests/deployment/restore/test_from_backup.py.
