# review-epochs-1: A complete restore's deliberate change could not be repeated

Found by the generated chains of restores: 5 of 20 seeds failed. The test was then loosened to accept this, and a review showed that the system was wrong.
A restored cluster released a quarantine or set a label back. The restore of an older backup failed, and with `--skip-failed-receipts` it lost that change.

**Cause.** The replay assumed that every earlier restore may have lacked receipts ([tools-1](tools-1-later-receipts-undo-earlier.md)).

**Fix.** A restore's own receipt has a digest of all devices' keys, labels and quarantines. If the replay reaches the same digest, that cluster lacked nothing.

**Test.** tests/server/test_chained_restores.py::test_generated_chain_of_restores_loses_no_change now accepts no refusal and no difference.

**Cost.** A restore reads all devices once, and once more for each earlier restore that it repeats. With 100,000 devices, three successive restores took 3.9, 5.8 and 7.1 s instead of 2.4 to 2.7 s
(one run each, on a shared machine, with the other fixes of these receipts). After a restore by 0.6.0, which left no digest, the refusal remains.
