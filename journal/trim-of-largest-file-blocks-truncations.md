# The trim of a file of the largest size blocked all others

- **Found by:** an independent model tester. After the eviction of a mount that had a file of 2^63 - 1 bytes open, no trim
  and no large truncation ever finished. Any user could cause that.
- **Cause:** storage servers refuse a truncation at that size, and the metadata leader repeated the whole batch without a
  limit.
- **Fix:** no byte lies beyond that size, so the trim finishes without a request. That also frees a cluster that is
  already stuck. Independently, the files of a refused batch are repeated one at a time, in turn with the other files'
  batches. The leader logs a file that keeps failing; `status` does not show it, and no input is known that still causes
  it.
- **Test:** `tests/regressions/services/test_trim_of_largest_file_blocks_truncations.py`. The repetition of single files
  has no test of its own.
- **Cost:** none without a refusal.
