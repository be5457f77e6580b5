# Example alert rules. They expect the servers in a scrape job named epochfs, and the mounts in epochfs-mounts.
# The map service's gauges describe the whole cluster, so the rules take them from its leader.
groups:
  - name: epochfs
    rules:
      - alert: EpochfsDataUnreadable
        expr: epochfs_map_groups_unreadable > 0 and epochfs_raft_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have data with no copy on a server that is up."
          remedy: Restart the servers that `epochfs status` names. `epochfs locate --damaged` lists the files.
      - alert: EpochfsWritesBlocked
        expr: epochfs_map_groups_unwritable > 0 and epochfs_raft_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups accept no writes."
          remedy: Restart or add servers, so that three failure domains have a usable one.
      - alert: EpochfsMapServiceHasNoLeader
        expr: absent(epochfs_raft_is_leader == 1 and on (instance) epochfs_node_info{role="map"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The map service has no leader, so failed servers are not replaced.
          remedy: Restart a majority of its members.
      - alert: EpochfsMetadataServiceHasNoLeader
        expr: absent(epochfs_raft_is_leader == 1 and on (instance) epochfs_node_info{role="metadata"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The metadata service has no leader, so files cannot be opened or closed.
          remedy: Restart a majority of its members.
      - alert: EpochfsDataDegraded
        expr: epochfs_map_groups_degraded > 0 and epochfs_raft_is_leader == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups have data with fewer than three copies."
          remedy: "`epochfs status` shows the repair's progress, or why it is stalled."
      - alert: EpochfsCodedDataUnreadable
        expr: epochfs_map_coded_damaged_files > 0 and epochfs_raft_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "At least {{ $value }} files have coded data with too few fragments."
          remedy: Restart the servers that `epochfs status` names. `epochfs locate --damaged` lists the files.
      - alert: EpochfsCodedDataDegraded
        expr: epochfs_map_coded_degraded_bytes + epochfs_map_groups_unreported > 0 and epochfs_raft_is_leader == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some coded data is not known to survive two more losses.
          remedy: "`epochfs status` shows the repair's progress, or why it is stalled."
      - alert: EpochfsCodingSuspended
        expr: epochfs_map_coding_enabled == 1 and epochfs_map_coding_width == 0 and epochfs_raft_is_leader == 1
        for: 30m
        labels: { severity: info }
        annotations:
          summary: Coding is on, but new writes get three copies, so checkpoints are slower.
          remedy: "`epochfs coding show` says which failure domains limit the width."
      - alert: EpochfsNodeDown
        expr: up{job="epochfs"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          remedy: Restart the node, or replace it.
      - alert: EpochfsServerExcluded
        expr: epochfs_map_servers_excluded > 0 and epochfs_raft_is_leader == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} running servers are slow, stalled, full or cut off, and receive no new writes."
          remedy: "`epochfs status` names them. Check their disks and networks."
      - alert: EpochfsServerNearlyFull
        expr: epochfs_storage_available_bytes / epochfs_storage_capacity_bytes < 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left."
          remedy: Delete files, add servers, or remove other programs' files from its disks.
      - alert: EpochfsMigrationStalled
        expr: >-
          epochfs_map_migration_remaining_bytes > 0 and epochfs_map_migration_paused == 0
          and rate(epochfs_map_migration_moved_bytes_total[15m]) == 0 and epochfs_raft_is_leader == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A migration has work to do, and moves no data.
          remedy: "`epochfs status` says what blocks it."
      - alert: EpochfsCorruptExtents
        expr: increase(epochfs_storage_corrupt_extents_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has read data that failed its checksums."
          remedy: Check the server's disks, drain it if they are failing, and run `epochfs verify`.
      - alert: EpochfsLinkFailed
        expr: increase(epochfs_storage_relayed_requests_total[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has relayed requests for a node that cannot reach another server."
          remedy: "`epochfs status` names the link while it is down."
      - alert: EpochfsClientEvicted
        expr: increase(epochfs_metadata_timed_out_sessions_total[15m]) > 0
        labels: { severity: info }
        annotations:
          summary: A client was silent for the whole session timeout, and its unsaved writes were discarded.
          remedy: The log of the metadata service's leader names it.
