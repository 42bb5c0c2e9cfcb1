# Each alert fires on its fault, and none fires on a healthy cluster.
rule_files: [rules.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster with short pauses and some refusals
    interval: 1m
    input_series:
      - {series: 'up{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_ready{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_automatic_rollback_age_seconds{job="fleetgrad"}', values: 86400+60x200}
      - {series: 'fleetgrad_coalition_fraction{job="fleetgrad"}', values: 0x99 0.2 0x100}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad", online="true", activity="latest_version"}', values: 2500x200}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad", online="true", activity="refusing"}', values: 300x200}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad", online="false", activity="refusing"}', values: 3000x200}
      - {series: 'fleetgrad_label_activity_agents{job="fleetgrad", label="a", value="b", online="true", activity="refusing"}', values: 2x200}
      - {series: 'fleetgrad_range_error{job="fleetgrad"}', values: 0.9x99 1.5 0.9x100}
      - {series: 'fleetgrad_version{job="fleetgrad"}', values: 0+2x200}
      - {series: 'fleetgrad_round_seconds{job="fleetgrad"}', values: 30x200}
      - {series: 'fleetgrad_round_overdue_seconds{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_commit_age_seconds{job="fleetgrad"}', values: 70x200}
      - {series: 'fleetgrad_paused{job="fleetgrad", cause="too_few_agents"}', values: 1x200}
      - {series: 'fleetgrad_submissions_total{job="fleetgrad", outcome="applied"}', values: 0+700x200}
      - {series: 'fleetgrad_submissions_total{job="fleetgrad", outcome="filtered"}', values: 0+30x200}
      - {series: 'fleetgrad_submissions_total{job="fleetgrad", outcome="stale"}', values: 0+30x200}
      - {series: 'fleetgrad_label_submissions_total{job="fleetgrad", label="a", value="b", outcome="stale"}', values: 0+0.1x200}
      - {series: 'fleetgrad_requests_total{job="fleetgrad", result="served"}', values: 0+1500x200}
      - {series: 'fleetgrad_requests_total{job="fleetgrad", result="refused_overloaded"}', values: 0+10x200}
      - {series: 'fleetgrad_evaluated_return{job="fleetgrad"}', values: -3+0.01x200}
      - {series: 'fleetgrad_thermostat_return{job="fleetgrad"}', values: -2.7+0x200}
      - {series: 'fleetgrad_disk_free_bytes{job="fleetgrad"}', values: 100000000000-20000x200}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[200m])', eval_time: 200m, exp_samples: []}

  - name: all replicas stop answering, and then their targets disappear
    interval: 1m
    input_series:
      - {series: 'up{job="fleetgrad", instance="a"}', values: 1x9 0x9 stale}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad", instance="a"}', values: 1x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="FleetgradNoQuorum"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 23m
        exp_samples: [{labels: '{alertname="FleetgradNotMonitored"}', value: 1}]

  - name: a storage-only replica is unreachable for one peer, and later for both
    interval: 1m
    input_series:
      - {series: 'fleetgrad_has_quorum{job="fleetgrad", instance="a"}', values: 1x40}
      - {series: 'fleetgrad_storage_ready{job="fleetgrad", instance="a", replica="a"}', values: 1x40}
      - {series: 'fleetgrad_storage_ready{job="fleetgrad", instance="a", replica="c"}', values: 0x40}
      - {series: 'fleetgrad_storage_ready{job="fleetgrad", instance="b", replica="c"}', values: 1x19 0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="FleetgradStorageNotReady"}', eval_time: 19m, exp_samples: []}
      - expr: count by (replica) (ALERTS{alertname="FleetgradStorageNotReady", alertstate="firing"})
        eval_time: 26m
        exp_samples: [{labels: '{replica="c"}', value: 1}]

  - name: the targets have a label named replica
    interval: 1m
    input_series:
      - {series: 'fleetgrad_has_quorum{job="fleetgrad", instance="a", replica="a"}', values: 1x10}
      - {series: 'fleetgrad_storage_ready{job="fleetgrad", instance="a", replica="a", exported_replica="a"}', values: 1x10}
      - {series: 'fleetgrad_storage_ready{job="fleetgrad", instance="a", replica="a", exported_replica="c"}', values: 0x10}
      - {series: 'fleetgrad_storage_disk_sync_seconds{job="fleetgrad", instance="a", replica="a", exported_replica="c"}', values: 0.4x10}
    promql_expr_test:
      - expr: count by (replica) (ALERTS{alertname=~"FleetgradStorageNotReady|FleetgradDiskSlow", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{replica="c"}', value: 2}]

  - name: one of two links is too slow for the election timeout
    interval: 1m
    input_series:
      - {series: 'fleetgrad_election_timeout_seconds{job="fleetgrad", instance="a"}', values: 0.5x10}
      - {series: 'fleetgrad_peer_round_trip_seconds{job="fleetgrad", instance="a", peer="b"}', values: 0.08x10}
      - {series: 'fleetgrad_peer_round_trip_seconds{job="fleetgrad", instance="a", peer="c"}', values: 0.3x10}
    promql_expr_test:
      - expr: count by (peer) (ALERTS{alertname="FleetgradLinkSlow", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{peer="c"}', value: 1}]

  - name: the disks of storage-only replicas are healthy, slow, filling and nearly full
    interval: 1m
    input_series:
      - {series: 'fleetgrad_storage_disk_sync_seconds{job="fleetgrad", instance="a", replica="c"}', values: 0.01x60}
      - {series: 'fleetgrad_storage_disk_free_bytes{job="fleetgrad", instance="a", replica="c"}', values: 50000000000x60}
      - {series: 'fleetgrad_storage_disk_sync_seconds{job="fleetgrad", instance="a", replica="d"}', values: 0.4x60}
      - {series: 'fleetgrad_storage_disk_sync_seconds{job="fleetgrad", instance="b", replica="d"}', values: 0.4x60}
      - series: 'fleetgrad_storage_disk_free_bytes{job="fleetgrad", instance="a", replica="e"}'
        values: 50000000000-10000000x60
      - {series: 'fleetgrad_storage_disk_free_bytes{job="fleetgrad", instance="a", replica="f"}', values: 1000000000x60}
    promql_expr_test:
      - expr: count by (alertname, replica) (ALERTS{alertname=~"FleetgradDisk.*", alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="FleetgradDiskSlow", replica="d"}', value: 1}
          - {labels: '{alertname="FleetgradDiskFilling", replica="e"}', value: 1}
          - {labels: '{alertname="FleetgradDiskFilling", replica="f"}', value: 1}

  - name: one fault per job
    interval: 1m
    input_series:
      - {series: 'fleetgrad_has_quorum{job="fleetgrad-a"}', values: 0x1500}
      - {series: 'fleetgrad_ready{job="fleetgrad-a"}', values: 0x1500}
      - {series: 'fleetgrad_round_overdue_seconds{job="fleetgrad-a"}', values: 0+60x1500}
      - {series: 'up{job="fleetgrad-b", instance="a"}', values: 0x1500}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad-b", instance="b"}', values: 1x1500}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad-c"}', values: 1x1500}
      - {series: 'fleetgrad_ready{job="fleetgrad-c"}', values: 0x1500}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad-d"}', values: 1x1500}
      - {series: 'fleetgrad_round_overdue_seconds{job="fleetgrad-d"}', values: 0+60x1500}
      - {series: 'fleetgrad_commit_age_seconds{job="fleetgrad-e"}', values: 0+60x1500}
      - {series: 'fleetgrad_round_seconds{job="fleetgrad-e"}', values: 30x1500}
      - {series: 'fleetgrad_commit_age_seconds{job="fleetgrad-f"}', values: 0+60x1500}
      - {series: 'fleetgrad_round_seconds{job="fleetgrad-f"}', values: 30x1500}
      - {series: 'fleetgrad_paused{job="fleetgrad-f", cause="operator"}', values: 1x1500}
      - {series: 'fleetgrad_submissions_total{job="fleetgrad-g", outcome="filtered"}', values: 0+10x1500}
      - {series: 'fleetgrad_submissions_total{job="fleetgrad-h", outcome="stale"}', values: 0+10x1500}
      - {series: 'fleetgrad_label_submissions_total{job="fleetgrad-i", label="a", value="b", outcome="filtered"}', values: 0+1x1500}
      - {series: 'fleetgrad_requests_total{job="fleetgrad-j", result="dropped_overloaded"}', values: 0+10x1500}
      - {series: 'fleetgrad_evaluated_return{job="fleetgrad-k"}', values: -3+0x1500}
      - {series: 'fleetgrad_thermostat_return{job="fleetgrad-k"}', values: -2+0x1500}
      - {series: 'fleetgrad_evaluated_return{job="fleetgrad-l"}', values: -1+0x1400 -1.5+0x100}
      - {series: 'fleetgrad_thermostat_return{job="fleetgrad-l"}', values: -2+0x1500}
      - {series: 'fleetgrad_automatic_rollback_age_seconds{job="fleetgrad-o"}', values: _x1480 0+60x20}
      - {series: 'fleetgrad_coalition_fraction{job="fleetgrad-p"}', values: 0.15x1500}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad-q", online="true", activity="latest_version"}', values: 100x1500}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad-q", online="true", activity="older_version"}', values: 0x1460 60x40}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad-q", online="true", activity="off"}', values: 2800x1500}
      - {series: 'fleetgrad_label_activity_agents{job="fleetgrad-r", label="a", value="b", online="true", activity="refusing"}', values: 5x1500}
      - {series: 'fleetgrad_paused{job="fleetgrad-s", cause="automatic_rollback"}', values: 1x1500}
      - {series: 'fleetgrad_range_error{job="fleetgrad-t"}', values: 1.1x1500}
      - {series: 'fleetgrad_version{job="fleetgrad-m"}', values: 1x1500}
      - {series: 'fleetgrad_disk_free_bytes{job="fleetgrad-n"}', values: 50000000000-10000000x1500}
      - {series: 'fleetgrad_disk_sync_seconds{job="fleetgrad-n"}', values: 0.4+0x1500}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 1490m
        exp_samples:
          - {labels: '{alertname="FleetgradNoQuorum", job="fleetgrad-a"}', value: 1}
          - {labels: '{alertname="FleetgradReplicaDown", job="fleetgrad-b"}', value: 1}
          - {labels: '{alertname="FleetgradReplicaNotReady", job="fleetgrad-c"}', value: 1}
          - {labels: '{alertname="FleetgradRoundOverdue", job="fleetgrad-d"}', value: 1}
          - {labels: '{alertname="FleetgradNoNewVersion", job="fleetgrad-e"}', value: 1}
          - {labels: '{alertname="FleetgradLeftPaused", job="fleetgrad-f"}', value: 1}
          - {labels: '{alertname="FleetgradManyFiltered", job="fleetgrad-g"}', value: 1}
          - {labels: '{alertname="FleetgradManyStale", job="fleetgrad-h"}', value: 1}
          - {labels: '{alertname="FleetgradLabelExcluded", job="fleetgrad-i"}', value: 1}
          - {labels: '{alertname="FleetgradOverloaded", job="fleetgrad-j"}', value: 1}
          - {labels: '{alertname="FleetgradReturnBelowThermostat", job="fleetgrad-k"}', value: 1}
          - {labels: '{alertname="FleetgradReturnDropped", job="fleetgrad-l"}', value: 1}
          - {labels: '{alertname="FleetgradEvaluationMissing", job="fleetgrad-m"}', value: 1}
          - {labels: '{alertname="FleetgradDiskSlow", job="fleetgrad-n"}', value: 1}
          - {labels: '{alertname="FleetgradDiskFilling", job="fleetgrad-n"}', value: 1}
          - {labels: '{alertname="FleetgradAutomaticRollback", job="fleetgrad-o"}', value: 1}
          - {labels: '{alertname="FleetgradAutomaticRollback", job="fleetgrad-s"}', value: 1}
          - {labels: '{alertname="FleetgradCoalition", job="fleetgrad-p"}', value: 1}
          - {labels: '{alertname="FleetgradFleetNotCovered", job="fleetgrad-t"}', value: 1}
          - {labels: '{alertname="FleetgradPolicyRefused", job="fleetgrad-q"}', value: 1}
          - {labels: '{alertname="FleetgradLabelRefusesPolicy", job="fleetgrad-r"}', value: 1}

  - name: the coverage alert names the ranges that are off
    interval: 1m
    input_series:
      - {series: 'fleetgrad_range_error{job="fleetgrad"}', values: 2x10}
      - {series: 'fleetgrad_range_off{job="fleetgrad", range="mass"}', values: 1x10}
      - {series: 'fleetgrad_range_off{job="fleetgrad", range="gain"}', values: 1x10}
      - {series: 'fleetgrad_range_off{job="other", range="loss"}', values: 1x10}
    alert_rule_test:
      - alertname: FleetgradFleetNotCovered
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: fleetgrad, severity: warning}
            exp_annotations:
              summary: The fleet has moved the learner's simulator out of its ranges, so the lower margin applies.
              description: "Ranges that are off: gain mass "
              runbook: docs/runbook.md#fleetgradfleetnotcovered

  - name: a job update is no drop of the return, but a later drop is
    interval: 1m
    input_series:
      - {series: 'fleetgrad_thermostat_return{job="fleetgrad", instance="a"}', values: -4x59 -2x120}
      - {series: 'fleetgrad_evaluated_return{job="fleetgrad", instance="a"}', values: -2x59 -1x59 -1.5x60}
    promql_expr_test:
      - expr: count(ALERTS{alertname="FleetgradReturnDropped"})
        eval_time: 100m
        exp_samples: []
      - expr: count(ALERTS{alertname="FleetgradReturnDropped", alertstate="firing"})
        eval_time: 150m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a lagging replica neither hides an alert nor prolongs one
    interval: 1m
    input_series:
      - {series: 'up{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_ready{job="fleetgrad", instance="a"}', values: 1x29 0x170}
      - {series: 'fleetgrad_ready{job="fleetgrad", instance="b"}', values: 1x200}
      - {series: 'fleetgrad_thermostat_return{job="fleetgrad", instance="a"}', values: -2+0x200}
      - {series: 'fleetgrad_thermostat_return{job="fleetgrad", instance="b"}', values: -2+0x200}
      - {series: 'fleetgrad_evaluated_return{job="fleetgrad", instance="a"}', values: -1+0x200}
      - {series: 'fleetgrad_evaluated_return{job="fleetgrad", instance="b"}', values: -1+0x39 -3+0x160}
      - {series: 'fleetgrad_paused{job="fleetgrad", instance="a", cause="operator"}', values: 1x200}
      - {series: 'fleetgrad_commit_age_seconds{job="fleetgrad", instance="b"}', values: 0+60x200}
      - {series: 'fleetgrad_round_seconds{job="fleetgrad", instance="b"}', values: 30x200}
      - {series: 'fleetgrad_coalition_fraction{job="fleetgrad", instance="a"}', values: 0.2x200}
      - {series: 'fleetgrad_range_error{job="fleetgrad", instance="a"}', values: 3x200}
      - {series: 'fleetgrad_activity_agents{job="fleetgrad", instance="a", online="true", activity="refusing"}', values: 9x200}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 200m
        exp_samples:
          - {labels: '{alertname="FleetgradReturnBelowThermostat"}', value: 1}
          - {labels: '{alertname="FleetgradReturnDropped"}', value: 1}
          - {labels: '{alertname="FleetgradNoNewVersion"}', value: 1}
          - {labels: '{alertname="FleetgradReplicaNotReady"}', value: 1}

  - name: an operator's pause, in which only stale submissions are decided, raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_paused{job="fleetgrad", cause="operator"}', values: 1x200}
      - {series: 'fleetgrad_submissions_total{job="fleetgrad", outcome="stale"}', values: 0+1x200}
      - {series: 'fleetgrad_label_submissions_total{job="fleetgrad", label="a", value="b", outcome="stale"}', values: 0+1x200}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 200m, exp_samples: []}

  - name: a reconnection storm is an overload
    interval: 1m
    input_series:
      - {series: 'up{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad"}', values: 1x200}
      - {series: 'fleetgrad_requests_total{job="fleetgrad", result="dropped_first_contact"}', values: 0+10x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="FleetgradOverloaded"}', value: 1}]

  - name: the repository lags from minute 10, is unreachable from minute 20, and has a fence at minute 30
    interval: 1m
    input_series:
      - {series: 'up{job="fleetgrad"}', values: 1x40}
      - {series: 'fleetgrad_has_quorum{job="fleetgrad"}', values: 1x40}
      - {series: 'fleetgrad_repository_lag_entries{job="fleetgrad", instance="a"}', values: 1x9 11x30}
      - {series: 'fleetgrad_repository_available{job="fleetgrad", instance="a"}', values: 1x19 0x20}
      - {series: 'fleetgrad_repository_available{job="fleetgrad", instance="b"}', values: 0x40}
      - {series: 'fleetgrad_fenced{job="fleetgrad", instance="a"}', values: 0x29 1x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="FleetgradRepositoryLagging"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples: [{labels: '{alertname="FleetgradRepositoryUnavailable"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples: [{labels: '{alertname="FleetgradFenced"}', value: 1}]

  - name: only an isolated replica reaches the repository
    interval: 1m
    input_series:
      - {series: 'fleetgrad_ready{job="fleetgrad", instance="a"}', values: 1x10}
      - {series: 'fleetgrad_ready{job="fleetgrad", instance="b"}', values: 0x10}
      - {series: 'fleetgrad_repository_available{job="fleetgrad", instance="a"}', values: 0x10}
      - {series: 'fleetgrad_repository_available{job="fleetgrad", instance="b"}', values: 1x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="FleetgradRepositoryUnavailable", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a majority overrules the simulator
    interval: 1m
    input_series:
      - {series: 'fleetgrad_simulator_correction{job="fleetgrad"}', values: 0.3x9 0.9x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="FleetgradSimulatorOverruled"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname="FleetgradSimulatorOverruled", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="FleetgradSimulatorOverruled"}', value: 1}
