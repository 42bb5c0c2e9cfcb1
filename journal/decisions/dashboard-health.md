# A dashboard that never looks healthier than the cluster

**Problem.** The page of 0.4.0 chose one state from a chain of conditions, and changed it only when a request ended. It stayed green
for 90 s while its request hung, and under `alie` with 24% filtered. A pause hid a degraded replica.

Now every problem has its own badge, and green means that there is none.

## Stale data

| Option | Verdict |
|---|---|
| A short timeout on the request | During an outage a valid answer takes seconds, because each replica first waits for a quorum. The page would lose the data that it needs most |
| The age since the last response | A response that was delayed for a minute would count as fresh |
| A separate timer on the age since the last answered request was sent (chosen) | Independent of how a request fails |

After SIGSTOP of `fleetgrad dashboard` on a live cluster, Chromium showed "Stale" after 7.8, 7.5 and 7.0 s. The test advances a fake
clock instead, so it does not depend on the machine's speed. That needed Playwright: `--dump-dom` waits for pending requests, and can
neither select text nor change the data between two polls.

## Announcing an attack

The filtered share was enough while the defence refused rows (19% under `alie`). Once it lowered weights instead, the same attack had 0%
filtered, so the page and an alert also use `coalition_fraction`. On live clusters of `small.toml`, it was 0.15 to 0.28 in most steps under
`alie`, and 0.09 to 0.18 in 3 of 27 honest steps, so the page averages it over at least ten steps. A hostile majority (80% `negated_reward`)
raised neither figure past its limit, and the page showed only "Below thermostat".

## The order of labels

The raw share put small groups first by chance, and counted late submissions as suspicious. The order is now the Wilson lower bound of
the filtered share, at three standard errors because up to 100 labels are compared. Submissions of one device are not independent, so
the sample size is at most the number of devices. In a live run of `small.toml` under `alie`, whose attackers are drawn without regard
to labels, a group with 28.6% filtered of 21 submissions moved from first to fourth of seven, and no group was marked.

## Figures

- The traffic figure divided five minutes of bytes by the current number of agents, so it rose as they left. It now divides by the
  agent-hours of the same samples, and fell from 33 to 17 KB in the 48 s after a fleet stopped.
- A replica evaluates only while it is watched, so its first answer can be hours old. The gain names its version, and is withheld if
  that is more than two rounds and 15 s old, or precedes a rollback.
- Not redrawing a panel that holds a selection would let it go out of date. The page updates only the nodes that changed instead.

## The page of 0.8.0

The page turns "Stale" within 10 s when its data stops. It reports an attack or fault if the suspects that are not quarantined exceed 2% of the
active devices. While it cannot get the suspects, it says so and keeps their last alarm. "Not stopped" and "Rollback pending" count the
devices that can still act. The agents of `fleetgrad fleet` control no building, so their activity is `unknown` or `off`.
