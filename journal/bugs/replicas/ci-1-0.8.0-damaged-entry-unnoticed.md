# ci-1 (0.8.0): a damaged entry stays unnoticed for up to a day

- **Found by** CI, once: `disk/corrupt_running_archive` saw no repair within 60 s, and all five replicas were `ready`. The preceding fault had no part in it.
- **Cause:** only a read or the daily verification found damage, and each process reads an entry about once. The gateway caches its manifest and its policy, and the uploader moves on.
  The fault damages the last four entries, so it passed only if some process had yet to read one of them. Mostly that was a standby uploader, which runs up to 1 s behind.
  Of ten injections, nine were noticed within 1 s and one after 15 s. Until 0.8.0 the fault damaged a table that every lookup read.
  No answer was wrong, but the archive counted towards the majority that lets etcd drop the entry.
- **Fix:** the archiver scrubs the hash chain in a cycle, up to 4 MiB or 1,024 entries every 10 s. A failure starts the complete verification, as a reader's report does.
  A cycle over 1 GB of entries takes 40 minutes. The derived tables, and the administrators' entries in pruned partitions, still depend on a read or the daily verification.
- **Not chosen:** making the fault read the entries itself, which leaves the day. Repeating the complete verification at a fixed duty cycle, which takes a core for minutes on a large archive.
- **Cost:** 25 to 29 ms of CPU time for most steps, and up to 90 ms, in six steps over an archive of 12 MB on a saturated machine. Up to 0.4 MB/s of reads.
- **Test:** `test_damaged_entry_that_no_process_reads_again_is_repaired` in `tests/cluster/test_archive_repair.py` waits for the uploader first, and so fails without the scrub. The fault is unchanged.
  The scrub would now hide a lost report from the live tests, so `tests/server/test_archive_scrub.py` tests each trigger alone.
