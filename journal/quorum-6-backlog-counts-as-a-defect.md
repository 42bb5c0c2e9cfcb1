# quorum-6: a backlog over a slow link counted as a defect of the disk (partly open)

**Found by** a model tester of the cluster.

**How it showed.** A replica missed an enrolment of 200,000 devices, 19 MB in etcd, and returned behind links of 500 KB/s. In two trials its watchdog stopped etcd 4 and 6 times, it deleted its
directory and rejoined 2 and 5 times, and it served after about 200 s. The link carries that backlog in 43 s. The others kept serving. Release 0.6.0 has the same fault.

**Cause.** etcd serves only after its whole backlog. The watchdog's 15 s ran regardless of progress, and a stall during which the commit index had grown counted against the disk.

**Fix.** Partial. Growth of the commit index restarts the timeout, until it reaches the index that was known at etcd's start. A stall without growth doubles the timeout, as before.
In two trials of the tester's script, no directory was deleted.

**What stays open.** The replica is back no sooner. In the complete trial, etcd was stopped three times and served after 200 s; the other had not served at its limit of 150 s.
The commit index stood still for 20 to 70 s at a time, so its growth does not show that the member is receiving. The unconfirmed guess is that the leader repeats its large first message
for every heartbeat response, and that these copies fill the link. Counting the bytes that etcd's connections receive as progress is untried.

**Test.** `test_member_is_not_restarted_while_it_receives_its_backlog` in `tests/cluster/test_slow_replica.py`. The open part has none yet: it needs a link of limited bandwidth.

**Cost.** A member that stores its backlog but applies nothing is restarted only after it has stored it.
