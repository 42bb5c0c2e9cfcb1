# client-2: A restore silences a 32-bit agent on a slow link

Found by a model tester of the clients. After an interrupted download from a restored cluster, a device with 32-bit Python had no policy after two hours online.

**Cause.** A restore skips many version numbers. The agent took `len` of the range of all rotations in between, which raised `OverflowError` in every poll.

**Fix.** `predict_rotations` returns at most the last 2^20.

**Test.** tests/agent/test_update_chain.py.

**Cost.** None known.
