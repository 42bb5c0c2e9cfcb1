# Prometheus alert rules. They expect one scrape job per cluster, whose name starts with "fleetgrad".
# Check them with: promtool test rules deploy/alerts/tests.yml
groups:
  - name: fleetgrad
    rules:
      # A replica that is not ready exports the cluster's state as it was. It counts only if no replica is ready.
      - record: instance:fleetgrad_ready:lagging
        expr: fleetgrad_ready == 0 and on (job) fleetgrad_ready == 1

      - record: job:fleetgrad_paused:current
        expr: max by (job, cause) (fleetgrad_paused unless on (job, instance) instance:fleetgrad_ready:lagging)

      # Prometheus renames the label `replica` to `exported_replica` if the target has a label of that name.
      - record: replica:fleetgrad_storage_ready:named
        expr: label_replace(fleetgrad_storage_ready, "replica", "$1", "exported_replica", "(.+)")
      - record: replica:fleetgrad_storage_disk_sync_seconds:named
        expr: label_replace(fleetgrad_storage_disk_sync_seconds, "replica", "$1", "exported_replica", "(.+)")
      - record: replica:fleetgrad_storage_disk_free_bytes:named
        expr: label_replace(fleetgrad_storage_disk_free_bytes, "replica", "$1", "exported_replica", "(.+)")

      - alert: FleetgradNoQuorum
        # A replica that does not answer has no fleetgrad_has_quorum series, so `up` supplies its 0.
        expr: max by (job) (fleetgrad_has_quorum or 0 * up{job=~"fleetgrad.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No replica reports a majority. No agent is served.
          runbook: docs/runbook.md#fleetgradnoquorum

      - alert: FleetgradNotMonitored
        expr: absent(up{job=~"fleetgrad.*"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has no fleetgrad target, so no other alert can fire.
          runbook: docs/runbook.md#fleetgradnotmonitored

      - alert: FleetgradReplicaDown
        expr: up{job=~"fleetgrad.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#fleetgradreplicadown

      - alert: FleetgradReplicaNotReady
        expr: fleetgrad_ready == 0 and on (job) max by (job) (fleetgrad_has_quorum) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve agents, although the cluster has a quorum."
          runbook: docs/runbook.md#fleetgradreplicanotready

      - alert: FleetgradStorageNotReady
        # A storage-only replica serves no metrics, so only its peers can report it.
        expr: >-
          max by (job, replica) (replica:fleetgrad_storage_ready:named) == 0
          and on (job) max by (job) (fleetgrad_has_quorum) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} does not vote or store, although the cluster has a quorum."
          runbook: docs/runbook.md#fleetgradstoragenotready

      - alert: FleetgradRoundOverdue
        expr: >-
          min by (job) (fleetgrad_round_overdue_seconds) > 10
          and max by (job) (fleetgrad_has_quorum) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has a quorum, but no learner closes the open round.
          runbook: docs/runbook.md#fleetgradroundoverdue

      - alert: FleetgradNoNewVersion
        expr: >-
          min by (job) (fleetgrad_commit_age_seconds / fleetgrad_round_seconds) > 60
          unless on (job) job:fleetgrad_paused:current{cause="operator"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No version was committed for 60 rounds.
          runbook: docs/runbook.md#fleetgradnonewversion

      - alert: FleetgradLeftPaused
        expr: max by (job) (job:fleetgrad_paused:current{cause="operator"}) == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: An operator's pause has lasted a day.
          runbook: docs/runbook.md#fleetgradleftpaused

      - alert: FleetgradManyFiltered
        expr: >-
          sum by (job) (rate(fleetgrad_submissions_total{outcome="filtered"}[30m]))
          / sum by (job) (rate(fleetgrad_submissions_total[30m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The filter refuses more than 10% of submissions.
          runbook: docs/runbook.md#fleetgradmanyfiltered

      - alert: FleetgradCoalition
        expr: >-
          max by (job) (
            avg_over_time(fleetgrad_coalition_fraction[15m]) unless on (job, instance) instance:fleetgrad_ready:lagging
          ) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: More than 5% of submissions lose their weight as a coalition.
          runbook: docs/runbook.md#fleetgradcoalition

      - alert: FleetgradSimulatorOverruled
        expr: >-
          max by (job) (fleetgrad_simulator_correction unless on (job, instance) instance:fleetgrad_ready:lagging) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The fleet overrules the learner's simulator.
          runbook: docs/runbook.md#fleetgradsimulatoroverruled

      - alert: FleetgradFleetNotCovered
        expr: >-
          max by (job) (fleetgrad_range_error unless on (job, instance) instance:fleetgrad_ready:lagging) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The fleet has moved the learner's simulator out of its ranges, so the lower margin applies.
          description: >-
            Ranges that are off:
            {{ range printf "max by (range) (fleetgrad_range_off{job=%q})" $labels.job | query | sortByLabel "range" }}{{ .Labels.range }} {{ end }}
          runbook: docs/runbook.md#fleetgradfleetnotcovered

      # A paused round decides only stale submissions.
      - alert: FleetgradManyStale
        expr: >-
          sum by (job) (rate(fleetgrad_submissions_total{outcome="stale"}[30m]))
          / sum by (job) (rate(fleetgrad_submissions_total[30m])) > 0.1
          unless on (job) job:fleetgrad_paused:current{cause=~"operator|automatic_rollback"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: More than 10% of submissions are stale.
          runbook: docs/runbook.md#fleetgradmanystale

      - alert: FleetgradLabelExcluded
        expr: >-
          sum by (job, label, value) (increase(fleetgrad_label_submissions_total{outcome!="applied"}[2h]))
          / sum by (job, label, value) (increase(fleetgrad_label_submissions_total[2h])) > 0.5
          and max by (job, label, value) (
            sum without (outcome) (increase(fleetgrad_label_submissions_total[2h]))
          ) >= 50
          unless on (job) job:fleetgrad_paused:current{cause=~"operator|automatic_rollback"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Most submissions with {{ $labels.label }}={{ $labels.value }} are refused."
          runbook: docs/runbook.md#fleetgradlabelexcluded

      - alert: FleetgradPolicyRefused
        expr: >-
          max by (job) (
            (sum without (activity) (fleetgrad_activity_agents{online="true", activity=~"older_version|refusing"}) >= 3)
            / sum without (activity) (fleetgrad_activity_agents{online="true", activity=~".*_version|refusing"})
            unless on (job, instance) instance:fleetgrad_ready:lagging
          ) > 0.35
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: More than 35% of the online devices that checked the latest version refuse it.
          runbook: docs/runbook.md#fleetgradpolicyrefused

      - alert: FleetgradLabelRefusesPolicy
        expr: >-
          max by (job, label, value) (
            (sum without (activity) (fleetgrad_label_activity_agents{online="true", activity=~"older_version|refusing"}) >= 3)
            / sum without (activity) (fleetgrad_label_activity_agents{online="true", activity=~".*_version|refusing"})
            unless on (job, instance) instance:fleetgrad_ready:lagging
          ) > 0.5
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Most online devices with {{ $labels.label }}={{ $labels.value }} refuse the latest version."
          runbook: docs/runbook.md#fleetgradlabelrefusespolicy

      - alert: FleetgradOverloaded
        expr: >-
          sum by (job, instance) (rate(fleetgrad_requests_total{result=~".*_overloaded|dropped_first_contact"}[10m]))
          / sum by (job, instance) (rate(fleetgrad_requests_total[10m])) > 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds more than 20% of its requests."
          runbook: docs/runbook.md#fleetgradoverloaded

      - alert: FleetgradAutomaticRollback
        expr: >-
          min by (job) (fleetgrad_automatic_rollback_age_seconds) < 3600
          or max by (job) (job:fleetgrad_paused:current{cause="automatic_rollback"})
        labels: {severity: critical}
        annotations:
          summary: The learner found that the policy had become worse, and rolled it back.
          runbook: docs/runbook.md#fleetgradautomaticrollback

      - alert: FleetgradReturnBelowThermostat
        expr: >-
          max by (job) (
            fleetgrad_evaluated_return - fleetgrad_thermostat_return
            unless on (job, instance) instance:fleetgrad_ready:lagging
          ) < 0
        for: 2h
        labels: {severity: critical}
        annotations:
          summary: The policy has been worse than a fixed thermostat for two hours.
          runbook: docs/runbook.md#fleetgradreturnbelowthermostat

      # A new tariff or reward changes the thermostat's return, so gains are compared only where that is equal.
      - alert: FleetgradReturnDropped
        expr: >-
          max by (job) (
            max by (job, thermostat) (
              (fleetgrad_evaluated_return - fleetgrad_thermostat_return) * ignoring (thermostat) group_right
              count_values without () ("thermostat", fleetgrad_thermostat_return)
              unless on (job, instance) instance:fleetgrad_ready:lagging
            )
            < 0.8 * (
              max by (job, thermostat) (max_over_time((
                (fleetgrad_evaluated_return - fleetgrad_thermostat_return) * ignoring (thermostat) group_right
                count_values without () ("thermostat", fleetgrad_thermostat_return)
              )[24h:5m])) > 0
            )
          )
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The gain over the thermostat is below 80% of its best value in 24 hours.
          runbook: docs/runbook.md#fleetgradreturndropped

      - alert: FleetgradEvaluationMissing
        expr: fleetgrad_version unless fleetgrad_evaluated_return
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot evaluate the policy."
          runbook: docs/runbook.md#fleetgradevaluationmissing

      - alert: FleetgradLinkSlow
        expr: 5 * fleetgrad_peer_round_trip_seconds > on (job, instance) group_left fleetgrad_election_timeout_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The round trip from {{ $labels.instance }} to {{ $labels.peer }} exceeds a fifth of the election timeout."
          runbook: docs/runbook.md#fleetgradlinkslow

      - alert: FleetgradDiskSlow
        expr: >-
          fleetgrad_disk_sync_seconds > 0.05
          or max by (job, replica) (replica:fleetgrad_storage_disk_sync_seconds:named) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ or $labels.instance $labels.replica }} takes over 50 ms to sync a write."
          runbook: docs/runbook.md#fleetgraddiskslow

      - alert: FleetgradDiskFilling
        expr: >-
          fleetgrad_disk_free_bytes < 5e9 or predict_linear(fleetgrad_disk_free_bytes[6h], 7 * 86400) < 0
          or min by (job, replica) (replica:fleetgrad_storage_disk_free_bytes:named) < 5e9
          or max by (job, replica) (predict_linear(replica:fleetgrad_storage_disk_free_bytes:named[6h], 7 * 86400)) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.instance $labels.replica }} has under 5 GB free, or will be full within a week."
          runbook: docs/runbook.md#fleetgraddiskfilling

      - alert: FleetgradRepositoryUnavailable
        expr: >-
          max by (job) (fleetgrad_repository_available unless on (job, instance) instance:fleetgrad_ready:lagging) == 0
          unless max by (job) (fleetgrad_fenced) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No replica uploads the log. No change is confirmed, and no lease is granted after 24 hours.
          runbook: docs/runbook.md#fleetgradrepositoryunavailable

      - alert: FleetgradRepositoryLagging
        expr: >-
          min by (job) (fleetgrad_repository_lag_entries unless on (job, instance) instance:fleetgrad_ready:lagging) > 10
          and max by (job) (fleetgrad_repository_available) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A restore would lose more than 10 entries.
          runbook: docs/runbook.md#fleetgradrepositorylagging

      - alert: FleetgradFenced
        expr: max by (job) (fleetgrad_fenced) == 1
        labels: {severity: critical}
        annotations:
          summary: Another cluster writes the repository. This one commits nothing, and grants no lease.
          runbook: docs/runbook.md#fleetgradfenced
