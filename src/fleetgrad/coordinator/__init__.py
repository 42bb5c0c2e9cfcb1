"""Admission, rounds and the replicated state machine. No I/O: callers supply time and storage."""
