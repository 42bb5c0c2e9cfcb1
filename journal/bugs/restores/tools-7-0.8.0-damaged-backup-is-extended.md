# tools-7 (0.8.0): `backup create` exits with 0 for a backup that cannot be restored

Found by a model tester, who changed one byte of an old row.

**Cause.** Old entries were verified once a day, which neither the manual nor the report said.

**Fix.** Every run verifies them, unless the archive is large. That verification can take minutes, and the shipped timer runs every five. The report then has its age.

**Cost.** A complete read of a small backup in each run. Damage to a large one can still go unnoticed for a day.

**Test.** `test_backup_reports_damage_to_its_old_entries_within_a_day` in tests/server/test_commands.py.
