# root-1 (0.8.0): `keys init --replace-root` kept the leaked root, and exited with 0

A model tester followed keys.md as written, with the leaked file still at `root.key`. The leaked key could still replace the server key after the whole runbook.

**Cause.** The command reuses an existing file, so that it can be repeated. An unchanged root gave the same output as a new one.

**Fix.** With `--replace-root`, an unchanged root is an error that names the file. The command cannot tell that case from the repetition of an interrupted one, so it still completes that, and the message names both.

**Test.** `test_replacing_the_root_with_its_own_file_fails` in tests/server/test_barriers.py.
