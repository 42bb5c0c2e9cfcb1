# A session on a 600 s link

## Problem

In sessions of two hours, such a link had a gradient applied in 62% of its windows. The goal was 85%, and late-versions.md called 84.6% the limit.

That limit was wrong. The figure divides applied gradients by online windows, and a slot needs no connection: a submission can wait at the
gateway until the lag limit. A policy is 570 s old when it arrives and a submission travels for 570 s, which leaves 660 s of the 1,800 s.
A session that starts after `k` round trips and uses `w` seconds of that wait keeps `exp(-k / 6) * (1 + w / 7200)`.

| Round trips | No wait | `w` = 530 s |
|---|---|---|
| 1 | 0.846 | 0.909 |
| 2 | 0.717 | 0.769 |

Of the missing 23 points, 13 went to the cookie's round trip. The rest went to lost packets and to the budget's reservations, each of which
cost a further round trip. So the goal needs one round trip, the wait, and protection from loss together.

## Options

| Option | Verdict |
|---|---|
| Answer an unvalidated address in full, a few times a day | Not built. A stolen key would amplify 80-fold, and the protocol promises a factor of 1 |
| Let a slow agent make up a missed slot | Not built. Adversaries would choose their rounds, and the agent has no gradient in that time anyway |
| One padded request per part, each sent twice | Not built. 5 KB per part, and the mean download has 25 |
| One padded request per *parity* part of the update to a predicted version | Chosen. The agent need not know the size, since every surplus reply replaces a lost one |
| Fetch earlier, and submit as soon as the policy arrives | Chosen. Slots and the bound are unchanged |

The parity code is 50 lines of NumPy, because the firmware may depend on nothing else.

## Steps

40 agents, 76 hours, 2% loss. The first two columns have windows of 24 rounds. Seeds differ by 0.02, so compare within a column.

| Code | Seed 1 | Seed 3 | Seed 2, windows of 12 | KB an hour, seed 1 |
|---|---|---|---|---|
| Before | 0.593 | | 0.657 | 40 |
| Predicted download, parity parts, early submissions and copies of fetches | 0.807 | | 0.838 | 57 |
| Fewer copies; a timeout during an absence is no failure; fewer reserved parts | 0.797 | 0.831 | 0.844 | 55 |
| Fetch the head at the start of a long download, and regularly while slots are unknown | 0.817 | 0.837 | 0.846 | 57 |
| A download does not count against the pace; blocks cover the whole wait | 0.829 | 0.850 | 0.852 | 59 |
| Bursts of up to 62 parts, and more parts for a late head | 0.843 | 0.861 | 0.867 | 61 |
| More spare parts (chosen) | 0.847 | 0.863 | | 63 |
| Instead: fetch 35 s earlier still | 0.840 | 0.861 | | 61 |
| Instead: give up a slot 30 s sooner | 0.835 | 0.853 | | 61 |
| One round trip in every session and no loss, computed | 0.899 | 0.908 | 0.912 | |

On 30 new seeds the chosen code has 0.845, with a standard error of 0.002, so the goal is missed by half a point. Two more changes were tried on seeds 1 and 3.
Submitting even if only a fast packet can reach the slot gave 0.848 and 0.864. With more copies of fetches too, it gave 0.846 and 0.871, but broke the traffic tests.

The wait was not measured alone; by the formula it is worth 6 points. What remains is mostly absences of over a day. Their padded requests and reservations exceed the
hourly budget, so they take two or three round trips.

The costs: half as much traffic again on that link, and gradients that are about 55 versions old instead of 48. Only round trips of 600 s or more pay them.

## What went wrong

- An early submission takes any free slot, also one before its own. With only the block of its own slot, a sixth of an agent's submissions were stale
  once its queue had run ahead. Its two blocks now cover the whole wait, and a short rotation disables the wait.
- The experiment suspends an offline agent, but the shipped runtime kept probing, and would have begun each session in the backoff of an outage. It now waits while
  the kernel has no route. A link that fails silently still cannot know when to send its burst: 0.546 before, 0.684 now.
- After a restart the meter assumes that no time has passed, so the last session's bytes often leave no room for the burst: 0.555 before, 0.709 now.
  Trusting the wall clock would give up the budget's guarantee.

## Traffic

| Case | Change | KB an hour |
|---|---|---|
| 600 s link whose address changes within a round trip | Before | 59.8 |
| | A waiting submission replaces the padding of a fetch; more rotations are predicted | 53.0 |
| | A rotation is requested again after half a timeout, not a third | 50.6 |
| | A padded fetch leaves up to 280 s later, to serve several slots | 47.4 |
| The demo's fleet on two cores: 800 agents for 20 minutes, in `simulate` | Before | 53.2 |
| | Only a new agent's first probe is padded. Its 2.2 probes were 17% of all bytes | 46.9 |
