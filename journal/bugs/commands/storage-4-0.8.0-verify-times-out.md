# storage-4 (0.8.0): `versions verify` called an intact cluster invalid if the bucket was slow

Found by a model tester. With 80 ms for each request to the bucket, every replica timed out.

**Cause.** One page could need ten downloads, and the client did not repeat a request.

**Fix.** A page ends with its pruned partition. The download outlasts the read's deadline, and the client repeats that read for up to 120 s.

**Cost.** With a hung repository, a verification or a backup of pruned history fails after 120 s for each replica or command, instead of 15 to 45 s.

**Test.** `test_page_of_entries_needs_at_most_one_download` in tests/storage/test_pruning.py, and `test_page_of_entries_is_requested_again_while_its_download_runs` in tests/server/test_selections.py.
