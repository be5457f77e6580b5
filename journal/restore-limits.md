# Open bugs of the namespace restore

An independent model tester found these. Each has an expected failure in `tests/regressions/restore/`. I built no fix for them.

| Case | How it shows | Cause | Why it is open |
|---|---|---|---|
| `restore_misses_deletion_on_down_server` | A restored file is not listed, and reads as zeros once a server returns | Only that server had applied the file's deletion, and the survey could not ask it. Deletions are outside the groups' logs, so its copy counts as complete | Refusing the restore while any server is down would block it after most disasters. The server must instead compare its files with the other members' after a restore, which backfill cannot do |
| `health_of_unusable_namespace` | The health of an emptied metadata service is `ok`, above a diagnosis that no client can use it | The diagnosis does not lower the health. For a replaced namespace it does | Two tests of the recovery procedure wait for `ok` before `restore namespace`, as operators' scripts may. They need another signal that the servers are ready |
| `repeated_restore_reports_success` | A second `restore namespace` of one file succeeds and changes nothing, although the namespace was used meanwhile | Every part of the last backup counts as a repetition | The state does not record whether a name has changed since the restore |

The tester also measured the cost of the [witness](metadata-witness.md). It stays, because without the wait a saved file can
vanish without an error.
