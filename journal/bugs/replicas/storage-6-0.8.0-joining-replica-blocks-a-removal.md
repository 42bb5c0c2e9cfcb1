# storage-6 (0.8.0): A lost replica cannot be removed while another is joining

Found by a model tester. The joining replica waited for the lost one, and `cluster remove` waited for the joining one.

**Cause.** The command refused every removal of an active replica during an addition.

**Fix.** It refuses only that of a ready one. The joining replica asks for its vote once the departed voters are gone; otherwise the leader would keep evicting its non-voter.

**Cost.** None.

**Test.** `run_overlapping_changes` in tests/faults/test_supervisor_model.py.
