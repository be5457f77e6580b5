# Overwritten and truncated bytes of a sparse file consumed quota

**Found by** a model tester.

**Symptom.** 100 overwrites of the first MiB of a sparse file used up a limit of 64 MiB. Bytes that a truncation had removed stayed counted, and an eviction charged the whole size.

**Cause.** `allocated_bytes` is an upper bound: it adds every written byte, up to the size. Quotas charged it, and nothing corrected it.

**Fix.** From feature version 5, a commit, truncation or eviction that can make it too high records the file in a row. The leader probes its stripes in the background,
skips holes, and lowers the bound to the result plus the bytes of the commits since its start. A refused write or `fallocate` is repeated until a whole pass has followed it.

A probe can see a hole before the commit of its punch, which would then subtract it again. After a correction beside a writer, the next punch therefore
subtracts nothing, and has the file measured.

**Rejected.** A probe in the client before each write or after each commit slows those calls, and misses evictions. A measurement of only closed files misses a database.
`ListStoredRanges` omits groups that cannot answer, so it gives a lower bound.

**Tests.** `measurement_lowers_the_usage_of_a_sparse_file_only_to_an_upper_bound`, and `commands/test_quota_accounting.py`. The simulator has no scenario for it.

**Cost.** One more row is read for each commit under a quota. The passes take up to a tenth of the time of 256 concurrent probes, and more while a refusal waits. Neither was measured.

**Still open.** A restore records no file. A refusal waits only 30 s, a rename not at all, and a measurement ends after 65,536 probes. A hole that is punched
without the exclusive lease counts until the next measurement.
