# listed-3 (0.8.0): the retry of an applied submission got `STALE` once its decision had expired

Found by a model that read the records of that release.

**Cause.** `STALE` says that the gradient was not applied. It was also the answer for a number whose decision is no longer retained, because no code meant that.

**Fix.** The terminal outcome `EXPIRED` says that the submission can no longer be applied, and may once have been. Both clients ask for it with the empty section `ACCEPTS_EXPIRED`.

| Option | Result |
|---|---|
| Return the original outcome | The archive would grow with every decision, or a gateway would wait for the repository |
| Send `EXPIRED` to every client | Earlier firmware ignores a reply with an unknown code, and would retry for ever |
| `STALE` with `value` 1 | The C program of 0.8.0 prints that value as the version that applied the gradient |
| Decide by the reported release | Only fetches and polls have a report, and they may go to another gateway |
| **A section in the request** | 3 bytes for each submission. Replicas of 0.8.0 skip it |

**Remaining.** Earlier firmware still gets `STALE`, as does a request that has no room for the section. During a rolling upgrade, a replica of 0.8.0 answers `STALE` to any firmware.

**Test.** `test_retry_of_an_expired_submission_gets_expired`, in tests/agent/test_links.py and tests/c_client/test_state_machine.py, and `test_old_device_is_refused_and_catches_up_without_the_repository`.
Both history checkers accept `EXPIRED` exactly where they accepted `STALE` for an expired number.
