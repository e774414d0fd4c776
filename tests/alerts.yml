# For `promtool test rules`: each alert is silent at first, and fires on its first event.
rule_files: [../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="exnode-depot"}', values: '1 0x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDaemonDown}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDaemonDown", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="exnode-migrator"}', values: '1 0x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeNoMigrator}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeNoMigrator", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_unregistered', values: '0x60'}
      - {series: 'exnode_depot_unrenewed_shards', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeShardUnreachable}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeShardUnreachable", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_unregistered', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeShardUnreachable}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeShardUnreachable", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_unavailable_segments', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDataUnreadable}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDataUnreadable", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_degraded_segments', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeRepairStalled}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeRepairStalled", alertstate="firing"})
        eval_time: 32m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m  # A change of leader does not hide the stall.
    input_series:
      - {series: 'exnode_meta_degraded_segments{instance="a"}', values: '0 5x19 0x40'}
      - {series: 'exnode_meta_degraded_segments{instance="b"}', values: '_x21 5x40'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeRepairStalled", alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m  # Nothing is rebuilt during a maintenance.
    input_series:
      - {series: 'exnode_meta_degraded_segments', values: '0 5x60'}
      - {series: 'exnode_meta_maintenance_segments', values: '0 5x60'}
    alert_rule_test: [{eval_time: 45m, alertname: ExnodeRepairStalled}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_misplaced_segments', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDataMisplaced}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDataMisplaced", alertstate="firing"})
        eval_time: 17m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_condition', values: '0 3x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDepotOutOfService}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDepotOutOfService", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_condition', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDepotImpaired}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDepotImpaired", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_free_bytes', values: '50 5x60'}
      - {series: 'exnode_depot_used_bytes', values: '50 95x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDepotNearlyFull}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDepotNearlyFull", alertstate="firing"})
        eval_time: 17m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_damaged_allocations_total', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDiskDamage}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDiskDamage", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_damaged_allocations_total', values: '_ 1x60'}
      - {series: 'exnode_start_time_seconds', values: '_ 30x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeDiskDamage}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeDiskDamage", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_rolled_back_shards', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeMetadataRolledBack}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeMetadataRolledBack", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_depot_unknown_allocations', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeUnknownAllocations}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeUnknownAllocations", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_client_failed_write_bytes_total', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeWritesFailing}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeWritesFailing", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_client_failed_write_bytes_total', values: '_ 1x60'}
      - {series: 'exnode_start_time_seconds', values: '_ 30x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeWritesFailing}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeWritesFailing", alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_raft_log_sync_seconds_bucket{le="0.1024"}', values: '0x60'}
      - {series: 'exnode_raft_log_sync_seconds_bucket{le="+Inf"}', values: '0+10x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeSlowMetadataDisk}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeSlowMetadataDisk", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_backup_age_seconds', values: '1 0x70'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeNoBackup}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeNoBackup", alertstate="firing"})
        eval_time: 63m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_backup_age_seconds', values: '1+60x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeBackupLagging}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeBackupLagging", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_backup_outdated', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeBackupOutdated}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeBackupOutdated", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_archiver_damaged_shards_total', values: '0 1x60'}
    alert_rule_test: [{eval_time: 0m, alertname: ExnodeArchiveDamage}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeArchiveDamage", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'exnode_meta_snapshot_failures_total', values: '0+6x60'}
    alert_rule_test: [{eval_time: 10m, alertname: ExnodeSnapshotsFailing}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="ExnodeSnapshotsFailing", alertstate="firing"})
        eval_time: 17m
        exp_samples: [{labels: '{}', value: 1}]
