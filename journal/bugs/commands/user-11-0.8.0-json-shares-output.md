# user-11 (0.8.0): An environment's output broke `--json`

A model tester found it with an environment that prints in its constructor.

**Cause.** The result shared standard output with user code and child processes.

**Fix.** With `--json`, every command keeps that descriptor for its result, and points descriptor 1 at standard error.

**Test.** tests/cli/test_json_output.py.
