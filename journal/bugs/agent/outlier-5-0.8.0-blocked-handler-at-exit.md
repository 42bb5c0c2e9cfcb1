# outlier-5 (0.8.0): a blocked log handler keeps the process from exiting

- **Found by** a model tester in [an earlier round](outlier-5-failed-start-keeps-lock.md).
- **Cause:** the agent's log thread held the handler's lock, and `logging.shutdown` waited for it.
- **Fix:** if that thread still runs after the exit's 10 s, the handlers whose lock is held are neither flushed nor closed. Skipping `logging.shutdown` would lose the records of the other handlers.
- **Cost:** none without a blocked handler.
- **Test:** `test_blocked_log_handler_does_not_block_the_exit_or_the_flush_of_another` in `tests/agent/test_blocked_logging.py`.
