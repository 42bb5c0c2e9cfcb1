# reading-8: A staging file kept another owner and mode

Found by the model tester of the `review` area. It was found by reading, and reproduced in the test.

**Cause.** Staging files were opened without `O_EXCL`.

**Fix.** `write_file_durably` and the agent's `write_private_file` delete the file and create it exclusively.

**Test.** tests/server/test_files.py

**Cost.** None.
