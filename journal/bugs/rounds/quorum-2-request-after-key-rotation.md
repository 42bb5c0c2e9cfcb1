# quorum-2: a request just after its key rotation was dropped

**Found by** a model tester of the fix of load-5.

**How it showed.** 24 of 45 requests with the new key, sent as soon as the rotation was acknowledged, had no reply within 1.5 s.

**Cause.** The gateway knew the ID, and dropped the request by the old key in its own archive, which can be behind the log.

**Fix.** A request that fails authentication waits in the same queue of 256 as unknown IDs. After the next confirmation of the head, it is admitted only if the device's
key has changed. It causes no confirmation.

**Test.** `tests/server/test_gateway_service.py`, `test_request_with_a_new_key_is_decided_by_the_confirmed_head`. The tester's script had 24 of 24 requests served.

**Cost.** The 403 for a wrong key over HTTP waits for that confirmation, like the one for an unknown ID. While a flood fills the queue, the request is dropped as before.
