# Test the target size with lightweight devices on the agent's own planner, beside real agents

## Problem

Sampling, the device table, polls and bounded storage were each measured alone. No live cluster had run with 10,000,000 enrolled
and 1,500,000 online. `bench scale` used real agents, which cost 1e-5 cores each: 30 cores for the peak, before any gradient.

## Options

| Option | Why not, or why |
|---|---|
| Real agents on more machines | 30 cores, and no local run |
| Devices as rows of arrays with a sender in C, as in the study of 0.7.0 (0.18 cores for 1,500,000) | A second implementation of the envelope, the codec and the schedule, without retries, delays or churn |
| Small Python objects on the product's codec, `Link` and `SlotPlanner`, and a timer wheel | Chosen. 1.0 core and 5.9 GB for 1,500,000 devices at 11,000 requests a second. A connection costs about 200 µs, so a storm needs many cores |

Latencies are taken at the socket, so they exclude the simulated links but include the generator's own lateness, which is reported beside them.
The generator checks that no fetch gets an older version than one that any device had received before it was sent, and that a version has one digest.
Everything else is checked on the history of the real agents.

What it does not send: HTTP, parity parts, padded fetches, hedged fetches, and a submission again after a missed slot. Devices of the ramp have no delay until they hold the policy.

## The first run

10,000,000 enrolled, 1,500,000 online, 3,000 real agents. Three replicas with three gateway workers each, and the generator, shared 10 cores of a busy machine.
It is one run, with the gateway that handles one datagram at a time. The leader was killed after 210 s of steady load, and the stop followed 36 s later.

| | Goal | Steady | After the kill |
|---|---|---|---|
| Rounds that committed | 99% | 7 of 7 | 12 of 12 |
| Fetch p99 | 0.1 s | 0.119 s | 0.24 s |
| Close to acknowledgement, p99 | 0.15 s | 0.43 s | 0.61 s |
| Submissions that missed their slot, worst round | 5% | 0.2% | 1.1% |
| Stopped within 300 s; plus the round trip | 95%; 99% | | 97.3%; 99.95% of 1,079,614 |
| `rollout set` | 2 s | | 0.65 s |
| Cores of all replicas | | 3.9 | |
| A replica's memory and disk | | 3.8 GB and 4.4 GB | |

It found:

- The checker rebuilt its table of names for every enrolment entry, which is quadratic: 1,500 entries times up to 10,000,000 names. It also kept every device's labels. The check now takes about a minute.
- The first enrolment after a restart replayed every key, took 34 s, and failed at the client's default timeout. Enrolment ran at 6,800 a second. A search for a rare label failed, and the scrape after it took 50 s. The streamed enrolment replaces that code.
- The median fetch took 0.063 s on idle workers too: it waits for the next confirmation of the head, and those were 0.1 s apart.
- Of the 185 ms from the pull to the entry, 105 ms were the learner's step and 33 ms the lookup of 3,000 public keys among 10,000,000. The early pull now reads those keys.
- In a smaller run, a site's loss cost 42% of one round's submissions their slots ([incremental-mirror.md](incremental-mirror.md)).

A wrong guess: I expected the limit of 250,000 sessions in a worker to break the two surviving replicas. Their p99 only doubled.

## The question for separate machines

One machine cannot hold five replicas of 8 cores beside the load, has no distance between sites, and cannot lose unsynced writes.
Does the cluster keep every promise and commit 95% of its rounds for half an hour with 3,000,000 online, while the leader's site loses power and returns, and another site is cut off?
In particular: do three replicas carry the polls of all five together with a stop's acknowledgements, and does a replica with 10,000,000 devices return under that load?

## The answer

Yes, in one run of a development build on seven 8-core virtual machines, which took 55 minutes with the enrolment at 22,200 devices a second. docs/performance.md has the figures.

| Minute of the steady load | Event | Result |
|---|---|---|
| 0 to 5 | None | Fetch p99 0.20 s, and close to acknowledgement 0.24 to 0.41 s. Both include the distance between the sites |
| 5.5 | The leader's site loses power, 12 s before a close | That round commits on time, with 2,715 rows. A quarter of the requests time out for as long as the site is down |
| 8.4 | It returns | Ready after 8.3 and 11.2 s, of which 5 to 6 s lie between the start of etcd and the first reply |
| 12.4 | The new leader's site is cut off from everything, and the stop follows 32 s later | The three others serve 38,000 replies a second during the acknowledgements, with a fetch p99 of 0.4 s |
| 21 | The fifth replica loses power and its disk | It serves after 85 s, and its device table takes longer |
| 22.6 | The first site loses the other replicas, but not the devices | It refuses, and the devices move. No round pauses |

- The worst round's missed slots, 9.5%, are above the goal. I did not identify that round.
- The check of outcomes is thin: sampling gave the 5,100 real agents 56 acknowledgements. The log's 197,274 rows were checked for duplicates, lag and slots.
- After the power loss, 6,140,000 devices that had never connected counted as presumably unstopped, and will for 96 hours. That follows the rule for a crashed gateway, but it hides the end of a stop in `unstopped_count`. `online_unstopped_count` still shows it.
- A second load of 1,500,000 started 4 minutes after the first had ended, and as many again connected at once, in 28 and 36 s on the two machines. The generators were late by 27 s, so they were the limit.
  3 of those 4 rounds paused, with half of the usual rows: the cohorts had been drawn from the first load's devices, and its rate was meant for twice the fleet. That cause is inferred, and the run ended before a recovery.

## The second run, and overload

The same cluster ran again 37 minutes later, with the batched gateway and a storm.

- Commands took 0.7 to 2.1 s, and the scrape 1.9 s.
- The storm connected all 1,500,000 devices in 96 s. The generator was up to 95 s late throughout, so that is its own limit. The nine workers used about 3.9 cores for 16,000 devices a second, or 240 µs each.
- **sampling-1:** all five steady rounds paused although the whole fleet attended, with "2783 submitted, 2821 required". When the first run ended, the unanswered invitations had raised the silent count to 1,366,000.
  The cluster had no fully attended window, so its population was 913,161, and the bound covered every row above the usual honest ones: 1,410 of 2,783.
  I first took this for the effect of any long outage. With scripted devices, outages of 10 to 200 rounds after a full window pause no later round, and 25 silent rounds after the first 25 pause the next 46.

`bench ingest`, one run each on 8 cores of a busy machine, in submissions a second:

| | Result | |
|---|---|---|
| Release 0.7.0 | 11,526 | Learner 69% busy. CPU seconds: gateways 87, learners 56, etcd 10 |
| Now | 9,477 | Learner 99% busy. Gateways 118, learners 75, etcd 20. The cause was not isolated |
| The same code, two minutes later | 11,923 | So the machine's other load, or a learner that falls behind once, decides the figure. Preparation and step together fill most of a round of 2 s |
| A busy process on each core | 810 | 2 of 7 rounds committed. Each busy process has its own session, so the three replicas together got 1.8 cores |
| Two cores, 4,000 and 8,000 offered | 1,529 and 1,798 | Every round committed, but late. The peak of two cores was not measured, and the fleet grows with the offered rate |

The benchmark had two faults. It divided by the time between closes, so one round before a stall showed 2,843 a second. And it assumed that agent indexes follow the order of enrolment, which no longer holds above 100,000 devices.

## The one-machine figures that left the manual

They combine the two runs above, with 1,500,000 online and three replicas on 10 shared cores: 19 of 19 rounds, a fetch p99 of 0.11 s with a confirmation every 0.06 s, and 0.43 s from close to acknowledgement.
The five machines confirmed every 0.1 s, and used a median of 3 cores each. During their storm, commands took up to 3.8 s, and a scrape 7.2 s.
