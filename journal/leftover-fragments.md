# Fragments remain for minutes after a deletion or a drain (open)

**Found by** an independent model tester.

| Symptom | Cause, from reading | Expected failure in `tests/regressions/servers` |
|---|---|---|
| 3 MiB remain 80 s after all files were deleted | A failed link delayed a put until its holder had applied the deletion | `test_delayed_put_outlives_deletion.py` |
| A drained server has up to 3.2 MiB after 85 s | Probably, only a primary that has seen a descriptor asks for its release, and a drain changes primaries | `test_drained_server_keeps_fragments.py` |

No file needs these fragments, and the inventory every 10 minutes is designed to release them. No fix was tried.
