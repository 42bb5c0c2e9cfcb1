# halfway-2: After a failed allocation, the learner committed an invalid entry

Found by a model tester, with a memory limit on a standby learner, 500,000 decisions in the open partition, and a gateway that still offered decided submissions.
The entry decided them again. Every archiver refused it, and the cluster stopped until a restore. Release 0.8.0 has the same lines.

**Cause.** `OpenPartition.add_round` counted the round and removed its tables before it merged them. The optional early pull logged the `MemoryError`, and the close used an index that lacked those keys.

**Invariant.** State whose update was interrupted is never used: it is assigned after all allocations, or discarded, or its process ends.

| Where an exception is caught | Now |
|---|---|
| Every reader of the decision index, including the gateway's start | The partition is assigned last. The highest sequence numbers, whose update can be repeated, come first |
| The learner's preparation, early rows and reseeding | The learner that failed is discarded, and so are the rows that it whitened. Before, only a failed step discarded it |
| The gateway's `_answer_exchanges` | `MemoryError` ends the worker, as it does elsewhere in that process. Any other exception still drops one request, so that no device can end the worker |
| The archiver | `write_transaction` already discards its caches after any exception. A `MemoryError` for a single entry now ends the process. Before, it was reported as an invalid entry, with advice to restore |
| The admin process | Unchanged. By reading, the key index, enrolment chain, event history and the archive's other caches assign last. The outcome metrics can count a round twice |

**Rejected.** Clearing the index after any exception of a reader: a damaged round or a cancelled read would repeat up to 1,024 rounds at each lookup.
Ending the learner at a `MemoryError`: if the rows cause it, only a paused round discards them.

**Tests.** `test_reader_loses_no_key_after_a_failed_allocation`, `test_learner_whose_call_failed_is_never_called_again`, `test_other_seed_does_not_get_the_whitened_rows_of_the_failed_one`, `test_failed_allocation_is_no_invalid_entry` and `test_failed_allocation_in_an_answer_ends_the_worker` failed without the fix.

**Cost.** After a failed preparation, the learner loads its job again. A gateway worker that ends loses its pending submissions, which devices repeat.
