# A version's age comes from closed rounds and a monotonic clock, and probes allow for the round trip

## Problems

1. With one replica's clock 6 hours slow, `FleetgradNoNewVersion` stayed silent through 180 paused rounds. That replica
   clamped the age to 0, and the rule takes the minimum over the replicas.
2. At a round trip of 0.2 s, 2 of 4 status commands called a serving replica unreachable: 0.5 s do not cover a TLS handshake.
3. At 0.3 s and the default election timeout, one failure stopped all service, with no warning before it.

## Options for the age

| Option | Result |
|---|---|
| Take the maximum in the rule | Rejected: one fast clock, or one lagging replica, then pages the operator |
| Only the monotonic time since this process saw the version | A restart resets it, so a crash loop hides the stall |
| The larger of that and the paused rounds' duration, which the log records | Chosen. The timestamp is used only for a version that precedes the process, and can only raise the result |

## Probes

A longer constant timeout would slow every status while a replica is down. Each probe now adds a multiple of the
measured TCP round trip, and the same measurement is compared with the election timeout (`FleetgradLinkSlow`).

## Release gates

Every `rollout set` and quarantine used to collect the status of all replicas first, in case one ran 0.4.0. A hung
replica therefore delayed a stop by the probe's timeout. A rolling upgrade now starts from 0.7.0, so only job updates and
the log format's upgrade ask. `test_only_a_large_rollback_waits_for_the_upgrade`,
`test_label_shares_are_not_rewritten_by_a_replica_of_release_0_5` and three cases of
`test_write_is_refused_while_a_replica_would_misread_it` tested those gates, and went with them.

## Footers, a wrong guess

The rule "a last line without a time is a footer" dropped `########,########` and `TBD,TBD` silently. Treating every full-width
line as a row would refuse `Generated by,ACME`. Placeholders are a closed class, so they now count as damaged times.
