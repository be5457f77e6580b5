# An emptied metadata service was authoritative

Independent model testers found these. The cases are in `tests/regressions/restore/`.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `namespace_restore_before_map_deletes_data` | The restore omitted every file, and the servers deleted them | The survey skipped groups without a configuration, and omitting a file logged its deletion | The restore first checks the backup's groups against the map. Omitting a file deletes nothing |
| `namespace_backup_beside_empty_map` | The backup's restore returned zeros | The same survey, at the backup | A survey needs a map that is in use |
| `release_data_without_restore` | The servers deleted every file | No check | The leader needs a finished restore. `restore empty-namespace` is the explicit way to give everything up |
| `emptied_metadata_service` | A scheduled backup replaced the only good one; mounts got `ENOENT` for saved files | Any formatted service counted as the cluster's | The map records the namespace's ID |
| `namespace_restore_during_upgrade` | Clients of 0.1.0 were locked out | An empty service took the latest feature version | It starts at version 1, and takes the map's at its first session or restore |
| `backup_replaces_link` | A backup replaced a symbolic link, not its target | The final rename | The path is resolved, and must be a regular file |

## Design

A namespace that has never had a session asks the map service before its first one. A used one has had that consent, so it
serves while the map service is down, and stops when it learns that it was replaced. Before feature version 3 the map
cannot store the ID, so an unused namespace is refused if any session has ended or any server has data.

The refusals are in the leader. A refusal in an existing replicated change would make members of two releases diverge.

## Cost

The first mount of a new cluster waits until a storage server has registered. A restarted metadata member reports no
deletion until it has reached the map service once. Each member asks that service once a second. I measured none of these.
