# devices-10 (0.8.0): the README's loop acts on zero weights after a restart

- **Found by** a model tester, who compiled the example.
- **Symptom:** a lease for the saved version, and parameters that were never written.
- **Cause:** `fg_client_init` counted the saved version as installed, so no `FG_EVENT_POLICY` announced it.
- **Fix:** the first served reply returns the event, so firmware that copied the loop needs only the new library. If that reply has replaced the coefficients without installing them, the saved version gets no permission.
  The daemon compares digests, so that the event does not rewrite an unchanged policy.
- **Cost:** one reconstruction per start.
- **Test:** `tests/c_client/test_readme.py` compiles the code block, and runs it with a restart.
