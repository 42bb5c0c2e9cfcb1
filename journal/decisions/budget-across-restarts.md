# No request relies on the wall clock, or on a credit that each restart renews

Two exceptions let restarts exceed the byte budget. A process that could not save got the budget of 3 minutes at each start, which is 900 KB an hour with a restart
every minute (recorded-18). Until the first reply, a fetch used the meter as the wall clock had aged it (client-1a). This decision closes both.

A device that cannot write has no memory across a reboot, so it cannot tell its first boot from its sixtieth. Any credit at the start therefore breaks the budget in
some restart loop, and the only safe income is time that has provably passed.

| Option | Result |
|---|---|
| **Chosen: a token bucket that is empty at the boot** | The budget holds by construction. The bucket lives in the runtime directory, and fills from the start of process 1, so a process restart costs nothing |
| A smaller credit | One fetch of one part is 1.6 KB, so a restart every 15 s exceeds 300 KB |
| The gateway's memory of the device's bytes | Each worker has its own, and none sees lost requests |
| A preallocated meter file | It helps on a full disk, but not on a read-only one. [Added in 0.9.0](../bugs/agent/review-14-0.8.0-limits-on-an-unwritable-disk.md) |
| Polls that rely on the wall clock | 108 bytes at each restart is 39 KB an hour at one every 10 s |

The bucket refills by 80% of the budget in 5,100 s, not 3,600, because replies can arrive 1,500 s after their requests.
After a restart with a full meter, a poll without `IS_POLL` fetches the round that confirms the downtime. It costs a slow link one more round trip.

## What it costs

With an unwritable disk, the first fetch leaves 80 to 140 s after the boot at the default budget, where it left at once. With a budget of 10,000 it takes over an hour.
A disk that recovers at a reboot still hides the traffic since its failure (recorded-18a).

A first version limited fetches to 30% of the budget whenever the downtime was unconfirmed. That cost a restarted 600 s link its one-round-trip download,
so the limit applies only after a process that got no reply.

## Changed tests

The expected failures of recorded-18 and client-1a are now normal tests with more cases, in `test_budget.py` and `test_short_sessions.py`. These tests demanded the credit, and
cannot pass together with them:

| Test | Before | Now |
|---|---|---|
| `test_stop_arrives_after_a_start_on_a_read_only_disk` | Acts within 60 s | 130 s, or 90 minutes with a budget of 10,000 |
| `test_lost_fetches_do_not_silence_an_agent_on_a_full_disk`, `test_replayed_counter_does_not_delay_the_policy_on_a_read_only_disk` | The agent starts at the boot | It starts hours after it. The limits are the same |
| `test_restored_reservations_do_not_block_the_uptime_share_on_a_full_disk` | A fetch within 2 minutes | A poll within 2 minutes, and a fetch within 4 |
| `test_budget_holds_through_restarts_on_a_full_disk`, budget 30,000 | Boots of 600 s use a quarter of it | Boots of 1,800 s use a twentieth |
| `test_short_sessions_resume_after_an_outage` | Budget 30,000 | The default budget. At 30,000, 50 unanswered sessions of 10 s fill the meter until uptime ages it |
| `test_blocked_handler_hides_no_stop_and_no_rollback` | Every file write fails | Those of the state directory fail |

## A disk that recovers (recorded-18a)

An agent downloaded for an hour on a full disk, and was restarted after the disk had recovered. The new process read a meter without that traffic.
The bucket's document in the runtime directory now lists the unsaved bytes, and the first process that can save adds them to its meter.

| Highest hour, with a budget of 300,000 | Before | After |
|---|---|---|
| The process restarts | 397,938 | 280,706 |
| The device reboots | 397,938 | 397,938 |

After a reboot, the device's state is the same as if it had been switched off since the disk failed. So a rule for this case applies after every power cut.

| Option | Why not |
|---|---|
| Assume the bucket's whole traffic before each boot | Every boot would start with 24% of the budget, and a 600 s link would lose its download in one round trip |
| Take a `REPLAYED` refusal as evidence | A new process picks a random replica, and only the earlier one knows the counter |
