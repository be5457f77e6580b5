# Writes into allocated or stored bytes got `EDQUOT`

**Found by** a model tester.

**Symptom.** At a quota's limit, an append into a range of `FALLOC_FL_KEEP_SIZE` was refused, as was an overwrite of a file that
`fallocate` had extended. Mapped stores to such a file were lost.

**Cause.** The service grants credit beyond the limit only within a file without holes, or within one allocated range. It knows
neither the offset of an append nor which bytes of another file are stored.

**Fix.** After a refusal, the client resolves the offset, probes the storage servers, and asks only for the holes that the write fills.
That changes no apply, and also admits overwrites of sparse files. A probe reports only the end and the amount of its data, so one with
both data and holes is split. The mount rounds an allocation to pages within the file, because the kernel writes stores as whole pages.

Counting allocated bytes as no holes in the service would have missed each file with one unallocated hole, and needed feature version 5.
Admitting the rest of a partly allocated page would have let a user store 4,096 times the quota.

**Tests.** `test_appends_fill_an_allocated_range` and `test_writes_and_stores_cover_data_and_allocated_ranges`.

**Cost.** At the limit, such a write takes a commit and at least three more round trips. Concurrent appends can each pass the end of an allocation by one call.
