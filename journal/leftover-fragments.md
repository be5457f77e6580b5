# Fragments remained for minutes after a deletion or a drain

**Found by** an independent model tester.

| Symptom | Cause, from reading | Test in `tests/regressions/servers` |
|---|---|---|
| 3 MiB remain 80 s after all files were deleted | A failed link delayed a put until its holder had applied the deletion | `test_delayed_put_outlives_deletion.py` |
| A drained server has up to 3.2 MiB after 85 s | Probably, only a primary that has seen a descriptor asks for its release, and a drain changes primaries | `test_drained_server_keeps_fragments.py` |

No file needed these fragments, but only the inventory every 10 minutes released them.

**Fix.** A holder offers a fragment at once if it has already applied the file's deletion. A drained holder sends an inventory
every 10 s while it has fragments. The primary still decides each release.
