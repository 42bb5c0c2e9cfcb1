# outside-13 (0.8.0): A conflict ended a takeover, and an error printed a password

A model tester saw each once. One status 409 on the fence failed the takeover, and a password inside `AWS_ENDPOINT_URL` appeared in the status.

**Fix.** A write is repeated after a concurrent one has failed. Errors omit a URL's user information, the secret key and the session token.
Of outside-14 (0.8.0), the unit now has `OOMPolicy=continue` and advises an optional path, and the manual forbids archive classes and applies the manifest on the server; none of that was run.

A store that answers 403 for a missing key passed `cluster init`, and then confirmed nothing. Creation now reads a missing key before its first write.

**Open.** Of outside-14, the gateways' contact rings are still mapped files, whose preallocation a copy-on-write file system does not honour. No fix was attempted; the one to try is `nodatacow`.

**Tests.** tests/repository/test_s3_store.py, and `test_store_that_forbids_the_read_of_a_missing_key_is_refused` in test_log.py.
