# lease-2: One start with an earlier clock erases the byte meter

Found by a model tester of the device fixes. Starts that alternated between an earlier and the correct clock used 64,094 bytes of a budget of 30,000. It was a regression of [client-1](client-1-short-sessions-silence-agent.md).

**Cause.** The downtime was measured from the last save, but the rounds confirmed only the wall clock's advance since the last reply.

**Fix.** The rounds must cover all the time by which the meter has aged since the last reply. The part of a forward step that only corrects an earlier clock is no downtime.

**Failed attempt.** The first rule alone still allowed each start its first fetch: 52,792 bytes in 60 such cycles.

**Test.** The two `test_correction_of_an_earlier_clock_*` in tests/agent/test_short_sessions.py.

**Cost.** The session's optional field `last_reply` replaces `last_round`, which no release wrote.
