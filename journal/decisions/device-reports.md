# What devices report

## Problem

`rollout show` counted assignments. With one device refusing the policy, one on an older version and one overridden, it printed 41 of 41 acting. After
`rollout set 0` it printed 0 while 0.4.0 firmware kept acting.

## On the wire

A 0.5.0 replica refuses an unknown flag or nonzero padding, so a rolling upgrade decides the design. These options were compared by reading, not by running.

| Option | Verdict |
|---|---|
| Spare bits of the fault byte | No room for a release, and an old replica shows every such device as faulty |
| A reply flag that invites the report | Uses the last free flag. The first fetch to each replica lacks the report, so new firmware looks old |
| Always send it, and repeat without it after `MALFORMED` | Chosen. It costs one round trip in six hours against an old replica, and a fetch without a report then identifies old firmware |

## In the cluster

Reports are unverified and change with every override, so they stay out of the log. Gateway workers hold them in their sessions. That alone would lose the 85% of the
fleet that is offline at every restart, so each admin process pulls the new reports every 30 s into a table of 14 bytes per device, and saves it without a sync.
The table replaced the separate collection of faults.

| One run on a shared core | 20,000 devices | 1,000,000 devices |
|---|---|---|
| A worker encodes the last 30 s of reports, with at most 250,000 sessions | 2 ms | 29 ms |
| Reading labels and assignments after an enrolment or a rollout change | 0.3 s | 16 s |
| Counting otherwise | 18 ms | 0.3 s |

The first version made a scrape wait for those 16 s. A scrape now gets the previous counts after 1 s.

The refusal alert counts online devices only. Over all devices, a version that every online device refuses would at first show as 15%.
Its limit is 35%. The first guess of 20% was too near an honest fleet, in which 4% to 17% refuse the latest version, depending on the scenario and the weather.

## Silent devices

"No submission in the newer half of the history" named most of a fleet in which being offline is normal. If under half of the fleet is active, a device
is now silent only after 96 hours without a fetch, which is also when it stops acting.
