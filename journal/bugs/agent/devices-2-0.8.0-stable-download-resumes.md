# devices-2 (0.8.0): the download of a promoted version never resumes

- **Found by** a model tester.
- **Symptom:** six sessions of 40 s each downloaded the same 9 of 15 parts.
- **Cause:** only the newest version's download was saved. `rollout canary` also discarded the download, although the weights stayed.
- **Fix:** `stable` saves the base, and `stable-download` the parts. A download continues under a new version number if its digest is the same.
  The other download had the same mistake on a smaller scale: it was saved every 8 parts, so sessions of fewer never progressed. A process now saves its first 8 parts singly.
  The stable policy of an earlier server key is now a base after a restart too.
- **Cost:** up to 8 further writes per process, and the base and the parts on disk during a download.
- **Test:** `test_stable_download_resumes`, `test_sessions_that_receive_few_parts_complete_a_download` and `test_stable_policy_of_an_earlier_key_is_the_base_after_a_reboot` in `tests/agent/test_acting_policy.py`.

A model tester separately reported the earlier key's case as clients-7 (0.8.0), after `keys update-files`.
