# devices-3 (0.8.0): after `keys update-files`, a repeated `submit` applies its gradient twice

- **Found by** a model tester, who dropped the replies to a submission and then replaced the server key.
- **Symptom:** one gradient was sequence 1 in version 1, and sequence 2 in version 2.
- **Cause:** another key in the provisioning file erased the submission and the history. A certificate for the same key kept both.
- **Fix:** both stay, unless the file is certainly for another cluster: it has no root, or its key has generation 0 and so replaced none.
  Saving `fleet_id` would decide this exactly, but no earlier state has it.
- **Cost:** a device that moves with its state to another cluster, whose key has been replaced, sends its one undecided gradient there.
- **Test:** `test_repeated_submit_applies_once_after_the_file_gets_a_new_key` in `tests/c_client/test_certificates.py`.
