# field-7: A C `submit` that reads a pipe blocks every `fetch`

Found by the model tester who retested the devices' fixes. While `submit` waited for its gradient, `fetch --timeout-seconds 5` printed nothing
for 20 s, and so reported no stop.

**Cause.** The program held the state's lock while it read its inputs.

**Fix.** Both commands release the lock while they read an input or resolve a name.

**Test.** `test_submit_that_waits_for_its_gradient_does_not_block_a_fetch` in tests/c_client/test_program.py.

**Cost.** The lock is taken again after each of those steps.
