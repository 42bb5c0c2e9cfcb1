# tools-4 (0.8.0): `agents enrol` and `agents rotate-key` committed, and then refused their input

Found by a model tester. With devices' own keys and an unusable `--output-directory`, they exited with 1 although the keys were enrolled.

**Cause.** The files of such devices are written after the commit, and only the writing checked them.

**Fix.** The same checks also run before the commit.

**Cost.** Each existing file is read twice.

**Test.** `test_refused_output_directory_commits_no_device_with_its_own_key` in tests/server/test_enrolment_file.py.
