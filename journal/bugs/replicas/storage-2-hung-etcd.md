# storage-2: a hung etcd was not restarted while another replica was down

**Found by** the model tester of storage and recovery.

**How it showed.** With one replica stopped and another's etcd paused, nothing was served for 120 s, and the status gave no cause.

**Cause.** The restart had the condition of a replacement: a quorum among the other replicas.

**Fix.** `HangWatchdog` kills an etcd that answers on neither port for 15 s, whatever the peers report, and the status names it. The peer port answers without a
quorum, so a healthy minority is left alone. At most 5 s count for each probe, since the supervisor may have been paused too. The timeout doubles after a start that never answered.

**Test.** `tests/cluster/test_hung_etcd.py`. The tester's script passes. One short `load/cpu_starvation` fault killed no etcd.

**Cost.** One more local request whenever the status request fails.
