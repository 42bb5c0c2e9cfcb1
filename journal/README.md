# Journal

`decisions/` has one file for each design decision: the problem, every option with its numbers, and what failed.
`bugs/` has one file for each bug, grouped by subsystem. A file's name starts with the bug's ID, whose prefix has no meaning.
A file describes the code of its time. The [manual](../README.md#documentation) describes today's, and
[known issues](../README.md#known-issues) lists the bugs that are open. `python journal/create_index.py` writes this page.

## Decisions

- [acknowledged-stops](decisions/acknowledged-stops.md): A device counts until it acknowledges a stop, or its lease expires by logged monotonic time
- [acting-policy](decisions/acting-policy.md): One pure function selects the acting policy, and a replaced policy needs an uninterrupted lease
- [address-families](decisions/address-families.md): Names with IPv4 and IPv6 addresses
- [address-validation](decisions/address-validation.md): Long replies over UDP without a handshake
- [admin-writes](decisions/admin-writes.md): Administrators' writes, bulk enrolment and backups
- [agent-budget](decisions/agent-budget.md): The byte budget, outages and storage
- [agent-planner](decisions/agent-planner.md): Giving slow links their share of slots
- [all-year](decisions/all-year.md): Heating, and a limit on discomfort
- [attack-suite](decisions/attack-suite.md): The attack suite: finding the attacks that matter
- [attacks-on-other-tasks](decisions/attacks-on-other-tasks.md): Attacks with real gradients, other tasks, and the live gap
- [attacks-on-the-stateless-defence](decisions/attacks-on-the-stateless-defence.md): White-box attacks on the stateless defence
- [automatic-pauses](decisions/automatic-pauses.md): Where the pause after an automatic rollback lives
- [automatic-rollback](decisions/automatic-rollback.md): The learner's check on its simulator
- [baseline](decisions/baseline.md): The baseline commit
- [batched-gateway](decisions/batched-gateway.md): The gateway decides every request in a batch, and a native library moves the datagrams
- [boot-bound-lease](decisions/boot-bound-lease.md): A lease belongs to one boot, and is never on disk
- [bounded-archive](decisions/bounded-archive.md): An archive prunes only rounds, by partitions, after reading them back; used sequence numbers become ranges
- [bounded-rollout-entries](decisions/bounded-rollout-entries.md): Rollout entries of bounded size
- [bounded-state](decisions/bounded-state.md): Bounded state and fast repair
- [budget-across-restarts](decisions/budget-across-restarts.md): No request relies on the wall clock, or on a credit that each restart renews
- [building-task](decisions/building-task.md): The building task
- [bulk-write-pipeline](decisions/bulk-write-pipeline.md): Large enrolments are pipelined, and a label's devices are revoked by index
- [c-client](decisions/c-client.md): A C client as a test of the specification
- [c-state-machine](decisions/c-state-machine.md): The C client is one state machine, run by a daemon that the commands start
- [calibration-bias](decisions/calibration-bias.md): Remove the known biases between members and devices, and bound the others with a ridge
- [calibration-from-gradients](decisions/calibration-from-gradients.md): Calibrate the simulator from gradients alone, with a quadratic decoder and a threshold
- [calibration-release-and-cost](decisions/calibration-release-and-cost.md): End the calibration's thresholds once a range is off, and pay for its cost with a cache of days
- [called-devices-in-reports](decisions/called-devices-in-reports.md): A report counts an event for the devices that it called, and bounds the devices that it lacks
- [carrier-outages](decisions/carrier-outages.md): Committing while 60% of the fleet is online
- [certificate-rotation](decisions/certificate-rotation.md): Revoking certificates
- [closed-ports](decisions/closed-ports.md): Leaving a dead replica
- [coefficient-lag](decisions/coefficient-lag.md): Instability at a long lag
- [commit-log](decisions/commit-log.md): The commit log on etcd
- [commit-state-machine](decisions/commit-state-machine.md): One commit state machine
- [complete-disks](decisions/complete-disks.md): Let every complete disk vote, and queue the others
- [concentration-bound](decisions/concentration-bound.md): A tighter concentration bound
- [concurrent-ci-suites](decisions/concurrent-ci-suites.md): CI runs its suites concurrently, each on cores of its own
- [concurrent-step](decisions/concurrent-step.md): A large round's step runs its independent stages in threads
- [confirmation-interval](decisions/confirmation-interval.md): Confirm the head every 0.06 s
- [confirmed-steps](decisions/confirmed-steps.md): A long step needs the fleet's confirmation
- [containers](decisions/containers.md): Identify a disk by its sentinel's birth time, and start empty volumes from the repository
- [contradictions-0.8.0](decisions/contradictions-0.8.0.md): Contradictions between the documents of 0.8.0
- [contradictions](decisions/contradictions.md): Contradictions between the documents of 0.6.0
- [controller-inputs](decisions/controller-inputs.md): A control loop that cannot fail
- [controls-and-null-space](decisions/controls-and-null-space.md): Rows are compared with controls, and the majority's step avoids the null space
- [corrective-steps](decisions/corrective-steps.md): Corrective steps
- [cost-of-0.7.0](decisions/cost-of-0.7.0.md): What the fixes of 0.7.0 cost in speed
- [coverage-from-the-calibration](decisions/coverage-from-the-calibration.md): Alert on how far the calibration has left the ranges, and not on a test of the rows
- [cpu-starvation](decisions/cpu-starvation.md): Failover without enough CPU time
- [csv-input](decisions/csv-input.md): Reading users' CSV files
- [dashboard-health](decisions/dashboard-health.md): A dashboard that never looks healthier than the cluster
- [defence](decisions/defence.md): The defence
- [device-check](decisions/device-check.md): The controller's own check of a version
- [device-history](decisions/device-history.md): The vote and the majority's step use evidence over each device's rounds
- [device-reports](decisions/device-reports.md): What devices report
- [earlier-matrices](decisions/earlier-matrices.md): The attack matrices of releases 0.2.0 and 0.3.0
- [election-timeouts](decisions/election-timeouts.md): The tail of failover
- [enrolment-file-labels](decisions/enrolment-file-labels.md): An enrolment file lost labels
- [estimator-and-network](decisions/estimator-and-network.md): The estimator, the network and the block basis
- [etcd-stalls](decisions/etcd-stalls.md): Stalls that reported `ready`, and valid logs that were deleted
- [explicit-observation-scaling](decisions/explicit-observation-scaling.md): Firmware must state who scales the observations
- [fast-adversaries](decisions/fast-adversaries.md): The bound counts devices, and a sparse round takes no majority step
- [fault-testing](decisions/fault-testing.md): Checking the promises under faults
- [fedpg-br-baseline](decisions/fedpg-br-baseline.md): The FedPG-BR baseline: how strong can it be made?
- [fetch-cost](decisions/fetch-cost.md): The cost of a fetch that misses the cache
- [final-measurements](decisions/final-measurements.md): The measurements of 0.8.0
- [firmware-in-the-log](decisions/firmware-in-the-log.md): The log names the devices whose firmware has no lease
- [fitted-models](decisions/fitted-models.md): Fitting a controller's model
- [fleet-influence](decisions/fleet-influence.md): Trusted steps, and how much the fleet may move the policy
- [fleet-peak](decisions/fleet-peak.md): Keeping the fleet's peak down with only gradients on the uplink
- [forks](decisions/forks.md): A restore of a backup takes over its repository, and forks only if it cannot read it
- [free-text-in-events](decisions/free-text-in-events.md): Text in an events file is harmless only if a closed grammar explains it
- [full-size-runs](decisions/full-size-runs.md): Where the time goes in 0.9.0, before and after the speed work
- [gateway-request-path](decisions/gateway-request-path.md): The gateway caches catch-ups and keys, draws slots on arrays, and still decides one request at a time
- [generated-fleet](decisions/generated-fleet.md): Test the target size with lightweight devices on the agent's own planner, beside real agents
- [group-dissent](decisions/group-dissent.md): A group that exceeds any coalition overrules the simulator
- [hedged-submissions](decisions/hedged-submissions.md): Submissions that are sent to a dead replica
- [homes](decisions/homes.md): Homes with staged equipment
- [hung-supervisor](decisions/hung-supervisor.md): A hung supervisor was not restarted
- [idle-probe-connection-outlasts-a-partition](decisions/idle-probe-connection-outlasts-a-partition.md): A supervisor's idle connection outlasted a partition
- [incremental-mirror](decisions/incremental-mirror.md): Mirror pending submissions by cursor, in rounds of up to 5,000 rows
- [independent-plants](decisions/independent-plants.md): Independent plants
- [ingest-beside-busy-processes](decisions/ingest-beside-busy-processes.md): Ingest beside busy processes is limited by the step's share of a core
- [ingest-limits](decisions/ingest-limits.md): What limits ingest
- [job-in-the-log](decisions/job-in-the-log.md): The job in the log
- [job-safety-validator](decisions/job-safety-validator.md): One validator refuses unsafe jobs, at creation, at an update and at `training configure`
- [keys-and-targets](decisions/keys-and-targets.md): Commands that lost keys or reached the wrong cluster
- [large-fleet-administration](decisions/large-fleet-administration.md): Enrolment streams through a spool, and operators' queries read columns instead of rows
- [late-versions](decisions/late-versions.md): Late versions: storms, restarts, partitions and carrier outages
- [layout](decisions/layout.md): Packages by process, and the size of `make test`
- [leader-placement](decisions/leader-placement.md): Both leaders move to the most central replica, and the pull arrives at the close
- [leads](decisions/leads.md): Testers' leads
- [learner-constants](decisions/learner-constants.md): The manual states the learner's methods and proofs, and the journal keeps its constants
- [learner-election](decisions/learner-election.md): Electing the learner
- [learner-review](decisions/learner-review.md): Reviewing the learner
- [lease](decisions/lease.md): Permission to act as a lease
- [majority-overrules-the-simulator](decisions/majority-overrules-the-simulator.md): A majority's median overrules the simulator, by a continuous correction
- [manual](decisions/manual.md): Halving the manual
- [margin-on-homes](decisions/margin-on-homes.md): The margin on homes
- [matrix-0.4.0](decisions/matrix-0.4.0.md): The attack matrix of release 0.4.0
- [matrix-0.6.0](decisions/matrix-0.6.0.md): The attack matrix of 0.6.0
- [matrix-0.7.0](decisions/matrix-0.7.0.md): A short attack matrix for 0.7.0
- [matrix-0.8.0](decisions/matrix-0.8.0.md): A screening matrix of 0.8.0, and of the learner with device histories
- [membership](decisions/membership.md): Keep the membership in the log, and reconcile etcd with it one change at a time
- [monitoring-without-wall-clocks](decisions/monitoring-without-wall-clocks.md): A version's age comes from closed rounds and a monotonic clock, and probes allow for the round trip
- [offline-root-key](decisions/offline-root-key.md): An offline root signs each server key, and a replacement restarts everything that depends on the key
- [one-round-trip](decisions/one-round-trip.md): A session on a 600 s link
- [one-rule-for-removals](decisions/one-rule-for-removals.md): One rule for removals
- [operator-campaign](decisions/operator-campaign.md): A seeded campaign of operators' commands, checked by the audit's checker
- [operator-roles](decisions/operator-roles.md): An operator is a self-signed certificate in the log, and every endpoint declares its role
- [outages](decisions/outages.md): The first version after an outage
- [overload](decisions/overload.md): An overloaded gateway admits the newest first contacts, and finishes its answers first
- [past-measurements](decisions/past-measurements.md): Measurements before the final code of 0.8.0
- [pathwise-gradients](decisions/pathwise-gradients.md): Pathwise gradients and shared seeds
- [pauses-that-prolong-themselves](decisions/pauses-that-prolong-themselves.md): Keep a pause from prolonging itself
- [pending-mirror](decisions/pending-mirror.md): Pending submissions of a dead replica
- [permission-poll](decisions/permission-poll.md): Devices poll for their permission every 200 s, in passes over the replicas
- [population](decisions/population.md): A population that follows the fleet
- [power-loss-with-pruning](decisions/power-loss-with-pruning.md): Test the bounded archive with real power loss, while it seals and prunes
- [predictive-baseline](decisions/predictive-baseline.md): Model predictive control is a baseline of `policy evaluate`, behind a flag
- [promotion](decisions/promotion.md): A promotion is two versions, and devices hold the first beside the newest
- [ramps-in-reports](decisions/ramps-in-reports.md): A ramp is one command in a report
- [ramps](decisions/ramps.md): A ramp is a series of committed rollouts, and the lease's duration travels with each grant
- [randomized-return-check](decisions/randomized-return-check.md): A device without a model tests the policy in randomized pairs of episodes
- [reconnection-storm](decisions/reconnection-storm.md): The reconnection storm
- [recovery](decisions/recovery.md): Telling an old disk from a restart
- [recurring-wrong-rewards](decisions/recurring-wrong-rewards.md): Frequent outliers no longer hide a drop of the policy's returns; the rest of pairs-1 and pairs-2 is a limit
- [refinement-in-all-buildings](decisions/refinement-in-all-buildings.md): Refine the policy's day in every building, with a doubled peak price
- [refinement](decisions/refinement.md): Refining the policy's day in each home
- [release-audit-0.8.0](decisions/release-audit-0.8.0.md): The audit of release 0.8.0 checks clients and operators against one timeline of the log
- [release-audit-third-round](decisions/release-audit-third-round.md): The audit of release 0.9.0 on separate machines
- [release-audit](decisions/release-audit.md): The audit of release 0.5.0
- [release-checks-0.8.0](decisions/release-checks-0.8.0.md): Checks of release 0.8.0's installation, upgrade and earlier bugs
- [release-checks-third-round](decisions/release-checks-third-round.md): Checks of release 0.9.0's installation and earlier bugs
- [remembering-colluders](decisions/remembering-colluders.md): Remembering colluders
- [repository-moves](decisions/repository-moves.md): A move closes the old repository before the new one gets its entry, and a restore follows the log
- [repository](decisions/repository.md): The log is stored in one create-if-absent sequence, and names its own repository
- [resistance-heater-lockout](decisions/resistance-heater-lockout.md): The controller gives firmware a lockout for the resistance heater, and does not measure the droop
- [restore-from-the-repository](decisions/restore-from-the-repository.md): A restore continues the repository's log, and never infers a history
- [retention-by-choice](decisions/retention-by-choice.md): Pruning only by the operator's choice
- [return-check-schedule](decisions/return-check-schedule.md): The return check spends its false-alarm bound on clear losses, and pairs have a prime period
- [rollback-signal](decisions/rollback-signal.md): Getting a rolled-back policy out of buildings
- [rollout-report](decisions/rollout-report.md): Measuring savings on the utility's meters
- [round-latency](decisions/round-latency.md): From the close to the acknowledgement
- [round-schedule](decisions/round-schedule.md): Closing rounds on time, through failovers
- [round-timeline](decisions/round-timeline.md): Each process logs the phases of a round, on request
- [safe-start](decisions/safe-start.md): A version 0 that imitates the schedule
- [sampled-slots](decisions/sampled-slots.md): Sample a large fleet's slots with a draw that a device learns only by being seen
- [server-key](decisions/server-key.md): A leaked server key, and labels on the metrics port
- [shared-confirmations](decisions/shared-confirmations.md): One confirmation for a replica's workers, and overlapping ones far from etcd's leader
- [shipped-controller](decisions/shipped-controller.md): Simulating the controller that ships
- [shutdown](decisions/shutdown.md): Tasks that outlive their session
- [silent-failover](decisions/silent-failover.md): Failover after a silent failure
- [simulator-pipeline](decisions/simulator-pipeline.md): The simulator, from 76 to 100 times real time
- [simulator-processes](decisions/simulator-processes.md): The simulator with a heavier learner: 150 times real time was missed
- [skipped-tests](decisions/skipped-tests.md): A skipped test fails in CI, unless no installation could make it run
- [slots-and-pauses](decisions/slots-and-pauses.md): Slots, the adversary bound and pauses
- [small-fleets](decisions/small-fleets.md): Three adversaries among ten
- [speed](decisions/speed.md): Speed of the gateway and the simulator
- [staged-rollout](decisions/staged-rollout.md): Staged rollout
- [staleness](decisions/staleness.md): Staleness
- [stateless-defence](decisions/stateless-defence.md): A defence without memory
- [steady-rate](decisions/steady-rate.md): A worker reads and admits its requests once for each confirmation
- [step-size](decisions/step-size.md): Step size, damping and corrective steps
- [stop-isolation](decisions/stop-isolation.md): A stop needs only the committed head and a quorum
- [store-timeouts](decisions/store-timeouts.md): Timeouts and failures of the S3 store
- [suspects](decisions/suspects.md): Ranking suspect devices
- [table-checkpoints](decisions/table-checkpoints.md): The device table is in memory, with immutable checkpoints
- [table-rebuild](decisions/table-rebuild.md): Recovering and reading a device table of 10,000,000 rows
- [tail-weights](decisions/tail-weights.md): Rows lose weight in the tails of the fleet's excess variance
- [takeover-speed](decisions/takeover-speed.md): A restore loads its devices in bulk, and still replays every round
- [targeted-attacks](decisions/targeted-attacks.md): Targeted attacks
- [task-defaults](decisions/task-defaults.md): Default settings for other tasks
- [terminal-outcomes](decisions/terminal-outcomes.md): Terminal outcomes are lookups in the log
- [test-time](decisions/test-time.md): The time of `make test`
- [time-to-target](decisions/time-to-target.md): Time to target: from 24 rounds to 13
- [transport](decisions/transport.md): UDP as the default transport
- [units-without-titles](decisions/units-without-titles.md): Units come from one closed grammar, and text outside a table supplies nothing
- [unknown-override-mode](decisions/unknown-override-mode.md): An override of unknown mode holds its temperature, and only a named zone shifts a plan
- [unsafe-defaults](decisions/unsafe-defaults.md): Warnings that described faults
- [untuned-tasks-and-attacks](decisions/untuned-tasks-and-attacks.md): Test the calibration and the vote on tasks and attacks that they were not tuned on
- [upgrades-and-job-updates](decisions/upgrades-and-job-updates.md): Upgrades, downgrades and a year of job updates
- [verified-reads](decisions/verified-reads.md): Verifying each read of the archive
- [version-0-from-the-simulator](decisions/version-0-from-the-simulator.md): Build version 0 and the default scaling from the simulator's description
- [wait-for-one-command](decisions/wait-for-one-command.md): `--wait` concerns one command
- [wait-needs-evidence](decisions/wait-needs-evidence.md): A wait omits a device only on evidence
- [where-the-time-goes](decisions/where-the-time-goes.md): Measure where the time goes at full size, and load the cluster until it breaks
- [winter](decisions/winter.md): Heating days of `homes.toml`

## Bugs

### agent

[budget-1](bugs/agent/budget-1-and-2-small-budgets.md),
[client-1](bugs/agent/client-1-short-sessions-silence-agent.md),
[client-1a](bugs/agent/client-1a-clock-steps-exceed-budget.md),
[client-2](bugs/agent/client-2-restore-overflows-32-bit-agent.md),
[client-4](bugs/agent/client-4-blocked-disk-hides-stop.md),
[clients-3](bugs/agent/clients-3-0.8.0-start-on-a-blocked-disk.md),
[clients-3](bugs/agent/clients-3-failing-listener-hides-rollback.md),
[clients-4](bugs/agent/clients-4-0.8.0-clock-step-with-long-rounds.md),
[clients-4](bugs/agent/clients-4-version-0-of-several-parts.md),
[clients-5](bugs/agent/clients-5-0.8.0-stop-after-a-new-key.md),
[clients-7](bugs/agent/clients-7-rollback-reply-without-part.md),
[clients-8](bugs/agent/clients-8-lease-renewed-before-rollback.md),
[clients-9](bugs/agent/clients-9-failing-source-hides-stop.md),
[clients-10](bugs/agent/clients-10-submissions-displace-fetches.md),
[devices-1](bugs/agent/devices-1-0.8.0-replaced-stable-policy.md),
[devices-2](bugs/agent/devices-2-0.8.0-stable-download-resumes.md),
[devices-2](bugs/agent/devices-2-failed-write-fills-disk.md),
[devices-3](bugs/agent/devices-3-first-gradient-without-settings.md),
[devices-5](bugs/agent/devices-5-0.8.0-promotion-after-rollback.md),
[devices-5](bugs/agent/devices-5-host-names-hide-missing-route.md),
[devices-6](bugs/agent/devices-6-0.8.0-restore-at-retired-addresses.md),
[devices-6](bugs/agent/devices-6-foreign-state-crashes-runtime.md),
[devices-7](bugs/agent/devices-7-0.8.0-stable-device-stops-polling.md),
[devices-8](bugs/agent/devices-8-0.8.0-damaged-session.md),
[exchange-1](bugs/agent/exchange-1-http-runtime-is-silent-after-fork.md),
[field-5](bugs/agent/field-5-blocked-callback-hides-stop.md),
[field-10](bugs/agent/field-10-signals-under-memory-limit.md),
[field-13](bugs/agent/field-13-http-at-task-limit.md),
[field-14](bugs/agent/field-14-replayed-counter-delays-policy.md),
[firmware-4](bugs/agent/firmware-4-0.8.0-resumed-lease-without-polls.md),
[firmware-4](bugs/agent/firmware-4-revocation-on-full-disk.md),
[firmware-7](bugs/agent/firmware-7-budget-allows-no-request.md),
[firmware-8](bugs/agent/firmware-8-runtime-stops-silently.md),
[firmware-13](bugs/agent/firmware-13-late-stop-on-slow-link.md),
[followup-5](bugs/agent/followup-5-restored-reservations-block-unsaved-agent.md),
[fork-2](bugs/agent/fork-2-listener-is-never-called-after-fork.md),
[lease-1](bugs/agent/lease-1-lost-fetch-on-full-disk.md),
[lease-2](bugs/agent/lease-2-earlier-clock-erases-meter.md),
[lease-5](bugs/agent/lease-5-original-state-undoes-stop.md),
[load-4](bugs/agent/load-4-refusals-lengthen-first-timeout.md),
[outlier-4](bugs/agent/outlier-4-changing-address-delays-policy.md),
[outlier-5](bugs/agent/outlier-5-0.8.0-blocked-handler-at-exit.md),
[outlier-5](bugs/agent/outlier-5-failed-start-keeps-lock.md),
[recorded-8](bugs/agent/recorded-8-disk-refuses-a-stop.md),
[recorded-18](bugs/agent/recorded-18-byte-budget-exceptions.md),
[recorded-19](bugs/agent/recorded-19-restarts-exhaust-the-budget.md),
[repeat-1](bugs/agent/repeat-1-task-limit-stops-setpoints.md),
[repeat-2](bugs/agent/repeat-2-blocked-log-blocks-setpoints.md),
[review-14](bugs/agent/review-14-0.8.0-limits-on-an-unwritable-disk.md),
[t-clients-4](bugs/agent/t-clients-4-restart-acts-on-older-version.md),
[trial-4](bugs/agent/trial-4-failed-starts-use-budget.md),
[trial-5](bugs/agent/trial-5-hung-http-at-task-limit.md),
[variant-5](bugs/agent/variant-5-blocked-listener-loses-outcomes.md),
[weakened-3](bugs/agent/weakened-3-restarts-shorten-the-lease.md)

### audits

[checkers-1](bugs/audits/checkers-1-0.8.0-withheld-leases-and-new-entries.md),
[listed-21](bugs/audits/listed-21-unexplained-observations.md),
[listed-27](bugs/audits/listed-27-0.8.0-lost-decision-test.md),
[listed-32](bugs/audits/listed-32-0.8.0-refusals-after-a-release.md),
[listed-33](bugs/audits/listed-33-weak-tests.md),
[observed-1](bugs/audits/observed-1-child-processes-leaders-and-forks.md),
[recorded-9](bugs/audits/recorded-9-earlier-releases-break-promises.md),
[recorded-30](bugs/audits/recorded-30-reduced-load-and-slow-markers.md),
[recorded-32](bugs/audits/recorded-32-old-fleet-crashed-in-audit.md),
[recorded-37](bugs/audits/recorded-37-paths-never-run.md),
[review-17](bugs/audits/review-17-0.8.0-audit-without-commands.md),
[review-19](bugs/audits/review-19-0.8.0-starved-branches.md),
[scale-1](bugs/audits/scale-1-0.8.0-generator-crashed-on-a-revoked-fetch.md)

### c-client

[clients-1](bugs/c-client/clients-1-c-fetch-returns-rolled-back-version.md),
[clients-2](bugs/c-client/clients-2-0.8.0-blocked-disk.md),
[clients-2](bugs/c-client/clients-2-c-fetch-forgets-rollback.md),
[clients-5](bugs/c-client/clients-5-c-submit-blocks-stop.md),
[clients-6](bugs/c-client/clients-6-0.8.0-submit-misses-slot.md),
[clients-6](bugs/c-client/clients-6-c-state-faults.md),
[devices-1](bugs/c-client/devices-1-c-submit-applies-twice.md),
[devices-3](bugs/c-client/devices-3-0.8.0-submit-applied-twice.md),
[devices-4](bugs/c-client/devices-4-0.8.0-addresses-on-a-slow-link.md),
[devices-9](bugs/c-client/devices-9-0.8.0-daemon-never-polls.md),
[devices-10](bugs/c-client/devices-10-0.8.0-example-without-parameters.md),
[field-7](bugs/c-client/field-7-c-submit-holds-lock.md),
[field-8](bugs/c-client/field-8-c-gradient-is-stale-without-fetch.md),
[firmware-3](bugs/c-client/firmware-3-0.8.0-queries-replace-polls.md),
[firmware-5](bugs/c-client/firmware-5-c-read-only-state-hides-stop.md),
[firmware-11](bugs/c-client/firmware-11-c-gradient-lacks-active-block.md),
[firmware-12](bugs/c-client/firmware-12-c-fetch-delays-stop.md),
[lease-6](bugs/c-client/lease-6-submit-erases-released-report.md),
[linger-1](bugs/c-client/linger-1-c-fetch-wait-makes-gradients-stale.md),
[listed-16](bugs/c-client/listed-16-0.8.0-lease-without-stable-policy.md),
[marker-1](bugs/c-client/marker-1-paused-c-fetch-ignores-queued-stop.md),
[marker-2](bugs/c-client/marker-2-sigterm-discards-complete-c-fetch.md),
[service-ro-1](bugs/c-client/service-ro-1-service-exits-on-a-read-only-disk.md),
[service-ro-2](bugs/c-client/service-ro-2-fetch-cannot-find-the-service.md),
[signal-1](bugs/c-client/signal-1-request-loop-as-pid-1.md),
[signal-2](bugs/c-client/signal-2-queued-stop-unread.md),
[signal-3](bugs/c-client/signal-3-pause-extends-wait.md),
[t-losses-3](bugs/c-client/t-losses-3-earlier-program-crashes-on-expired.md),
[thermostat-2](bugs/c-client/thermostat-2-c-fetch-repeats-rollback.md),
[thermostat-3](bugs/c-client/thermostat-3-settings-without-status.md),
[trial-3](bugs/c-client/trial-3-submit-erases-unsaved-fault.md)

### commands

[full-1](bugs/commands/full-1-0.8.0-stop-waits-for-label-check.md),
[full-3](bugs/commands/full-3-0.8.0-revocation-waits-for-key-index.md),
[leads-4](bugs/commands/leads-4-0.8.0-delayed-rollback.md),
[leads-8](bugs/commands/leads-8-0.8.0-role-adds-replica.md),
[leads-9](bugs/commands/leads-9-0.8.0-min-generation.md),
[limits-1](bugs/commands/limits-1-0.8.0-revocation-ends-early.md),
[limits-4](bugs/commands/limits-4-0.8.0-writes-starve-revocation.md),
[limits-5](bugs/commands/limits-5-0.8.0-stop-waits-for-table.md),
[limits-6](bugs/commands/limits-6-0.8.0-reads-block-stop.md),
[limits-7](bugs/commands/limits-7-0.8.0-full-rollout-entry.md),
[limits-8](bugs/commands/limits-8-0.8.0-lower-share-refused.md),
[limits-9](bugs/commands/limits-9-0.8.0-concurrent-enrolments.md),
[load-1](bugs/commands/load-1-rollout-log-traceback.md),
[members-2](bugs/commands/members-2-0.8.0-delayed-operator-addition.md),
[members-3](bugs/commands/members-3-0.8.0-unwritable-output-directory.md),
[operator-1](bugs/commands/operator-1-abandoned-write.md),
[operator-3](bugs/commands/operator-3-partial-enrolment.md),
[operator-9](bugs/commands/operator-9-exclusions-lock-rollout.md),
[operator-12](bugs/commands/operator-12-undone-rollback.md),
[pilot-7](bugs/commands/pilot-7-rollout-commands-load-scipy.md),
[reading-5](bugs/commands/reading-5-pause-cancels-rollback.md),
[reading-6](bugs/commands/reading-6-large-rollback.md),
[reading-8](bugs/commands/reading-8-staging-files.md),
[recorded-5](bugs/commands/recorded-5-memory-limit-hang.md),
[recorded-15](bugs/commands/recorded-15-server-key-cannot-be-revoked.md),
[recorded-24](bugs/commands/recorded-24-small-leftovers.md),
[report-6](bugs/commands/report-6-0.8.0-closed-standard-error.md),
[reports-11](bugs/commands/reports-11-partial-enrolment.md),
[restore-8](bugs/commands/restore-8-0.8.0-operator-trusts-old-authority.md),
[review-11](bugs/commands/review-11-0.8.0-ended-ramps-count.md),
[root-1](bugs/commands/root-1-0.8.0-leaked-root-is-kept.md),
[runbook-1](bugs/commands/runbook-1-0.8.0-replacement-after-a-restore-is-refused.md),
[scale-2](bugs/commands/scale-2-0.8.0-rollout-commands-slowed-an-enrolment.md),
[scale-2](bugs/commands/scale-2-large-rollback.md),
[sigint-1](bugs/commands/sigint-1-interrupt-arrives-twice.md),
[stop-1](bugs/commands/stop-1-0.8.0-new-spelling-escapes.md),
[stop-8](bugs/commands/stop-8-0.8.0-unused-spelling-ramp.md),
[storage-1](bugs/commands/storage-1-0.8.0-hung-repository-blocks-stop.md),
[storage-4](bugs/commands/storage-4-0.8.0-verify-times-out.md),
[tools-1](bugs/commands/tools-1-0.8.0-delayed-write-undoes-later-command.md),
[tools-4](bugs/commands/tools-4-0.8.0-refusal-after-commit.md),
[tools-5](bugs/commands/tools-5-0.8.0-operator-letter-case.md),
[tools-7](bugs/commands/tools-7-shares-rewritten-by-old-replica.md),
[tools-9](bugs/commands/tools-9-0.8.0-rehearsal-updates-files.md),
[tools-9](bugs/commands/tools-9-small-wrong-answers.md),
[tools-10](bugs/commands/tools-10-0.8.0-rotation-blocks-commands.md),
[user-10](bugs/commands/user-10-0.8.0-label-letter-case.md),
[user-11](bugs/commands/user-11-0.8.0-json-shares-output.md),
[user-12](bugs/commands/user-12-0.8.0-text-formula-names.md),
[writes-1](bugs/commands/writes-1-0.8.0-refused-file-committed-a-batch.md)

### controller

[actor-1](bugs/controller/actor-1-outdated-control-state.md),
[batch-1](bugs/controller/batch-1-failing-stat-counts-as-deleted.md),
[batch-2](bugs/controller/batch-2-unmounted-volume-counts-as-deleted.md),
[client-4a](bugs/controller/client-4a-frozen-disk-blocks-setpoints.md),
[controller-1](bugs/controller/controller-1-restart-starts-opposite-equipment.md),
[controller-2](bugs/controller/controller-2-switch-changes-mode-of-day.md),
[controller-3](bugs/controller/controller-3-missing-plan-keeps-old-season.md),
[controller-4](bugs/controller/controller-4-missing-prices-start-heating.md),
[controller-5](bugs/controller/controller-5-recovery-limit-is-skipped.md),
[controller-6](bugs/controller/controller-6-meter-spike-distorts-model.md),
[controller-7](bugs/controller/controller-7-stuck-actuator-never-clears.md),
[controller-8](bugs/controller/controller-8-implausible-day-stays-in-fit.md),
[controller-9](bugs/controller/controller-9-changed-override-reverses.md),
[controller-10](bugs/controller/controller-10-separate-heating-causes-fault.md),
[controller-11](bugs/controller/controller-11-unverified-initial-weights.md),
[controller-12](bugs/controller/controller-12-repeated-call-reports-other.md),
[exchange-2](bugs/controller/exchange-2-crash-restores-outdated-control-state.md),
[field-1](bugs/controller/field-1-changed-override-keeps-old-season.md),
[field-2](bugs/controller/field-2-mild-day-hides-stuck-sensor.md),
[field-3](bugs/controller/field-3-one-reading-without-plan-heats-in-july.md),
[field-6](bugs/controller/field-6-old-log-gives-override-old-mode.md),
[field-9](bugs/controller/field-9-clock-change-at-midnight-shifts-plan.md),
[field-12](bugs/controller/field-12-lost-log-records.md),
[firmware-3](bugs/controller/firmware-3-plan-array-is-shifted.md),
[firmware-6](bugs/controller/firmware-6-best-policy-of-another-cluster.md),
[firmware-9](bugs/controller/firmware-9-failed-outdoor-sensor-heats.md),
[firmware-10](bugs/controller/firmware-10-gradient-of-faulty-days.md),
[followup-2](bugs/controller/followup-2-upgrade-reverses-override-without-plan.md),
[fork-1](bugs/controller/fork-1-upgrade-reverses-override-at-idle-setpoint.md),
[override-1](bugs/controller/override-1-0.8.0-damaged-control-state.md),
[override-1](bugs/controller/override-1-long-override-changes-to-idle-setpoint.md),
[pickle-1](bugs/controller/pickle-1-controller-cannot-be-pickled.md),
[recorded-21](bugs/controller/recorded-21-fault-checks-err.md),
[recorded-22](bugs/controller/recorded-22-recovery-starts-the-heater.md),
[t-clients-3](bugs/controller/t-clients-3-unscaled-observations.md),
[t-devices-1](bugs/controller/t-devices-1-guess-of-the-scaling.md),
[thermostat-1](bugs/controller/thermostat-1-upgrade-reverses-override-after-gap.md),
[unreadable-1](bugs/controller/unreadable-1-controller-exits-at-its-start.md),
[variant-2](bugs/controller/variant-2-setback-hold-keeps-old-season.md)

### files

[account-1](bugs/files/account-1-account-ends-at-a-space.md),
[admin-6](bugs/files/admin-6-misread-names-and-labels.md),
[caption-1](bugs/files/caption-1-levy-in-title-refused.md),
[caption-2](bugs/files/caption-2-tariff-class-refused.md),
[caption-3](bugs/files/caption-3-power-in-later-title.md),
[caption-4](bugs/files/caption-4-name-or-address-refused.md),
[chain-3](bugs/files/chain-3-export-row-without-import.md),
[chain-4](bugs/files/chain-4-direction-in-other-words.md),
[chain-7](bugs/files/chain-7-omitted-zeros.md),
[chain-8b](bugs/files/chain-8b-seasonal-titles-refused.md),
[count-1](bugs/files/count-1-missing-import-read-as-zero.md),
[count-2](bugs/files/count-2-standard-time-read-as-daylight.md),
[count-3](bugs/files/count-3-unit-of-another-charge.md),
[count-6](bugs/files/count-6-needless-refusals.md),
[delimiter-1](bugs/files/delimiter-1-other-labels-refused.md),
[heading-1](bugs/files/heading-1-power-in-footer-refused.md),
[heading-2](bugs/files/heading-2-excluded-levy-scales-prices.md),
[heading-3](bugs/files/heading-3-capital-subunit-ignored.md),
[heading-4](bugs/files/heading-4-unit-after-customer-ignored.md),
[heading-5](bugs/files/heading-5-numbered-title-skipped.md),
[label-1](bugs/files/label-1-meter-label-scales-prices.md),
[label-2](bugs/files/label-2-quarter-hour-hides-cents.md),
[label-3](bugs/files/label-3-power-in-a-title-ignored.md),
[label-4](bugs/files/label-4-capitalized-subunit-ignored.md),
[last-1](bugs/files/last-1-customer-usage-title-ignored.md),
[latency-1](bugs/files/latency-1-tariff-letter-read-as-cents.md),
[latency-2](bugs/files/latency-2-currency-column-discards-subunit.md),
[latency-3](bugs/files/latency-3-note-gives-the-unit.md),
[listed-5](bugs/files/listed-5-0.8.0-free-text-cancels-an-event.md),
[listing-2](bugs/files/listing-2-more-spellings-ignored.md),
[manual-3](bugs/files/manual-3-ignored-file-statements.md),
[median-2](bugs/files/median-2-pence-per-unit-ignored.md),
[median-3](bugs/files/median-3-amount-resembles-a-date.md),
[period-1](bugs/files/period-1-unlabelled-power-ignored.md),
[period-2](bugs/files/period-2-date-after-a-period-hides-cents.md),
[period-3](bugs/files/period-3-needless-refusals.md),
[period-4](bugs/files/period-4-capital-p-ignored.md),
[pilot-1](bugs/files/pilot-1-generation-refuses-events.md),
[power-1](bugs/files/power-1-customer-power-refuses-joined-tables.md),
[power-2](bugs/files/power-2-other-spellings-of-power.md),
[power-3](bugs/files/power-3-day-ahead-hides-cents.md),
[preamble-1](bugs/files/preamble-1-later-name-refuses-export.md),
[preamble-2](bugs/files/preamble-2-address-with-comma-refused.md),
[preamble-3](bugs/files/preamble-3-numbered-site-refused.md),
[preamble-4](bugs/files/preamble-4-tariff-class-refused.md),
[preamble-5](bugs/files/preamble-5-included-levies-refused.md),
[preamble-6](bugs/files/preamble-6-power-after-name-ignored.md),
[preamble-7](bugs/files/preamble-7-units-in-titles.md),
[report-5](bugs/files/report-5-0.8.0-ungrouped-revisions.md),
[reports-1](bugs/files/reports-1-export-column-added.md),
[reports-8](bugs/files/reports-8-file-misreads.md),
[restore2-3](bugs/files/restore2-3-unparsable-row-disables-clock-check.md),
[runbook-2](bugs/files/runbook-2-dated-title-refused.md),
[savings-3](bugs/files/savings-3-export-header-read-as-consumption.md),
[savings-4](bugs/files/savings-4-energy-credit-column-ignored.md),
[savings-5](bugs/files/savings-5-three-meter-file-faults.md),
[skew-2](bugs/files/skew-2-title-unit-dropped.md),
[skew-4](bugs/files/skew-4-0.8.0-title-contradicts-assumed-unit.md),
[skew-4](bugs/files/skew-4-unknown-title-units.md),
[subunit-1](bugs/files/subunit-1-cents-read-as-the-currency.md),
[t-stops-2](bugs/files/t-stops-2-hour-ending-events.md),
[tally-1](bugs/files/tally-1-unit-of-a-standing-charge.md),
[tally-2](bugs/files/tally-2-export-after-underscore.md),
[tally-3](bugs/files/tally-3-pair-of-foreign-offsets.md),
[title-1](bugs/files/title-1-total-supplies-the-unit.md),
[title-2](bugs/files/title-2-note-with-in-scales-prices.md),
[title-3](bugs/files/title-3-detached-subunit-ignored.md),
[title-4](bugs/files/title-4-note-discards-the-unit.md),
[title-5](bugs/files/title-5-needless-refusals.md),
[tools-2](bugs/files/tools-2-rows-above-header.md),
[user-5](bugs/files/user-5-0.8.0-revised-event-counts-twice.md),
[user-6](bugs/files/user-6-0.8.0-weather-in-another-zone.md),
[user-9](bugs/files/user-9-0.8.0-tariff-minute.md),
[user-13](bugs/files/user-13-0.8.0-two-services-of-one-account.md),
[user-14](bugs/files/user-14-0.8.0-uncovered-monday.md),
[user-15](bugs/files/user-15-0.8.0-hour-ending-events.md)

### jobs

[admin-2](bugs/jobs/admin-2-penalty-hides-changed-reward.md),
[core-2](bugs/jobs/core-2-smooth-change-of-code.md),
[core-5](bugs/jobs/core-5-nan-setting.md),
[firmware-1](bugs/jobs/firmware-1-0.8.0-stable-origin-of-a-repetition.md),
[firmware-2](bugs/jobs/firmware-2-update-changes-spaces.md),
[leads-3](bugs/jobs/leads-3-0.8.0-origin-of-a-job-update.md),
[learning-8](bugs/jobs/learning-8-code-changed-with-ranges.md),
[learning-10](bugs/jobs/learning-10-infinite-setting.md),
[operator-7](bugs/jobs/operator-7-update-hidden-from-audit.md),
[operator-10](bugs/jobs/operator-10-update-while-old-replica-is-down.md),
[operator-14](bugs/jobs/operator-14-false-change-of-code.md),
[operator-15](bugs/jobs/operator-15-infinite-setting.md),
[pilot-2](bugs/jobs/pilot-2-rounding-fails-code-check.md),
[record-1](bugs/jobs/record-1-0.8.0-job-update-during-a-promotion.md),
[recorded-23](bugs/jobs/recorded-23-code-check-misses-changes.md),
[restore-5](bugs/jobs/restore-5-observation-keys-of-old-jobs.md),
[restore-6](bugs/jobs/restore-6-dead-time-hides-changed-code.md),
[review-1](bugs/jobs/review-1-environment-hang-blocks-stop.md),
[review-2](bugs/jobs/review-2-job-calls-any-function.md),
[review-5](bugs/jobs/review-5-working-directory-shadows-modules.md)

### learning

[attack-1](bugs/learning/attack-1-simulator-outvotes-a-group.md),
[attack-2](bugs/learning/attack-2-fifth-overrules-a-noisy-fleets-simulator.md),
[attack-3](bugs/learning/attack-3-long-lags-recalibrate-right-ranges.md),
[attack-5](bugs/learning/attack-5-veto-ends-a-correction.md),
[attack-6](bugs/learning/attack-6-shared-bias-of-fitted-models.md),
[attack-7](bugs/learning/attack-7-0.8.0-vote-follows-the-bound.md),
[attack-7](bugs/learning/attack-7-fifth-overrules-right-ranges.md),
[calibration-2](bugs/learning/calibration-2-fifth-decides-the-alert.md),
[learner-1](bugs/learning/learner-1-0.8.0-fifth-holds-a-pilot.md),
[learner-2](bugs/learning/learner-2-0.8.0-lag-poisons-averages.md),
[learner-3](bugs/learning/learner-3-0.8.0-lag-in-wrong-units.md),
[learner-4](bugs/learning/learner-4-0.8.0-pilot-overrules-right-simulator.md),
[learner-5](bugs/learning/learner-5-suspects-released-under-attack.md),
[learner-6](bugs/learning/learner-6-0.8.0-slow-links-overrule-a-right-simulator.md),
[learner-7](bugs/learning/learner-7-honest-minority-stays-suspected.md),
[learner-8](bugs/learning/learner-8-controls-exceed-the-step-timeout.md),
[learner-9](bugs/learning/learner-9-return-on-ordinary-links.md),
[learner-10](bugs/learning/learner-10-fifth-of-a-slow-pilot-overrules.md),
[learner-11](bugs/learning/learner-11-departed-devices-raise-the-population.md),
[learner-12](bugs/learning/learner-12-shrunken-slow-pilot-takes-no-step.md),
[learner-13](bugs/learning/learner-13-small-slow-fleet-pauses.md),
[learning-2](bugs/learning/learning-2-0.8.0-refused-rows-calibrate.md),
[learning-2](bugs/learning/learning-2-cached-environment-error.md),
[learning-3](bugs/learning/learning-3-0.8.0-infinite-limit.md),
[learning-3](bugs/learning/learning-3-native-hang-stops-learners.md),
[learning-4](bugs/learning/learning-4-0.8.0-coverage-after-promotion.md),
[learning-5](bugs/learning/learning-5-rare-episode-stops-training.md),
[learning-11](bugs/learning/learning-11-outdated-settings.md),
[learning-12](bugs/learning/learning-12-rollback-target.md),
[listed-10](bugs/learning/listed-10-0.8.0-disclosure-and-unaudited-dependencies.md),
[listed-17](bugs/learning/listed-17-honest-oracle-share.md),
[majority-2](bugs/learning/majority-2-minority-harm-under-an-overruled-simulator.md),
[margin-1](bugs/learning/margin-1-stored-job-became-trusted.md),
[margin-3](bugs/learning/margin-3-other-jobs-without-the-margin.md),
[margin-5](bugs/learning/margin-5-0.8.0-fifth-keeps-a-wrong-simulator.md),
[minority-1](bugs/learning/minority-1-attacked-group-of-year.md),
[recheck-2](bugs/learning/recheck-2-old-command-trusts-simulator.md),
[recorded-1](bugs/learning/recorded-1-margin-without-ranges.md),
[recorded-2](bugs/learning/recorded-2-inventory-margin.md),
[recorded-4](bugs/learning/recorded-4-takeover-without-ranges.md),
[recorded-6](bugs/learning/recorded-6-false-rollbacks.md),
[recorded-10](bugs/learning/recorded-10-loss-bound-confidence.md),
[recorded-25](bugs/learning/recorded-25-shifted-ranges-limit.md),
[recorded-26](bugs/learning/recorded-26-rare-group-limits.md),
[recorded-27](bugs/learning/recorded-27-seed-dependent-tests.md),
[recorded-28](bugs/learning/recorded-28-replay-and-home-limits.md),
[recorded-29](bugs/learning/recorded-29-catch-up-and-matrix-limits.md),
[recorded-35](bugs/learning/recorded-35-gaps-in-the-proof.md),
[recorded-36](bugs/learning/recorded-36-thin-margin-on-buildings.md),
[review-15](bugs/learning/review-15-0.8.0-hostile-majority-is-followed.md),
[variant-7](bugs/learning/variant-7-discrete-lag.md),
[votes-1](bugs/learning/votes-1-vote-weights-cause-rollbacks.md),
[votes-2](bugs/learning/votes-2-off-center-fleet-is-rolled-back.md),
[weakened-1](bugs/learning/weakened-1-tests-without-peak-charge.md),
[weakened-2](bugs/learning/weakened-2-total-gain-of-refinement.md)

### monitoring

[admin-4](bugs/monitoring/admin-4-outdated-settings-named-inactive-block.md),
[admin-7](bugs/monitoring/admin-7-storage-only-replica-unmonitored.md),
[admin-13](bugs/monitoring/admin-13-storage-only-disk-alerts.md),
[dashboard-1](bugs/monitoring/dashboard-1-0.8.0-ramped-stop-is-not-deployed.md),
[dashboard-1](bugs/monitoring/dashboard-1-victims-are-suspects.md),
[dashboard-2](bugs/monitoring/dashboard-2-honest-groups-raise-alarm.md),
[dashboard-3](bugs/monitoring/dashboard-3-0.8.0-revoked-viewer-sees-outage.md),
[dashboard-4](bugs/monitoring/dashboard-4-0.8.0-added-replica-is-never-asked.md),
[dashboard-5](bugs/monitoring/dashboard-5-0.8.0-page-omits-stable-policy.md),
[dashboard-5](bugs/monitoring/dashboard-5-pause-shows-late-gradients.md),
[dashboard-6](bugs/monitoring/dashboard-6-underperformance-as-sensor-fault.md),
[dashboard-7](bugs/monitoring/dashboard-7-0.8.0-cancelled-ramp-is-listed.md),
[dashboard-7](bugs/monitoring/dashboard-7-green-without-suspects.md),
[dashboard-8](bugs/monitoring/dashboard-8-small-wrong-statements.md),
[dashboard-9](bugs/monitoring/dashboard-9-0.8.0-removal-raises-no-quorum.md),
[dashboard-10](bugs/monitoring/dashboard-10-0.8.0-full-bar-without-a-stop.md),
[dashboard-11](bugs/monitoring/dashboard-11-0.8.0-fence-looks-like-outage.md),
[dashboard-12](bugs/monitoring/dashboard-12-0.8.0-stop-has-no-confirmation.md),
[dashboard-13](bugs/monitoring/dashboard-13-0.8.0-layout.md),
[full-5](bugs/monitoring/full-5-0.8.0-metrics-vanish-during-ramp.md),
[listed-9](bugs/monitoring/listed-9-0.8.0-metrics-without-tls.md),
[recorded-11](bugs/monitoring/recorded-11-suspects-of-a-strong-coalition.md),
[reports-4](bugs/monitoring/reports-4-malformed-missing-from-metrics.md),
[reports-10](bugs/monitoring/reports-10-silent-devices-not-listed.md),
[reports-12](bugs/monitoring/reports-12-lagging-replica-hides-alerts.md),
[review-4](bugs/monitoring/review-4-metrics-connections-block-stop.md),
[tools-6](bugs/monitoring/tools-6-0.8.0-false-alert-series.md),
[tools-8](bugs/monitoring/tools-8-restart-recounts-submissions.md)

### replicas

[append-1](bugs/replicas/append-1-replaced-wal-unrecorded-during-stop.md),
[backlog-1](bugs/replicas/backlog-1-disk-hang-just-after-a-second-crash.md),
[backlog-2](bugs/replicas/backlog-2-partition-restarts-a-receiving-member.md),
[backlog-3](bugs/replicas/backlog-3-slow-rejoin-over-a-narrow-link.md),
[bound-2](bugs/replicas/bound-2-cluster-up-after-an-upgrade.md),
[ci-1](bugs/replicas/ci-1-0.8.0-damaged-entry-unnoticed.md),
[cluster-1](bugs/replicas/cluster-1-slow-leader-disk.md),
[core-1](bugs/replicas/core-1-0.8.0-read-errors-leave-archives-damaged.md),
[core-1](bugs/replicas/core-1-swapped-volumes.md),
[core-3](bugs/replicas/core-3-0.8.0-hung-learner-waits-a-round.md),
[core-4](bugs/replicas/core-4-non-voter-counted-as-voter.md),
[core-6](bugs/replicas/core-6-exchanged-addresses.md),
[defect-1](bugs/replicas/defect-1-excluded-member-never-retries.md),
[defect-2](bugs/replicas/defect-2-moved-wal-keeps-its-vote.md),
[defect-3](bugs/replicas/defect-3-all-wals-replaced-at-once.md),
[flaky-1](bugs/replicas/flaky-1-unretrieved-status-error.md),
[fleet-1](bugs/replicas/fleet-1-0.8.0-simulated-fleet-ignores-added-replicas.md),
[followup-3](bugs/replicas/followup-3-replaced-wal-votes.md),
[followup-4](bugs/replicas/followup-4-busy-peer-delays-copy.md),
[full-4](bugs/replicas/full-4-0.8.0-verification-stalls-archiver.md),
[history-1](bugs/replicas/history-1-stale-report-blocks-rejoin.md),
[history-2](bugs/replicas/history-2-hung-rejoin-keeps-its-turn.md),
[history-3](bugs/replicas/history-3-damaged-database-blocks-reinstatement.md),
[ledger-1](bugs/replicas/ledger-1-outdated-member-list-blocks-rejoin.md),
[listed-3](bugs/replicas/listed-3-0.8.0-expired-retry-is-stale.md),
[listing-1](bugs/replicas/listing-1-unreadable-copy-keeps-voting.md),
[load-3](bugs/replicas/load-3-slow-etcd-leader.md),
[members-1](bugs/replicas/members-1-0.8.0-removal-waits-for-lock.md),
[outside-8](bugs/replicas/outside-8-0.8.0-full-temporary-directory.md),
[outside-10](bugs/replicas/outside-10-0.8.0-silent-name-server.md),
[peer-copy-masks-a-corrupt-value-in-a-test](bugs/replicas/peer-copy-masks-a-corrupt-value-in-a-test.md),
[placeholder-1](bugs/replicas/placeholder-1-placeholder-url-costs-quorum.md),
[placeholder-2](bugs/replicas/placeholder-2-leftover-placeholder-blocks-rejoin.md),
[quorum-1](bugs/replicas/quorum-1-slow-leader-with-long-election-timeout.md),
[quorum-4](bugs/replicas/quorum-4-slow-links-after-partition.md),
[quorum-5](bugs/replicas/quorum-5-hung-disk-keeps-its-role.md),
[quorum-6](bugs/replicas/quorum-6-backlog-counts-as-a-defect.md),
[reading-1](bugs/replicas/reading-1-verification-overflows.md),
[reading-2](bugs/replicas/reading-2-shared-cause-discards-archives.md),
[reading-3](bugs/replicas/reading-3-only-leader-trims.md),
[record-1](bugs/replicas/record-1-hung-etcd-without-quorum.md),
[record-3](bugs/replicas/record-3-0.8.0-old-key-submissions.md),
[record-4](bugs/replicas/record-4-0.8.0-mirror-has-one-block.md),
[recorded-13](bugs/replicas/recorded-13-moving-partition.md),
[recorded-16](bugs/replicas/recorded-16-unmaintained-default-etcd.md),
[recorded-17](bugs/replicas/recorded-17-invalid-committed-entry.md),
[reset-1](bugs/replicas/reset-1-writes-extend-the-backlog.md),
[reset-2](bugs/replicas/reset-2-disk-hang-during-a-rejoin.md),
[reset-3](bugs/replicas/reset-3-periodic-crashes-cause-no-rejoin.md),
[restart-1](bugs/replicas/restart-1-unflushed-commit-index.md),
[restore2-2](bugs/replicas/restore2-2-empty-replica-of-0.8.0.md),
[review-3](bugs/replicas/review-3-damaged-server-key.md),
[review-13](bugs/replicas/review-13-0.8.0-smaller-faults.md),
[scale-1](bugs/replicas/scale-1-hung-archiver-stops-trimming.md),
[scale-3](bugs/replicas/scale-3-0.8.0-bulk-work-slows-devices.md),
[scale-3](bugs/replicas/scale-3-copy-of-a-peers-disk.md),
[scale-4](bugs/replicas/scale-4-storm-with-a-site-lost.md),
[scrub-child-1](bugs/replicas/scrub-child-1-stopped-verification-hides-damage.md),
[segment-1](bugs/replicas/segment-1-failed-listing-stops-a-member.md),
[segment-2](bugs/replicas/segment-2-unreadable-segment-keeps-voting.md),
[sequence-1](bugs/replicas/sequence-1-misuse-exhausts-sequence-numbers.md),
[serving-1](bugs/replicas/serving-1-delayed-removal.md),
[serving-2](bugs/replicas/serving-2-reinstated-retired-member.md),
[serving-3](bugs/replicas/serving-3-exchanged-addresses-never-return.md),
[serving-4](bugs/replicas/serving-4-crash-by-signal.md),
[serving-5](bugs/replicas/serving-5-non-voter-listed-as-voter.md),
[serving-6](bugs/replicas/serving-6-delayed-eviction.md),
[stop-11](bugs/replicas/stop-11-damaged-archive-ends-gateway.md),
[storage-1](bugs/replicas/storage-1-six-voters.md),
[storage-2](bugs/replicas/storage-2-hung-etcd.md),
[storage-3](bugs/replicas/storage-3-0.8.0-archive-copy-fails-on-a-slow-link.md),
[storage-3](bugs/replicas/storage-3-old-disk-after-restore.md),
[storage-4](bugs/replicas/storage-4-lost-wal-stops-rounds.md),
[storage-5](bugs/replicas/storage-5-0.8.0-accepted-removal-never-completes.md),
[storage-5](bugs/replicas/storage-5-unreadable-archive.md),
[storage-5](bugs/replicas/storage-5-unreadable-marker-and-log.md),
[storage-6](bugs/replicas/storage-6-0.8.0-joining-replica-blocks-a-removal.md),
[storage-6](bugs/replicas/storage-6-archive-header.md),
[storage-7](bugs/replicas/storage-7-0.8.0-archive-asks-only-removed-peers.md),
[storage-7](bugs/replicas/storage-7-stalled-rejoin.md),
[storage-8](bugs/replicas/storage-8-0.8.0-interrupted-addition.md),
[storage-8](bugs/replicas/storage-8-storage-only-replica.md),
[sync-1](bugs/replicas/sync-1-crash-just-after-a-disk-hang.md),
[sync-2](bugs/replicas/sync-2-large-entry-restarts-follower.md),
[t-core-2](bugs/replicas/t-core-2-graceful-stop-costs-slots.md),
[t-restore-4](bugs/replicas/t-restore-4-downgrade-starts.md),
[variant-6](bugs/replicas/variant-6-delayed-eviction.md),
[verification-delays-a-rejoin](bugs/replicas/verification-delays-a-rejoin.md),
[waiting-1](bugs/replicas/waiting-1-0.8.0-waiting-requests-fill-http.md)

### reports

[admin-3](bugs/reports/admin-3-update-reprices-past-report.md),
[manual-1](bugs/reports/manual-1-shed-load-counts-as-missing.md),
[manual-5](bugs/reports/manual-5-later-command-changes-report.md),
[manual-6](bugs/reports/manual-6-share-copy-hides-exclusion.md),
[peak-1](bugs/reports/peak-1-gap-selects-the-peak.md),
[peak-2](bugs/reports/peak-2-stop-moves-the-peak.md),
[peak-3](bugs/reports/peak-3-usual-power-includes-the-peak.md),
[pilot-3](bugs/reports/pilot-3-large-meters-with-full-share.md),
[pilot-6](bugs/reports/pilot-6-corrected-event-still-counts.md),
[recheck-1](bugs/reports/recheck-1-excluded-meters-return.md),
[recheck-3](bugs/reports/recheck-3-raised-share-makes-report-unreliable.md),
[recorded-12](bugs/reports/recorded-12-false-readings.md),
[recorded-34](bugs/reports/recorded-34-check-misses-permissions.md),
[repeat-7](bugs/reports/repeat-7-second-event-drops-first.md),
[report-1](bugs/reports/report-1-0.8.0-ramped-region-keeps-one-arm.md),
[report-2](bugs/reports/report-2-0.8.0-opt-out-at-a-period-start.md),
[report-3](bugs/reports/report-3-0.8.0-ramp-counts-as-baseline.md),
[report-4](bugs/reports/report-4-0.8.0-ramp-splits-canary-period.md),
[reports-2](bugs/reports/reports-2-departures-reverse-verdict.md),
[reports-3](bugs/reports/reports-3-mixed-intervals-accepted.md),
[reports-5](bugs/reports/reports-5-late-enrolment-shortens-report.md),
[reports-6](bugs/reports/reports-6-partial-day-biases-report.md),
[reports-7](bugs/reports/reports-7-check-accepts-violations.md),
[savings-1](bugs/reports/savings-1-0.8.0-share-changes-during-an-event.md),
[savings-1](bugs/reports/savings-1-unrelated-revocations-hide-attrition.md),
[savings-2](bugs/reports/savings-2-0.8.0-regional-gap-invents-a-saving.md),
[savings-2](bugs/reports/savings-2-regional-pilot-ignored.md),
[savings-3](bugs/reports/savings-3-0.8.0-departures-among-called-devices.md),
[savings-4](bugs/reports/savings-4-guards-ignore-weights-and-own-peaks.md),
[second-1](bugs/reports/second-1-0.8.0-departure-during-a-ramp.md),
[tally-5](bugs/reports/tally-5-needless-unreliable-reports.md),
[user-1](bugs/reports/user-1-0.8.0-ramp-splits-period.md),
[user-2](bugs/reports/user-2-0.8.0-ramped-opt-out.md),
[user-3](bugs/reports/user-3-0.8.0-stopped-counts-as-stable.md),
[user-4](bugs/reports/user-4-0.8.0-canary-spans-promotions.md),
[user-7](bugs/reports/user-7-0.8.0-long-ramp-has-no-report.md),
[user-8](bugs/reports/user-8-0.8.0-ramp-slows-report.md)

### restores

[abandon-1](bugs/restores/abandon-1-replay-time-hides-missed-change.md),
[abandon-2](bugs/restores/abandon-2-complete-chain-refused.md),
[abandon-3](bugs/restores/abandon-3-first-attempt-makes-receipt-unordered.md),
[abandon-4](bugs/restores/abandon-4-end-of-exclusion-dropped.md),
[admin-1](bugs/restores/admin-1-renamed-receipts-directory.md),
[admin-8](bugs/restores/admin-8-old-receipt-key-reuse.md),
[admin-9](bugs/restores/admin-9-old-receipt-redraws-groups.md),
[backup-1](bugs/restores/backup-1-0.8.0-repository-replaced-at-its-url.md),
[backup-2](bugs/restores/backup-2-0.8.0-shared-directory-refuses-replicas.md),
[backup-3](bugs/restores/backup-3-0.8.0-move-during-rolling-upgrade.md),
[backup-4](bugs/restores/backup-4-0.8.0-replaced-key-returns-after-move.md),
[backup-5](bugs/restores/backup-5-0.8.0-unwritable-repository-has-no-restore.md),
[backup-6](bugs/restores/backup-6-0.8.0-fork-of-half-filled-repository.md),
[bundle-1](bugs/restores/bundle-1-earlier-change-hides-later-one.md),
[bundle-2](bugs/restores/bundle-2-skipped-test-change-applied.md),
[bundle-3](bugs/restores/bundle-3-opposite-change-named.md),
[campaign-1](bugs/restores/campaign-1-upload-recreates-the-repository.md),
[chain-1](bugs/restores/chain-1-replaced-key-hides-copies.md),
[chain-2](bugs/restores/chain-2-0.8.0-restore-without-options-fences.md),
[chain-2](bugs/restores/chain-2-abandoned-restore.md),
[chain-5](bugs/restores/chain-5-unread-copies.md),
[chain-6](bugs/restores/chain-6-unreadable-copies.md),
[chain-8a](bugs/restores/chain-8a-relative-receipts-path.md),
[ci-2](bugs/restores/ci-2-0.8.0-second-fork-with-a-late-clock.md),
[copies-1](bugs/restores/copies-1-another-account-applies-skipped-copies.md),
[copies-2](bugs/restores/copies-2-clone-at-the-source-path.md),
[copies-3](bugs/restores/copies-3-trial-forgets-skips.md),
[copies-4](bugs/restores/copies-4-unnamed-receipt-counts-as-skipped.md),
[core-2](bugs/restores/core-2-0.8.0-long-pause-needs-repository.md),
[epoch-1](bugs/restores/epoch-1-skipped-changes-return.md),
[epoch-2](bugs/restores/epoch-2-clone-receipts-applied.md),
[epoch-3](bugs/restores/epoch-3-skipped-revocation-returns.md),
[epoch-4](bugs/restores/epoch-4-abandoned-restore-clock-ahead.md),
[epoch-5](bugs/restores/epoch-5-omitted-pilot-and-server-key.md),
[epoch-6](bugs/restores/epoch-6-killed-restore-lacks-trial-mark.md),
[epoch-7](bugs/restores/epoch-7-unrelated-cluster-at-source-path.md),
[fenced-1](bugs/restores/fenced-1-fenced-cluster-extends-backup.md),
[fenced-2](bugs/restores/fenced-2-backup-before-the-fence-is-found.md),
[fork-3](bugs/restores/fork-3-0.8.0-takeover-omits-fork.md),
[fork-3](bugs/restores/fork-3-restored-copy-leaves-no-record.md),
[fork-record-1](bugs/restores/fork-record-1-damaged-record-hides-forks.md),
[fork-record-2](bugs/restores/fork-record-2-changed-url-passes-verification.md),
[last-2](bugs/restores/last-2-message-ends-current-exclusion.md),
[leads-1](bugs/restores/leads-1-0.8.0-large-rollback-needs-repository.md),
[leads-2](bugs/restores/leads-2-0.8.0-new-disk-stops-devices.md),
[leads-5](bugs/restores/leads-5-0.8.0-added-replica-not-asked.md),
[leads-6](bugs/restores/leads-6-0.8.0-paused-cluster-never-prunes.md),
[leads-7](bugs/restores/leads-7-0.8.0-rehearsal-fails-verification.md),
[listed-1](bugs/restores/listed-1-0.8.0-default-retention.md),
[listed-4](bugs/restores/listed-4-0.8.0-forks-repeat-version.md),
[listed-8](bugs/restores/listed-8-0.8.0-unsealed-server-key.md),
[manual-2](bugs/restores/manual-2-restore-resets-baseline.md),
[manual-4](bugs/restores/manual-4-second-restore-history.md),
[members-4](bugs/restores/members-4-0.8.0-backup-over-a-slow-link.md),
[observed-5](bugs/restores/observed-5-fork-omits-the-successor.md),
[operator-2](bugs/restores/operator-2-repeated-command-without-receipt.md),
[operator-4](bugs/restores/operator-4-receipt-order.md),
[operator-5](bugs/restores/operator-5-unreadable-receipts.md),
[operator-6](bugs/restores/operator-6-revocation-without-enrolment.md),
[operator-8](bugs/restores/operator-8-survivor-restore-while-running.md),
[operator-11](bugs/restores/operator-11-move-with-running-machine.md),
[operator-13](bugs/restores/operator-13-late-receipts.md),
[outside-1](bugs/restores/outside-1-0.8.0-malformed-variable.md),
[outside-3](bugs/restores/outside-3-0.8.0-throttling-selects-fork.md),
[outside-4](bugs/restores/outside-4-0.8.0-slow-download.md),
[outside-5](bugs/restores/outside-5-0.8.0-slow-upload.md),
[outside-5](bugs/restores/outside-5-0.8.0-upload-on-slow-link.md),
[outside-6](bugs/restores/outside-6-0.8.0-takeover-by-another-user.md),
[outside-7](bugs/restores/outside-7-0.8.0-unmounted-share-accepted.md),
[outside-9](bugs/restores/outside-9-0.8.0-silent-name-server.md),
[outside-11](bugs/restores/outside-11-0.8.0-missing-cause.md),
[outside-12](bugs/restores/outside-12-0.8.0-object-lock.md),
[outside-13](bugs/restores/outside-13-0.8.0-minor-store-faults.md),
[pilot-1](bugs/restores/pilot-1-reused-path-hides-receipts.md),
[pilot-5](bugs/restores/pilot-5-partial-exclusion-outlives-original.md),
[prefix-1](bugs/restores/prefix-1-takeover-continues-a-damaged-repository.md),
[pruned-fork-1](bugs/restores/pruned-fork-1-lost-rounds.md),
[reading-4](bugs/restores/reading-4-rollout-receipt.md),
[reading-7](bugs/restores/reading-7-silent-backup.md),
[recorded-8a](bugs/restores/recorded-8a-read-only-disk-forgets-revocation.md),
[recorded-14](bugs/restores/recorded-14-gaps-in-the-check-for-an-original.md),
[recreated-1](bugs/restores/recreated-1-fork-beside-a-recreated-repository.md),
[recreated-2](bugs/restores/recreated-2-damaged-successor-blocks-every-restore.md),
[repeat-4](bugs/restores/repeat-4-second-restore-loses-moved-receipts.md),
[repeat-5](bugs/restores/repeat-5-renamed-restored-cluster.md),
[replay-1](bugs/restores/replay-1-repeated-change-refused.md),
[replay-2](bugs/restores/replay-2-superseded-release-named.md),
[replay-3](bugs/restores/replay-3-copied-bundle-hides-skipped-changes.md),
[replay-4](bugs/restores/replay-4-end-of-exclusion-undone.md),
[replay-5](bugs/restores/replay-5-replay-time-hides-omitted-change.md),
[replay-6](bugs/restores/replay-6-skip-overrides-later-restore.md),
[reports-9](bugs/restores/reports-9-restore-changes-report.md),
[restore-1](bugs/restores/restore-1-0.8.0-cluster-lost-during-move.md),
[restore-1](bugs/restores/restore-1-later-receipt-drops-label.md),
[restore-2](bugs/restores/restore-2-0.8.0-whole-history-of-empty-repository.md),
[restore-2](bugs/restores/restore-2-damaged-key-drops-receipts.md),
[restore-3](bugs/restores/restore-3-0.8.0-old-repository-stays-open.md),
[restore-3](bugs/restores/restore-3-abandoned-enrolment.md),
[restore-4](bugs/restores/restore-4-0.8.0-repeated-takeover-does-nothing.md),
[restore-4](bugs/restores/restore-4-moved-receipts.md),
[restore-5](bugs/restores/restore-5-0.8.0-rehearsal-overwrites-backup.md),
[restore-6](bugs/restores/restore-6-0.8.0-no-addresses-after-restore.md),
[restore-7](bugs/restores/restore-7-0.8.0-new-repository-lacks-policies.md),
[restore-7](bugs/restores/restore-7-receipts-of-earlier-key.md),
[restore-8](bugs/restores/restore-8-unchanged-devices-undo-stops.md),
[restore-9](bugs/restores/restore-9-0.8.0-takeover-option-discards-addresses.md),
[restore-9](bugs/restores/restore-9-wrong-rule-after-release.md),
[restore-10](bugs/restores/restore-10-0.8.0-verify-misses-last-objects.md),
[restore-11](bugs/restores/restore-11-0.8.0-unrelated-recovery-key.md),
[restore2-1](bugs/restores/restore2-1-damaged-only-fence.md),
[review-2](bugs/restores/review-2-0.8.0-abandoned-repository-never-closed.md),
[review-5](bugs/restores/review-5-0.8.0-only-copy-never-uploaded.md),
[review-epochs-1](bugs/restores/review-epochs-1-needless-conflict.md),
[review-epochs-2](bugs/restores/review-epochs-2-older-restore-sets-back-backup.md),
[runbook-1](bugs/restores/runbook-1-abandoned-share-fails-later-restore.md),
[skip-1](bugs/restores/skip-1-abandoned-epoch-without-record.md),
[skip-2](bugs/restores/skip-2-abandoned-epoch-hides-missed-change.md),
[skip-3](bugs/restores/skip-3-generated-chain-accepts-lost-rollout.md),
[snapshot-1](bugs/restores/snapshot-1-moved-repository-needs-its-snapshot.md),
[steps-1](bugs/restores/steps-1-retention-survives-the-upgrade.md),
[storage-2](bugs/restores/storage-2-0.8.0-longer-rounds-prune.md),
[t-losses-1](bugs/restores/t-losses-1-fork-from-before-a-move.md),
[t-losses-2](bugs/restores/t-losses-2-fork-with-a-new-key-hides-pruned-rounds.md),
[t-restore-1](bugs/restores/t-restore-1-killed-child-blocks-takeover.md),
[t-restore-2](bugs/restores/t-restore-2-children-do-not-start.md),
[t-restore-3](bugs/restores/t-restore-3-damaged-last-object.md),
[tools-1](bugs/restores/tools-1-later-receipts-undo-earlier.md),
[tools-2](bugs/restores/tools-2-0.8.0-partition-hides-unavailable-repository.md),
[tools-3](bugs/restores/tools-3-0.8.0-implicit-takeover-changes-ports.md),
[tools-3](bugs/restores/tools-3-restore-redraws-groups.md),
[tools-4](bugs/restores/tools-4-receipts-of-replaced-key.md),
[tools-5](bugs/restores/tools-5-second-restore-while-running.md),
[tools-7](bugs/restores/tools-7-0.8.0-damaged-backup-is-extended.md),
[tools-8](bugs/restores/tools-8-0.8.0-replaced-key-hides-history.md),
[tools-10](bugs/restores/tools-10-trial-receipts.md),
[variant-3](bugs/restores/variant-3-repeated-enrolment-drops-label.md),
[variant-4](bugs/restores/variant-4-copy-passes-for-moved-receipts.md),
[window-1](bugs/restores/window-1-older-backup-misses-receipts.md),
[window-2](bugs/restores/window-2-saved-receipts-unread.md)

### return-check

[actor-2](bugs/return-check/actor-2-endless-trials.md),
[client-3](bugs/return-check/client-3-actor-keeps-old-cluster.md),
[clients-1](bugs/return-check/clients-1-0.8.0-episodes-that-start-without-permission.md),
[controller-13](bugs/return-check/controller-13-actor-reports-wrong-fault.md),
[devices-4](bugs/return-check/devices-4-actor-reports-latest-version.md),
[exchange-3](bugs/return-check/exchange-3-lowered-reference-hides-harm.md),
[exchange-4](bugs/return-check/exchange-4-ended-cost-rise-hides-harm.md),
[field-4](bugs/return-check/field-4-missing-values-accept-bad-policy.md),
[field-11](bugs/return-check/field-11-stale-imputed-rewards.md),
[firmware-1](bugs/return-check/firmware-1-missing-return-ends-refusal.md),
[lease-3](bugs/return-check/lease-3-seasons-refuse-good-policy.md),
[lease-4](bugs/return-check/lease-4-decline-after-won-trial.md),
[outlier-1](bugs/return-check/outlier-1-trial-ignores-frequent-harm.md),
[outlier-2](bugs/return-check/outlier-2-trial-ignores-event-gain.md),
[outlier-3](bugs/return-check/outlier-3-mean-imputed-for-sparse-reward.md),
[pairs-1](bugs/return-check/pairs-1-and-2-rare-days.md),
[pairs-2](bugs/return-check/pairs-2-0.8.0-frequent-outliers.md),
[repeat-3](bugs/return-check/repeat-3-margin-ignores-missing-pairs.md),
[setpoint-1](bugs/return-check/setpoint-1-reward-outlier.md),
[setpoint-2](bugs/return-check/setpoint-2-missing-reward.md),
[t-devices-2](bugs/return-check/t-devices-2-saved-episodes-repeat.md),
[trial-1](bugs/return-check/trial-1-rare-events-omitted.md),
[trial-2](bugs/return-check/trial-2-median-imputed-for-few-rewards.md),
[variant-1](bugs/return-check/variant-1-partial-episodes-end-refusal.md)

### rounds

[bound-1](bugs/rounds/bound-1-short-cut-off.md),
[bound-3](bugs/rounds/bound-3-0.8.0-early-rotation-change.md),
[bound-3](bugs/rounds/bound-3-pauses-on-slow-links.md),
[bound-4](bugs/rounds/bound-4-filtered-rows-delay-versions.md),
[bound-5](bugs/rounds/bound-5-pilots-population-halves-in-minutes.md),
[cluster-3](bugs/rounds/cluster-3-unknown-ids-drop-first-request.md),
[core-3](bugs/rounds/core-3-label-change-resets-replay-window.md),
[core-7](bugs/rounds/core-7-writes-starve-rounds.md),
[halfway-2](bugs/rounds/halfway-2-submission-decided-twice.md),
[learning-1](bugs/rounds/learning-1-chosen-slots.md),
[learning-4](bugs/rounds/learning-4-filtered-newcomers.md),
[learning-6](bugs/rounds/learning-6-sequence-recovery-stalls-gateway.md),
[learning-7](bugs/rounds/learning-7-active-count-in-a-pause.md),
[learning-9](bugs/rounds/learning-9-population-after-reconfiguration.md),
[listed-11](bugs/rounds/listed-11-0.8.0-shrunken-sampled-fleet-pauses.md),
[listed-20](bugs/rounds/listed-20-attack-delays-honest-gradients.md),
[load-2](bugs/rounds/load-2-preemption-with-latency.md),
[load-5](bugs/rounds/load-5-request-after-enrolment.md),
[load-6](bugs/rounds/load-6-quarantines-starve-overdue-round.md),
[margin-2](bugs/rounds/margin-2-hostile-rows-of-a-long-pause.md),
[margin-4](bugs/rounds/margin-4-small-fleets-pause.md),
[margin-5](bugs/rounds/margin-5-pauses-froze-the-reference-rounds.md),
[quorum-2](bugs/rounds/quorum-2-request-after-key-rotation.md),
[quorum-3](bugs/rounds/quorum-3-slow-standby-preempts.md),
[record-2](bugs/rounds/record-2-leader-without-gateways.md),
[record-3](bugs/rounds/record-3-late-round-clock.md),
[record-4](bugs/rounds/record-4-submissions-under-replaced-key.md),
[record-5](bugs/rounds/record-5-shortened-round.md),
[recorded-3](bugs/rounds/recorded-3-adversary-bound-exceeded.md),
[recorded-7](bugs/rounds/recorded-7-cpu-starvation.md),
[recorded-20](bugs/rounds/recorded-20-floods-delay-agents.md),
[recorded-31](bugs/rounds/recorded-31-late-version-after-restarts.md),
[recorded-33](bugs/rounds/recorded-33-stale-submissions-under-attack.md),
[rotation-1](bugs/rounds/rotation-1-explicit-default-overridden.md),
[sampling-1](bugs/rounds/sampling-1-outage-in-the-first-window.md),
[table-2](bugs/rounds/table-2-stopped-learner-logs-tracebacks.md),
[tools-6](bugs/rounds/tools-6-quarantined-submissions-applied.md)

### stop-counts

[admin-5](bugs/stop-counts/admin-5-rolling-restart-hides-unstopped.md),
[admin-10](bugs/stop-counts/admin-10-restore-hides-unstopped.md),
[admin-11](bugs/stop-counts/admin-11-0.8.0-fork-lacks-longer-lease.md),
[admin-11](bugs/stop-counts/admin-11-restore-hides-firmware-without-lease.md),
[admin-12](bugs/stop-counts/admin-12-refused-fetch-is-recorded.md),
[cluster-2](bugs/stop-counts/cluster-2-clock-offset-hides-rolled-back-devices.md),
[count-4](bugs/stop-counts/count-4-clock-step-expires-saved-reports.md),
[count-5](bugs/stop-counts/count-5-downgrade-hides-permissions.md),
[count-7](bugs/stop-counts/count-7-lost-reply-hides-rolled-back-device.md),
[counter-1](bugs/stop-counts/counter-1-upper-bound-changes-activity.md),
[counter-2](bugs/stop-counts/counter-2-retries-hide-c-device.md),
[counter-3](bugs/stop-counts/counter-3-delayed-request-replaces-fault.md),
[dashboard-2](bugs/stop-counts/dashboard-2-0.8.0-acting-devices-are-off.md),
[dashboard-3](bugs/stop-counts/dashboard-3-revoked-device-still-acts.md),
[dashboard-4](bugs/stop-counts/dashboard-4-rolled-back-counts-as-latest.md),
[dashboard-5](bugs/stop-counts/dashboard-5-0.8.0-stable-counts-as-latest.md),
[dashboard-6](bugs/stop-counts/dashboard-6-0.8.0-stable-policy-on-no-device.md),
[dashboard-8](bugs/stop-counts/dashboard-8-0.8.0-rollback-timed-from-ramp.md),
[followup-1](bugs/stop-counts/followup-1-delayed-fetch-hides-device.md),
[full-2](bugs/stop-counts/full-2-0.8.0-acknowledgement-loop.md),
[halfway-1](bugs/stop-counts/halfway-1-entry-applied-twice.md),
[ledger-2](bugs/stop-counts/ledger-2-saved-clock-sample-counts-expired-leases.md),
[limits-2](bugs/stop-counts/limits-2-0.8.0-wait-counts-earlier-stop.md),
[limits-3](bugs/stop-counts/limits-3-0.8.0-wait-counts-offline-devices.md),
[listed-6](bugs/stop-counts/listed-6-crash-presumes-unconnected-devices.md),
[median-1](bugs/stop-counts/median-1-slow-clock-hides-devices.md),
[outlier-6](bugs/stop-counts/outlier-6-stopped-submit-counts-as-unstopped.md),
[pilot-4](bugs/stop-counts/pilot-4-slow-clock-spreads-old-reports.md),
[release-1](bugs/stop-counts/release-1-0.8.0-first-report-counts-as-old-firmware.md),
[repeat-6](bugs/stop-counts/repeat-6-full-restart-loses-reports.md),
[review-3](bugs/stop-counts/review-3-0.8.0-table-trusts-lost-columns.md),
[review-4](bugs/stop-counts/review-4-0.8.0-silence-ends-wait.md),
[review-7](bugs/stop-counts/review-7-0.8.0-stop-invalidates-checkpoint.md),
[review-8](bugs/stop-counts/review-8-0.8.0-rebuilt-table-counts-more.md),
[review-12](bugs/stop-counts/review-12-0.8.0-cursors-outlive-table.md),
[sample-1](bugs/stop-counts/sample-1-backward-step-reorders-a-gap.md),
[schedule-1](bugs/stop-counts/schedule-1-ramps-search-every-exclusion.md),
[second-2](bugs/stop-counts/second-2-0.8.0-wait-counts-last-page.md),
[second-3](bugs/stop-counts/second-3-0.8.0-wait-needs-every-page.md),
[skew-1](bugs/stop-counts/skew-1-corrected-clock-ends-gaps.md),
[skew-3](bugs/stop-counts/skew-3-corrected-clock-expires-reports.md),
[stop-2](bugs/stop-counts/stop-2-0.8.0-shortened-ramp.md),
[stop-3](bugs/stop-counts/stop-3-0.8.0-share-of-each-spelling.md),
[stop-4](bugs/stop-counts/stop-4-0.8.0-missed-earlier-stop.md),
[stop-5](bugs/stop-counts/stop-5-0.8.0-last-spelling-only.md),
[stop-6](bugs/stop-counts/stop-6-0.8.0-ramp-of-offline-devices.md),
[stop-7](bugs/stop-counts/stop-7-0.8.0-earlier-stop-prolongs-wait.md),
[stop-9](bugs/stop-counts/stop-9-wait-ignores-presumed-leases.md),
[stop-10](bugs/stop-counts/stop-10-control-group-completes-a-wait.md),
[stop-12](bugs/stop-counts/stop-12-one-device-completes-a-restore.md),
[stop-13](bugs/stop-counts/stop-13-repeated-stop-counts-other-devices.md),
[stop-14](bugs/stop-counts/stop-14-revocation-waits-for-stopped-replica.md),
[stop-15](bugs/stop-counts/stop-15-one-device-completes-a-wait-after-a-rejoin.md),
[stop-16](bugs/stop-counts/stop-16-revocation-after-a-restore.md),
[stop-17](bugs/stop-counts/stop-17-wait-misses-devices-after-a-restore.md),
[stop-18](bugs/stop-counts/stop-18-wait-omits-a-serving-replica.md),
[stop-19](bugs/stop-counts/stop-19-unread-replica-is-lost.md),
[t-table-1](bugs/stop-counts/t-table-1-0.8.0-replaced-disk-closes-a-gap.md),
[t-table-2](bugs/stop-counts/t-table-2-shutdown-answers-from-a-partial-table.md),
[table-1](bugs/stop-counts/table-1-0.8.0-waiting-page-postpones-reports.md),
[tally-4](bugs/stop-counts/tally-4-clock-ahead-hides-devices.md),
[wait-1](bugs/stop-counts/wait-1-departed-devices-delay-the-default.md)
