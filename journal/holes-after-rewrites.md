# `SEEK_HOLE` found no holes in a rewritten file

**Found by** an independent model tester.

**Symptom.** After 17 writes of the first 4 MiB of a 64 MiB file, `SEEK_HOLE` returned 64 MiB.

**Cause.** The search was skipped if `allocated_bytes` had reached the size. That figure is an upper bound, which counts every
overwrite.

**Fix.** `SEEK_HOLE` and `SEEK_DATA` always ask the storage servers.

**Test.** The regression case `seek_hole_after_rewrites`.

**Cost.** `SEEK_HOLE` in a file without holes sends one small request for each stripe, up to 65,536, and saves the file's
buffered writes first. Not measured.
