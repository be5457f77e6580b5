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
      - alert: EpochfsPoolFull
        expr: epochfs_map_pool_full == 1 and epochfs_raft_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Writes fail, because the pool is full.
          remedy: Delete files, or add disks or servers. `epochfs status` names the full servers.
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
      - alert: EpochfsNamespaceRefused
        expr: epochfs_metadata_namespace_refused == 1 and epochfs_raft_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The metadata service refuses all clients, because its namespace is emptied, replaced or being restored.
          remedy: "`epochfs status` says how to restore it."
      - alert: EpochfsServiceDegraded
        expr: epochfs_raft_usable_voters < clamp_min(epochfs_raft_voters, 5) and epochfs_raft_is_leader == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The service that {{ $labels.instance }} leads has only {{ $value }} usable members."
          remedy: "`epochfs member list` shows which are missing, behind or full, and `epochfs status` gives the remedies."
      - alert: EpochfsDataDegraded
        expr: >-
          epochfs_map_groups_degraded > 0 and epochfs_raft_is_leader == 1
          unless on (instance) epochfs_map_server_maintenance == 1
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
        expr: >-
          epochfs_map_coded_degraded_bytes + epochfs_map_groups_unreported > 0 and epochfs_raft_is_leader == 1
          unless on (instance) epochfs_map_server_maintenance == 1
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
      - alert: EpochfsUnhealthy
        expr: >-
          epochfs_map_health > 0 and epochfs_raft_is_leader == 1
          unless on (instance) epochfs_map_server_maintenance == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The cluster's health is not `ok`.
          remedy: "`epochfs status` gives the causes and their remedies."
      - alert: EpochfsDiskFailed
        expr: epochfs_map_disk_failed == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk {{ $labels.directory }} of {{ $labels.server }} in {{ $labels.rack }} has failed."
          remedy: "Mount an empty disk there, and run `epochfs disk replace {{ $labels.server }} {{ $labels.directory }}`."
      - alert: EpochfsServerDown
        expr: epochfs_map_server_down == 1 unless epochfs_map_server_maintenance == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.server }} in {{ $labels.rack }} is down."
          remedy: Restart the server, or replace it.
      - alert: EpochfsNodeDown
        expr: >-
          up{job="epochfs"} == 0
          unless on (instance) (
            label_replace(last_over_time(epochfs_node_info{role="storage"}[7d]), "server", "$1", "name", "(.*)")
            and on (server) (epochfs_map_server_down == 1 or epochfs_map_server_maintenance == 1)
          )
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          remedy: Restart the node, or replace it.
      - alert: EpochfsMountDown
        expr: up{job="epochfs-mounts"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The mount on {{ $labels.instance }} does not answer."
          remedy: Check its host. `epochfs client list` shows whether it still has a session.
      - alert: EpochfsServerExcluded
        expr: epochfs_map_server_excluded == 1 unless epochfs_map_server_maintenance == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.server }} in {{ $labels.rack }} is slow, stalled, full or cut off, and gets no new writes."
          remedy: "`epochfs status` gives the reason. Check its disks and its network."
      - alert: EpochfsServerNearlyFull
        expr: epochfs_map_server_available_bytes / epochfs_map_server_capacity_bytes < 0.1 and epochfs_map_server_down == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.server }} in {{ $labels.rack }} has {{ $value | humanizePercentage }} of its space left."
          remedy: Delete files, add disks or servers, or remove other programs' files from its disks.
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
        expr: increase(epochfs_map_server_corrupt_extents[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.server }} in {{ $labels.rack }} has read data that failed its checksums."
          remedy: Check its disks, run `epochfs disk drain` for one that is failing, and run `epochfs verify`.
      - alert: EpochfsLinkFailed
        expr: increase(epochfs_storage_relayed_requests_total[5m]) > 0
        for: 6m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has relayed requests for a node that cannot reach another server."
          remedy: "`epochfs status` names the link while it is down."
      - alert: EpochfsClientBlocksOthers
        expr: increase(epochfs_metadata_invalidation_timeouts_total[5m]) > 0
        for: 6m
        labels: { severity: warning }
        annotations:
          summary: Changes wait for clients that do not answer.
          remedy: "`epochfs status` names such a client while it is awaited. `epochfs client evict` ends its session."
      - alert: EpochfsClientEvicted
        expr: increase(epochfs_metadata_timed_out_sessions_total[15m]) > 0
        labels: { severity: info }
        annotations:
          summary: A client was silent for the whole session timeout, and its unsaved writes were discarded.
          remedy: The log of the metadata service's leader names it.
