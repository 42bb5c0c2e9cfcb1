# Tasks that outlive their session

**Problem.** A restarting replica once logged `Task exception was never retrieved`, with `Session is closed` from an attempt of an etcd transaction.

An attempt starts before its cancelled caller ends, so the caller itself had to outlive the session. Two kinds could:

- aiohttp forgets a handler's task when its client disconnects, and `AppRunner.cleanup` then does not cancel it.
- The archiver ran its loops with `asyncio.gather`, which leaves the others running when one fails.

| Option | Verdict |
|---|---|
| Treat a closed session as `EtcdError` | Hides the orphan, and reports a lost quorum that is none |
| aiohttp's `handler_cancellation` | A client could then cancel a handler at any time, which releases locks while their threads still run |
| Cancel and await the remaining handlers at shutdown, and use a task group in the archiver | Chosen |

An attempt's unexpected error now reaches its caller, if it still has one. Before, it was logged and the caller saw a timeout.

The race is a few loop iterations wide. Thirty stops of real processes of the old code, under disconnecting clients and with or without a quorum, did not
reproduce it. `tests/cluster/test_shutdown.py` forces the orphaned handler and the log line, and fails on the old behaviour.
