# review-2: A job update ran any function on the replicas

Found by the model tester of the `review` area. `environment.name = "shutil:copyfile"` copied the server key, and after
`--replace-server-key` the new one.

**Cause.** Replicas import and call the name, and an update could change it.

**Fix.** An update may only keep the name, or return to the first. Adding it to the fixed prefixes would not have sufficed: the client's
`digests` were merged over the settings, so a digest named `environment.name` masked the change. A job that 0.6.0 stored keeps running, but
a restore gives it a new key only with `--trust-environment`.

**Test.** tests/coordinator/test_job_update.py

**Cost.** New code must be installed under the committed name. An administrator still chooses the options of the owner's environment.
