# Giving slow links their share of slots

## Problem

An agent has one slot per window of 240 s, and a round trip can take 1,200 s. An agent that fetched, computed and submitted
in sequence would use one slot in eight. The fleet's gradient would then describe the buildings with good reception, and the
adversaries, whose links are fast, would be a larger share of each round.

The first planner already ran two cursors over the slots, one for fetches and one for submissions. The question was how
close to one gradient per slot that comes, and where it does not.

## Measurement

Real agents against the real gateway and round logic in virtual time (`tests/agent/harness.py`), always online, 8 agents per
delay, 5 hours after 2 of warm-up, delays varying by 20% per packet, 2% loss each way. The figure is the share of windows
with an applied gradient, counted from the committed manifests. Each has 600 slots, so differences of 0.02 are noise.

| `max_version_lag` | One-way delay, s | First planner | Now |
|---|---|---|---|
| 60 | 0.5 | 1.00 | 1.00 |
| 60 | 30 | 0.98 | 0.98 |
| 60 | 200 | 0.97 | 0.97 |
| 60 | 500 | 0.93 | 0.96 |
| 60 | 600 | 0.95 | 0.95 |
| 20 | 100 | 0.97 | 0.97 |
| 20 | 200 | 0.84 | 0.94 |
| 20 | 240 | 0.34 | 0.84 |
| 20 | 270 | 0.04 | 0.56 |
| 20 | 300 | 0.01 | 0.06 |

With windows of 24 rounds the shares are 1.00, 0.96 and 0.94 at 0.5, 200 and 600 s, and at lag 20 they are 0.91 at 200 s and
0.78 at 240 s.

At lag 60 the first planner was already at the floor: a lost submission cannot be repeated before its slot on any link
slower than a few seconds, which costs the loss rate (0.89 at 30 s with 10% loss).

At lag 20 it gave up early. A gradient's lag is at least the round trip, so 300 s each way is the physical limit, but the
planner added four mean deviations of margin to the round trip, found the policy too old, and skipped the slot. Three changes:

1. When the lag limit binds, the fetch gives up margin instead of leaving too early.
2. A slot that is due without a usable policy waits for one until the last moment, instead of being skipped.
3. The estimate of the round clock is averaged. One sample is off by half the difference of its two delays.

Each alone, at lag 20, in another run with smaller messages:

| Changes | 200 s | 240 s | 270 s |
|---|---|---|---|
| None | 0.84 | 0.37 | 0.04 |
| 1 | 0.84 | 0.47 | 0.10 |
| 2 | 0.92 | 0.47 | 0.17 |
| 3 | 0.85 | 0.34 | 0.03 |
| 1 and 2 | 0.91 | 0.76 | 0.48 |
| All | 0.93 | 0.81 | 0.56 |

The first two need each other: a later fetch is useless if the slot does not wait for its reply. The third gains nothing
alone, and a little once the margins are gone.

## Where the share is still lower: the start of a session

With churn (sessions of 2 hours on average, 146 online hours per row, counted from the manifests):

| One-way delay, s | New IP address in each session | Same address |
|---|---|---|
| 0.5 | 1.00 | |
| 200 | 0.87 | 0.92 |
| 600 | 0.71 | 0.80 |

A returning agent cannot compute before it has the policy, which takes one round trip, and a new address needs another for
its cookie. `exp(-4 * delay / 7200)` predicts 0.89 and 0.72 for the first column, so nothing else is lost.

`fleetgrad simulate scenarios/murrow.toml` shows the same, with windows of 8 rounds, no attack, 200 agents online for 6 hours
and a 4-neuron policy to save time. The figures are `applied_per_online_hour`, where 15 is every slot:

| `max_version_lag` | Group | First planner | Now |
|---|---|---|---|
| 60 | All agents | 13.0 | 13.2 |
| 60 | Links of 200 s or more | 8.3 | 9.1 |
| 20 | All agents | 11.9 | 12.2 |
| 20 | Links of 200 s or more | 1.2 | 2.4 |

These are lower than the manifests' counts: the report counts the outcomes that agents heard, and a slow agent hears those
of a session's last half hour only in its next session.

Considered for the cookie's round trip, and not built:

- **Pad the first fetch**, so that it needs no cookie. It brings one part, and an update after hours offline has several. The
  rest take a second round trip, and the policy is then twice as old as with a cookie.
- **Several padded fetches for a predicted version.** It would install a version that was never confirmed as the head.
- **Trust any authenticated request.** A compromised device could then use a gateway as an amplifier.

### After long absences

That estimate misses the catch-up. With Murrow's absences (11.3 hours on average), the default policy and windows of 24 rounds, about a
third of the updates exceed the 8 parts of one request. Such a session took four round trips: the cookie, the first parts, the rest,
and a fresh version, since the downloaded one was too old for a gradient by then. The agent now asks for the fresh version, against the
download's target, as soon as the last parts are requested, and holds that reply if it comes first.

The table has 40 agents, 2% loss and 416 online hours per row, on another seed than the change was developed on. "After" includes the other
changes of the agent since release 0.1.0. On the development seed, this change alone took the third row from 0.57 to 0.60.

| One-way delay, s | Session begins with | Before | After |
|---|---|---|---|
| 200 | A new address | 0.84 | 0.84 |
| 200 | The same address | 0.89 | 0.89 |
| 600 | A new address | 0.56 | 0.59 |
| 600 | A new address and a restart | 0.55 | 0.58 |
| 600 | The same address | 0.67 | 0.72 |

So the cookie costs 0.13 at 600 s and 0.05 at 200 s. Two more ways to save its round trip keep the amplification at 1. They were not built:

- **Credit for padding**, as in QUIC: eight padded requests pay for eight parts. The agent knows neither that its address has changed nor the
  update's size, so every slow session would pay 10 KB, an average hour's traffic. Gateways would need state per unvalidated address, and a rule against
  answering all eight.
- **A chain of padded one-part fetches** from rotation to rotation, whose last link reaches the head. It needs no change of the protocol, but it needs the
  time offline, which a restart loses. It more than doubles the catch-up's bytes, and at 2% loss a third of the chains of 11 links have a gap.

## Outcomes on a slow link

The first agent asked for an outcome only after the submission's own reply had come back, so an outcome took two round trips,
and with windows of 3 rounds that is more than the 16 submissions that the outbox holds. The query now leaves as soon as it would arrive after the
slot. If the submission was lost, the answer is `UNKNOWN`, which also triggers the retransmission.

## Timeouts after a reconnection storm

At 150,000 online, the agents of a killed replica waited up to 29 s. Their only round-trip samples came from the start-up
storm (median 5.6 s), and a later sample of 0.05 s *raised* the timeout, through the deviation. One of the first four samples
that is under a quarter of the estimate now replaces it. Later ones do not, since a link whose delay varies widely would
then time out constantly.

Rejected: keeping the first timeout of 4 s until two more replicas have been tried, which would cut the wait behind three silent
replicas from 72 to 32 s. The extra probes hurt slow links. In the power-cut test, over 24 seeds, the controller that crashes every
17 steps had 18.5 gradients applied without the change, 15.6 with one more probe, and 8.8 with two.

In a starved storm, all 750 agents that took over 40 s had one history: a timeout at a live but busy replica, a request to the dead
one, the late reply that brought them back, and then the dead replica's timeout, which sent them to it again. A failure now counts
only against the replica in use.

## Two round trips for any absence

The goal was 85% of the windows for a 600 s link with two-hour sessions. It is missed. A session that spends `k` round trips of
1,200 s before its first submission keeps `exp(-k / 6)` of its windows: 85% for one, 72% for two, 61% for three, before any loss.
Release 0.4.0 spent two to five: the cookie, eight parts, the rest, and one more for each lost part.

On a link with a round trip of 300 s or more, the agent now pads its fetches after 30 silent minutes, so the first part and the
download's target come with the cookie. It then asks for all other parts and for a fresh version at once, and for up to 24 parts twice.
The runs have 40 agents, 2% loss and 46 fleet hours on one seed.

| `rotation_versions`, window | Before | Padding alone | And the burst and the copies | And no parts of a short download |
|---|---|---|---|---|
| 120, 24 | 0.61 | 0.65 | 0.68 | 0.69, with a window of 12 |
| 20, 12 | 0.46 | 0.55 | 0.57 | 0.59 |
| 30, 12 | | | | 0.62; 0.68 with no loss |

Ignoring the budget's pacing and copying up to 40 parts gave 0.64 for 0.62, and was dropped.

One round trip needs as many padded bytes up as come down, and requests that agree on a version although they arrive up to eight
rounds apart. The best design found asks for each block separately, since a completed block is the same in every later version. It
was not built. By the formula it reaches about 0.85 at a rotation of 120, and only if gradients also wait at the gateway until the
lag limit. At a rotation of 30 it would cost 135 KB per session, two fifths of the sessions would exceed the budget, and the estimate is 0.76.

## Rotations shorter than the lag limit

Wrong guess: four blocks per submission would cover every case with no prediction. Only two blocks of the default policy fit a
datagram. The agent now sends the block that it expects in its slot. The other is its base version's if rounds were pausing, and
otherwise a neighbour. A submission that arrived early was at first refused as stale in its predecessor's slot; it now stays queued.

| `rotation_versions` | Share of slots at 0.5, 200 and 600 s | The same for agents of release 0.4.0 |
|---|---|---|
| 120 | 1.00, 0.99, 0.99 | 1.00, 1.00, 0.99 |
| 30 | 1.00, 1.00, 1.00 | 1.00, 0.96, 0.59 |
| 20 | 1.00, 1.00, 0.99 | 0.99, 0.53, 0.45 |

At a rotation of 30, a 600 s link whose address changes with every exchange got no gradient applied. Each of its updates spans two or three
blocks, a padded request brings one part, and the second round trip made the policy stale. It now asks at once for the update to each expected
rotation and from the last one to the head. That restores over 80% of its slots, for 60 KB an hour at windows of 8 rounds.

## One building type on all the slow links

`scenarios/murrow.toml` for two hours with no attack, seed 5. The type has delays of 200 to 600 s and all others at most 200 s. The figures
are its gain over the thermostat, as a share of that on ordinary links. No extra slots or weights were needed, and an adversary could have claimed either.

| Type | Lag limit 60, with 0.65 of the usual rows | Lag limit 20, with 0.2 of them |
|---|---|---|
| `modern_house` | 0.991 | 0.979 |
| `small_office` | 0.992 | 0.972 |

## Sessions on slow links in 0.8.0

If the round trip is 600 s or more, the agent spends bytes to save time. After an absence of up to a day, it fetches the policy in one round
trip, with padded requests for parity parts. Its submissions leave early, and still fill their slots after the link has gone.

These agents have sessions of two hours on average, are online 15% of the time, and return with a new address.
`python -m experiments.agent_links offline 600 24 60 SEED` gives the first row.

| One-way delay | Between sessions, the device | Rounds per window | Seeds | Windows with an applied gradient | Traffic per online hour |
|---|---|---|---|---|---|
| 600 s | Has no route, or is suspended | 24 | 30 | 84.5% (81.5% to 86.9%); the goal is 85% | 62 KB |
| 600 s | The same | 12 | 6 | 84% | 74 KB |
| 600 s | Loses its packets without an error | 12 | 2 | 72% | 55 KB |
| 600 s | Is switched off | 12 | 2 | 70% | 54 KB |
| 200 s | Has no route, or is suspended | 12 | 1 | 90%; 84% with `max_version_lag = 20` | 54 KB |

No hour exceeded 250 KB. If one building type has all delays over 200 s, it keeps at least 0.996 of its gain, or 0.982 with `max_version_lag = 20`
(two hours of `scenarios/murrow.toml` with `fleet.link_options_by_group`, for two types).
