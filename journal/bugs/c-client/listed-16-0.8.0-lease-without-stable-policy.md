# listed-16 (0.8.0): a device that cannot hold the stable policy acts on the newest version

- **Found by** a model's review of the documented limits.
- **Symptom:** after `rollout promote`, C devices and firmware before 0.8.0 acted on every new version.
- **Cause:** a gateway granted the lease whether or not the request stated a `held_version`.
- **Fix:** in the stable group, a fetch or poll without one gets `CONTROL_GROUP`, which all firmware since 0.5.0 obeys. The exception is a fetch with a section list and a submission:
  only the Python agent sends it, and it omits the section for lack of room. `rollout show` counts the devices, and names the remedy.
- **Cost:** such devices run their fallback while a version is promoted. They stop at their next request, without a ramp.
- **Test:** `test_device_gets_no_lease_in_the_stable_group_and_counts_as_unsupported` in `tests/c_client/test_state_machine.py`, and each kind of request in `tests/coordinator/test_promotion.py`.

The C client still has no byte meter, and a late reply that reports a rollback still ends a fresh permission until the next fetch.

**Review for 0.9.0.** A stable policy and a byte meter would be new features of the C client, so they were not built. The late reply has no safe fix: a reply that names no head does not say which rollback it reports,
and its request may have been served after a second one, although it was sent first. A poll's reply has no round that could order them. The Python agent stops too. Both clients then fetch, and so does firmware that follows the README.
