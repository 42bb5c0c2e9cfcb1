# members-3 (0.8.0): With an unwritable output directory, a device's own key is committed before the error

A model tester of the fix of tools-4 found it on a read-only mount. `agents rotate-key` exited with 1, and had replaced the key.

**Cause.** `check_files` only reads, and such files are written after the commit.

**Fix.** The check writes and deletes a file first. If a write still fails after the commit, the error says that the keys are enrolled, and a repetition writes the files.

**Test.** tests/server/test_enrolment_file.py::test_unwritable_output_directory_says_whether_keys_are_enrolled
