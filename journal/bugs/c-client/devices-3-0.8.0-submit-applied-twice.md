# devices-3 (0.8.0): after `keys update-files`, a repeated `submit` applies its gradient twice

- **Found by** a model tester, who dropped the replies to a submission and then replaced the server key.
- **Symptom:** one gradient was sequence 1 in version 1, and sequence 2 in version 2.
- **Cause:** another key in the provisioning file erased the submission and the history. A certificate for the same key kept both.
- **Fix:** both stay, unless the file has no root, or another `fleet_id` than the new file `state/fleet`. Earlier state lacks that file, and then only a key of generation 0 shows another cluster.
  The first fix had only that last rule. A model tester moved a device to a cluster that had replaced its key, and it kept the first cluster's submissions (firmware-2 (0.8.0)).
- **Cost:** that still happens if the device is upgraded from 0.8.0 and moved at once.
- **Test:** `test_repeated_submit_applies_once_after_the_file_gets_a_new_key` in `tests/c_client/test_certificates.py`, and `test_file_of_another_fleet_discards_the_submissions` there.
