# clients-3 (0.8.0): firmware that starts on a blocked disk hangs in `with AgentRuntime(...)`

- **Found by** a model tester, who made `fsync` block and restarted the example.
- **Symptom:** no setpoints in 120 s.
- **Cause:** the first poll and the last save ran in the caller's thread.
- **Fix:** the agent's thread does every write, and releases the state directory itself. `__enter__` waits 10 s for the first poll, and `__exit__` stops waiting once a write has blocked for 30 s.
  `FileStore` no longer calls `mkdir` for a directory that exists, which blocks on a frozen file system.
- **Cost:** after such an exit, the directory stays locked until the write or the process ends.
- **Test:** `test_blocked_disk_blocks_neither_the_start_nor_the_exit` in `tests/agent/test_callbacks.py`.
