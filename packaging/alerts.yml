# Example Prometheus rules. They expect one scrape job for each role: exnode-meta, exnode-depot,
# exnode-migrator, exnode-archiver and exnode-mount. increase() misses events before a process's
# first scrape, so the rules on counters also test the value of a young process.
groups:
  - name: exnode
    rules:
      - alert: ExnodeDaemonDown
        expr: up{job=~"exnode-.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down; run `exnode status`"}
      - alert: ExnodeNoMigrator
        expr: absent(up{job="exnode-migrator"} == 1)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No migrator runs, so nothing is repaired or migrated"}
      - alert: ExnodeShardUnreachable
        expr: min(exnode_depot_unregistered > 0 or exnode_depot_unrenewed_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A metadata shard answers no depot; restore a majority of its nodes"}
      - alert: ExnodeDataUnreadable
        expr: sum(exnode_meta_unavailable_segments) > 0
        labels: {severity: critical}
        annotations: {summary: "Segments have too few fragments; run `exnode status` and `exnode fsck`"}
      - alert: ExnodeRepairStalled
        expr: >-
          sum(exnode_meta_degraded_segments) > (sum(exnode_meta_maintenance_segments) or vector(0))
          and delta(sum(exnode_meta_degraded_segments)[30m:1m]) >= 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "Degraded segments are not being rebuilt; run `exnode status`"}
      - alert: ExnodeDataMisplaced
        expr: sum(exnode_meta_misplaced_segments) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Segments break their policy's placement rules; run `exnode status`"}
      - alert: ExnodeDepotOutOfService
        expr: exnode_depot_condition >= 3
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot store or serve; run `exnode status`"}
      - alert: ExnodeDepotImpaired
        expr: exnode_depot_condition > 0 < 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is overloaded or full; run `exnode status`"}
      - alert: ExnodeDepotNearlyFull
        expr: exnode_depot_free_bytes < 0.1 * (exnode_depot_free_bytes + exnode_depot_used_bytes)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is over 90% full"}
      - alert: ExnodeDiskDamage
        expr: >-
          increase(exnode_depot_damaged_allocations_total[1h]) > 0
          or (exnode_depot_damaged_allocations_total > 0 and time() - exnode_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found damaged data; check its disk"}
      - alert: ExnodeMetadataRolledBack
        expr: max(exnode_depot_rolled_back_shards) > 0
        labels: {severity: critical}
        annotations: {summary: "Metadata was rolled back, so no space is freed; run `exnode status`"}
      - alert: ExnodeNoBackup
        expr: max(exnode_meta_backup_age_seconds) == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The metadata has no backup; run `exnode archiver`"}
      - alert: ExnodeBackupLagging
        expr: max(exnode_meta_backup_age_seconds) > 300
        labels: {severity: warning}
        annotations: {summary: "The metadata backup is over 5 minutes old; run `exnode status`"}
      - alert: ExnodeBackupOutdated
        expr: max(exnode_meta_backup_outdated) > 0
        labels: {severity: critical}
        annotations: {summary: "Restoring the metadata backup would lose files; start the archiver"}
      - alert: ExnodeArchiveDamage
        expr: >-
          increase(exnode_archiver_damaged_shards_total[1h]) > 0
          or (exnode_archiver_damaged_shards_total > 0 and time() - exnode_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found its backup damaged; check its disk"}
      - alert: ExnodeSnapshotsFailing
        expr: increase(exnode_meta_snapshot_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Scheduled snapshots fail; the log of {{ $labels.instance }} says why"}
      - alert: ExnodeUnknownAllocations
        expr: exnode_depot_unknown_allocations > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} holds data that no shard has issued"}
      - alert: ExnodeWritesFailing
        expr: >-
          increase(exnode_client_failed_write_bytes_total[10m]) > 0
          or (exnode_client_failed_write_bytes_total > 0 and time() - exnode_start_time_seconds < 600)
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refused writes; its log names the cause"}
      - alert: ExnodeSlowMetadataDisk
        expr: histogram_quantile(0.99, rate(exnode_raft_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} takes over 100 ms to sync its log"}
