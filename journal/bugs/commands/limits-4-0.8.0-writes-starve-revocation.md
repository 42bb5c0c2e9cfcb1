# limits-4 (0.8.0): Small concurrent writes made a revocation fail on every replica

Found by a model tester. Beside four enrolments a second through two replicas, revoking 20,000 devices exited with 1 after 51 s. At full size, a mass revocation revoked nobody in its first 86 s.

**Cause.** Any other entry discarded the plan, which took longer than the interval between entries. The command listed all devices before its first write.

**Fix.** A revocation or quarantine looks its devices up once, and keeps their indexes across other entries. The command commits each page as it arrives, and the first has 1,000 devices.

**Cost.** A revocation by label that fails has revoked a part of its devices. One that follows another within 6 s still gives an overdue round up to 3 s.

**Test.** `test_stop_looks_its_devices_up_once_however_often_it_loses_its_index` in tests/server/test_stop_isolation.py, and `test_mass_revocation_begins_before_its_search_ends` in tests/server/test_selections.py. The tester's command ended after 2.4 s.

**Second fix.** The 6 s protected an overdue round from a stream of revocations (load-6), but also delayed the second of two commands. Now three revocations or quarantines through one replica may each preempt an overdue round, after its 0.5 s.
The fourth still waits for up to 3 s: each discards the computed step, so no rule can serve both an endless stream and the round. `test_only_a_stream_of_revocations_yields_to_an_overdue_round` shows it.
