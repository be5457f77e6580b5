# `RWF_APPEND` through io_uring overwrote other mounts' appends

**Found by** a model tester; it was a documented limit.

**Symptom.** With another mount's `O_APPEND` writes in between, 49 of 100 saved lines were lost.

**Cause.** FUSE passes on neither the flag nor a request for the size. The call arrives as a plain write at the kernel's size,
which lacks other mounts' unsaved writes. Only inspection shows the flag.

**Fix.** From feature version 3, an uninspected write to a shared file at the kernel's size is a conditional write that replaces
no data. After a refusal, the mount gives the kernel the current size, and replies with `EINTR` or a short count. The
repetition is then either a plain write below the size, or an append at the new end. After such a write, the sizes that saves
have given the kernel since count too. A refused io_uring write is completed if the caller's submission queues have a write
to the file and no `RWF_APPEND`, so ordinary io_uring programs see no error.

| Rejected | Reason |
|---|---|
| Refuse whenever the file is larger than the kernel's size | The first write of a rank that starts at offset 0 would fail as soon as another rank has written |
| Query the size before each such write | Two mounts can get the same size |
| Append when the submission queue shows the flag | The entry can be an earlier one, and a plain write would move |

[A later fix](rwf-append-at-stale-size.md) covers the appends that this one missed.

**Tests.** `rwf_append` and `rwf_append_from_other_pid_namespace` in `tests/regressions/io_uring`.

**Cost.** Such a write ends the file's range leases, so all its writers become unbuffered. For a caller that the mount may not
trace, a plain write at the kernel's size over another mount's unsaved data fails with `EINTR`, and must be repeated.
Not measured.
