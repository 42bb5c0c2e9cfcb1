"""Loggers whose handlers cannot block the control loop, or keep the agent's thread from a stop."""

import atexit
import logging
import os
import threading
from collections import deque

_HANDLER_TIMEOUT_SECONDS = 0.25
_EXIT_TIMEOUT_SECONDS = 10.0
_MAX_PENDING_RECORD_COUNT = 1000


def _disable_blocked_handlers(logger: logging.Logger) -> None:
    """Keep `logging.shutdown` from waiting for a handler of `logger`. It still closes the other handlers."""
    for handler in logger.handlers:
        if handler.lock and handler.lock.acquire(timeout=_HANDLER_TIMEOUT_SECONDS):
            handler.lock.release()
        else:
            vars(handler).update(dict.fromkeys(("acquire", "flush", "close", "release"), lambda: None))
    if logger.parent:
        _disable_blocked_handlers(logger.parent)


class _RecordDispatcher(logging.Filter):
    """Handles records in order in a daemon thread, which runs only while some are pending.

    Unlike a `QueueHandler`, it leaves the firmware's handlers, filters and propagation as they are.
    """

    def __init__(self) -> None:
        super().__init__()
        self._reset_state()
        os.register_at_fork(after_in_child=self._reset_state)
        atexit.register(self._wait_for_records)  # runs before `logging.shutdown`

    def _reset_state(self) -> None:
        self._lock = threading.RLock()  # a signal handler may log
        self._records: deque[logging.LogRecord] = deque(maxlen=_MAX_PENDING_RECORD_COUNT)
        self._thread: threading.Thread | None = None
        self._logger_name = ""
        """Of the record that `_thread` handles."""

    def filter(self, record: logging.LogRecord) -> bool:
        """Queue `record`, and wait for it if it is the only one, so that an exit right after it keeps it."""
        if threading.current_thread() is self._thread:
            return True
        with self._lock:
            self._records.append(record)
            if self._thread and self._thread.is_alive():
                return False
            self._thread = thread = threading.Thread(target=self._handle_records, name="log", daemon=True)
            try:
                thread.start()
            except RuntimeError:  # the process is at its task limit, so these handlers have no timeout
                self._thread = thread = threading.current_thread()
        if thread is threading.current_thread():
            self._handle_records()
        else:
            thread.join(_HANDLER_TIMEOUT_SECONDS)
        return False

    def _wait_for_records(self) -> None:
        with self._lock:
            thread = self._thread
        if thread:
            thread.join(_EXIT_TIMEOUT_SECONDS)
        if thread and thread.is_alive():
            _disable_blocked_handlers(logging.getLogger(self._logger_name))

    def _take_record(self) -> logging.LogRecord | None:
        with self._lock:
            if self._records:
                return self._records.popleft()
            self._thread = None
            return None

    def _handle_records(self) -> None:
        while record := self._take_record():
            self._logger_name = record.name
            try:
                logging.getLogger(record.name).handle(record)
            except Exception:  # `FileHandler` raises if it cannot open its file
                logging.Handler().handleError(record)
            except BaseException:  # after a `KeyboardInterrupt`, the caller's thread is still alive
                self._thread = None
                raise


_DISPATCHER = _RecordDispatcher()


def get_logger(name: str) -> logging.Logger:
    logger = logging.getLogger(name)
    logger.addFilter(_DISPATCHER)
    return logger
