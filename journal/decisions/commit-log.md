# The commit log on etcd

**Problem.** The log needs an append that is decided once, and a head that is confirmed after a request arrives.
etcd has three behaviours that break the obvious calls: a timed-out transaction often commits anyway, the
installable versions can serve a stale linearizable read after a pause, and a proposal that a follower forwarded
to a dead leader is never resent.

| Decision | Alternative | Why |
|---|---|---|
| An append is one transaction: compare the head, then put, or else read the entry back | Read back in a second request | Repeating the call is then the whole resolution of an ambiguous timeout |
| Compare values | Compare revisions | The head's value is its meaning, and needs no extra state in the caller |
| Confirm the head with a transaction whose unused branch has a delete | Put a dummy key | Both go through Raft. This one works over the quota, and creates no revision (`test_confirmation_goes_through_raft_and_stores_nothing`) |
| Start another attempt every 0.2 s, and keep the earlier ones | One attempt at a time with a timeout | A short timeout starves a slow cluster, and a long one delays failover; see below |
| CRC-32 on every value | Trust etcd | etcd does not checksum its database file. A changed byte in the newest entry has no successor to expose it |
| Use only the local member | Fail over to a peer's member | A replica that may not vote then cannot answer either, with no further rule |

**Overlapping attempts, alone.** Seconds from the death of etcd's leader to the first completed transaction through
a follower. Three replicas on two shared cores, election timeout 500 ms, 20 trials each of SIGKILL and SIGSTOP.

| Client | Median | Worst |
|---|---|---|
| One attempt at a time, 2 s timeout | 2.0 | 2.05 |
| Overlapping attempts | 0.8 | 1.03 |

**Wrong guesses.**

- The first corruption flag described only the last read. The archiver fetched the entry from a peer and cleared the
  flag before the supervisor could see it. It is now a timestamp, compared with etcd's start time.
- The test for that flag still failed three times, because etcd 3.4.16 returned the intact value after the file
  had been changed. Corrupting the second newest entry works, so the newest write is evidently served from memory.
- etcd's warnings would help operators, but at that level it logs one line per request to the JSON gateway. Removing
  the certificate's common name, which the line mentions, changed nothing. The level is `error`.
