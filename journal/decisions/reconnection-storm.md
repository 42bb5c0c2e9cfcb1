# The reconnection storm

**Problem.** In `bench scale`, 150,000 new agents connect while one of five replicas is down. On separate machines the last
one had its policy after 70 and 59 s; the goal is 60. One round paused because 12 of 16 live gateway workers missed the
learner's 0.4 s, and a replica lost its head confirmation.

Everything here ran on one 32-core machine over loopback, and except in the last section that machine was busy.

## The roofline

A new agent needs two exchanges: its first fetch is refused with a cookie, and the second is served.

| Microseconds per agent | Limit | Gateway's core at `f7df9d4` |
|---|---|---|
| X25519 and key derivation | 39 in libsodium; OpenSSL's exchange takes 44 | 53 |
| Verified lookup among a million devices | 6 in batches with cached pages | 16 to 45, by page cache misses |
| Four AEAD calls | about 4 | 30, nearly all in PyNaCl's argument checks |
| Four system calls | 14 | 14 |
| Decoding, schedule, sequence recovery and encoding, twice | | about 75 |
| Total | about 65 | about 200; 185 to 222 in a live worker |

So eight workers need 4 s for the storm, and could not do it in less than 1.2 s. The other 55 s were not work: they were
timeouts. An agent without a round-trip sample waits 4, 12 and 36 s, and a fifth of the agents spend one of these on the
dead replica. The aim is therefore that no live replica causes a timeout.

## Wrong guesses

- **The fair queue.** It was suspected of halving the workers' speed. A log line for each request that enters it
  counted none in two storms: a fetch from version 0 to the head is routine, and two answers create no debt.
- **The gateways were the limit.** The load generator used 730 microseconds per agent, and the gateways 400.
- **`OVERLOADED` refusals, which suspend an agent for 30 to 60 s.** No recorded history had one.

## The load generator

`Shard.run_until` handled a process's 10,000 connections with one timestamp, and read no socket meanwhile. An agent's 4 s
began 2 to 3 s before its request left. Each event now reads the clock, replies are read after 256 events, and the
cyclic collector has the servers' threshold. All agents still connect at once.

One run each on 14 cores, with two workers per replica. Times are from the first request.

| Code | Enrolled | Agents with a retry; 20% must | Median | Last |
|---|---|---|---|---|
| `f7df9d4` | 1,000,000 | 65% | 11.1 s | 25.3 s |
| The gateway's changes below | 320,000 | 64% | 12.5 s | 16.9 s |
| And the generator's | 320,000 | 21% | 8.1 s | 15.8 s |

## One worker

A worker read 256 datagrams and answered 256 requests in each iteration of its event loop, which is about 35 ms. A candidate
pull needs about ten iterations, because its connection has expired since the last round. A head confirmation needs about five, and
after 0.2 s it is repeated on a new connection. Meanwhile online agents waited behind the storm in the socket's buffer, which overflowed.

- **Slices:** reading and answering stop after 2 ms.
- **Queue:** requests without a session wait in memory, 20,000 at most, and are admitted in half slices. The others pass them.

`python experiments/first_contacts.py --busy-loop-count N`: 19,000 agents reach one worker within 0.5 s, and nothing is retried.
Ranges are of three runs.

| Busy loops on its core | Change | New agents served | Online agents served | Their median, s | Slowest pull, s | CPU per served agent, microseconds |
|---|---|---|---|---|---|---|
| 0 | None | 63 to 66% | 92 to 100% | 0.75 to 1.04 | 0.16 to 0.24 | 186 to 222 |
| | Slices | 44 to 49% | 82 to 89% | 0.68 to 0.89 | 0.03 to 0.04 | 223 to 299 |
| | Queue | 61 to 63% | 84 to 92% | 0.81 to 1.30 | 0.18 to 0.24 | 199 to 311 |
| | Both (chosen) | 100% | 100% | 0.11 to 0.12 | 0.04 | 198 to 228 |
| 2 | None | 53 to 54% | 88 to 100% | 2.7 to 3.0 | **0.77 to 0.94** | 202 to 216 |
| | Slices | 41 to 42% | 84 to 87% | 3.6 to 5.3 | 0.13 to 0.16 | 278 to 383 |
| | Queue | 58 to 61% | 94 to 97% | 1.5 to 1.9 | **0.43 to 0.53** | 195 to 257 |
| | Both (chosen) | 83 to 100% | 99.8 to 100% | 0.32 to 0.39 | 0.11 to 0.17 | 337 to 416 |

Bold pulls miss the round. Slices alone lose more datagrams, since the socket is read for a smaller share of the time. The queue alone still
reads only 256 datagrams per long iteration. On a shared core the chosen design costs 60 to 90% more CPU per agent; the cause was not
found. The lost confirmation was not reproduced: its machine had a third of its CPU time withheld.

Acknowledgements of a committed round now use the same slices. Before, 4,600 of them held the loop for 0.5 s under `bench ingest`.

### Unknown agent IDs

The first version of the queue was a regression under a flood. Reading became faster than one lookup per datagram, so IDs that are not
enrolled filled the queue and displaced new agents. The queue now checks 64 IDs per query. A set of all enrolled IDs would be faster still, but each
worker would load it at start-up, and it would bypass the archive's checksums. The batch only filters: admission reads the record again, because a
revocation can arrive in between.

200 new agents, while each of three workers receives random IDs. One run per row, and two for the third.

| Datagrams a second | Code | New agents served | The slowest | Online requests served |
|---|---|---|---|---|
| 60,000 | `f7df9d4` | 200 | 12 s | 95% |
| | Queue, one lookup each | 195 | 26 s | 100% |
| | Queue, batches (chosen) | 200 | 0.14 s | 100% |
| 100,000 | `f7df9d4` | 186 | 26 s | 55% |
| | Queue, batches (chosen) | 200 | 12 s | 97% |

## Less work per agent

| Option | Gain, of about 200 microseconds | Verdict |
|---|---|---|
| Refuse a fetch without a cookie before building its reply | 30 to 35 | Chosen. The refusal is the same |
| Refuse it on arrival, before the head confirmation | About 40, and one wait of 50 ms | A replica without a majority would send a cookie instead of `NO_QUORUM`, which costs a slow link a round trip |
| Derive keys from the batch's records | About 12 | Not built: a record could be stale by then |
| X25519 from OpenSSL | 9, less the key derivation | Not built: a second implementation of `crypto_kx` |
| Store derived keys in the archive | 53 | Not built: every backup would hold secrets |

The batch's extra lookup costs about what the earlier refusal gains. Side by side on an overloaded machine, `first_contacts.py` gave 295 to 315 microseconds
per served agent at `f7df9d4`, 311 to 337 with slices and the queue, and 317 to 399 in release 0.3.0. The release is no cheaper per agent; it loses no requests.

## Late gateways

| Option | Verdict |
|---|---|
| A longer wait for every pull | A frozen replica would delay the version by that much, and a failover has only 3 s |
| Keep the learner's connections open | Saves a few iterations, but not for a new leader |
| Wait longer only if the round would pause for too few rows | Chosen |

The learner then waits for the outstanding responses for up to a tenth of a round, within the request's 3 s, and computes the round
again. A worker whose last request timed out is not awaited, so a frozen one delays one paused round. With slices, one pull was late
in all the runs, and its round had too few rows even with it. So only the tests show this wait saving a round.

## Too few cores

Seven cores for the five replicas and all agents, with 320,000 enrolled, reproduce the failures of the separate machines. One run per row.

| Code | Last agent served | Never served | Pulls that missed the round | Steady fetches, p99 |
|---|---|---|---|---|
| `f7df9d4` | 59 s | 48 | 6 of 8 | 4.6 s |
| Slices, queue, generator and late gateways | 60 s; 99% within 39 s | 0 | 0 | 0.12 s |
| And the earlier refusal | 33 s | 0 | 0 | 0.11 s |
| And the agent's fix below | 33 s | 0 | 0 | 0.11 s |

The third row gains more than its 15% of CPU explains, so part of it is the machine's other load. In the second row, every late agent that was examined had the same
history. It left a slow replica for the dead one, and returned when the slow one's cookie arrived. Then its request to the dead replica timed out, which
counted against the current replica and sent it back to the dead one, now with a timeout of 22 s. A timeout at a replica that the agent has left is now ignored.

A full-size run of the last row's code, with four workers per replica, got about 6.5 of its 14 cores from an overloaded machine. It took 56 s, and steady fetches had a p99 of 0.33 s.

In all five runs one round of the storm paused. That is correct: the benchmark takes every online agent away, and the new ones had not yet computed enough gradients.

## Fetches that go to the dead replica

A fifth of the agents use the killed leader, which is down for half of the steady period, so 8 to 9% of its fetches get no reply. None was refused. The p99
of 29 s with retries came from the start of the benchmark, which is a storm too: those agents' only round-trip samples had a median of 5.6 s and a p99 of 10 s, and
set their timeouts for the next 24 minutes. No gateway can answer for a dead replica, so this figure stays above the agent's margin of 1.5 s.

## On an idle machine

Three alternating runs of `bench scale --gateway-workers 4 --steady-seconds 90` at full size, on 32 idle cores.

| Code | Last agent served | Fetches with retries, p99 | CPU of the whole run |
|---|---|---|---|
| `f7df9d4` | 12.3 to 12.8 s | 11 to 19 s | 2,145 to 2,307 s |
| `c41be5a`, release 0.3.0 | 15.3 to 15.5 s | 4.9 to 6.5 s | 2,017 to 2,071 s |

With enough cores the old gateways were already fast enough, and the storm's figure is 3 s worse. The floor is the dead replica's 4 s timeout plus
8 s of jitter. The old generator started that timer at the storm's nominal time, and the new one when the request is sealed, after it has created
its agents. That probably explains the difference; it was not timed alone. The changes help where CPU time is short. They have not been run on separate machines.

## The exact rules of 0.8.0

After an enrolment, idle workers derive each device's session keys into a file that they share, `data/devices-*/session-keys`, at 72 bytes a device.
It is a cache: a missing or damaged record is derived again at the device's first request. Protect it like the server key.
Up to 20,000 first requests wait in each worker, behind those of connected agents, and further ones are dropped. Fetches of old versions also wait, in a fair queue.
A round that lacks rows waits for up to 24 s, so an agent that connects during its slot's round submits at once, even after the scheduled close.

A gateway worker decides requests in **batches**, as rows of NumPy arrays, and so does the simulator. A request gets the answer that it would get alone.
A native library receives, opens, seals and sends the datagrams, and decides nothing. An overloaded worker stops reading its socket, so the kernel drops the excess.
