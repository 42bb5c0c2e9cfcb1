# followup-4: An empty replica waited for one busy peer's archive

Found by a model tester. Release 0.6.0 has it too. With a read transaction open on the first peer, the repair took 670 s, although the second peer was idle.

**Cause.** The 120 attempts for one peer all came before the first for the next.

**Fix.** Busy peers are tried in turn. In the tester's script, the copy from the second peer now begins 0.5 s after the first request.

**Test.** `test_busy_peer_does_not_delay_the_copy_from_an_idle_one` in tests/server/test_peer_copy.py
