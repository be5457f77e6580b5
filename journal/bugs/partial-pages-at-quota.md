# At a quota's limit, calls on a partly stored page got `EDQUOT`

**Found by** a model tester. Both cases need a sparse file whose stored or allocated bytes end inside a page.

| Call | Symptom | Cause | Fix |
|---|---|---|---|
| A store into a written header of 100 bytes, or into an unaligned range of `FALLOC_FL_ZERO_RANGE` | `msync` got `EDQUOT`, and the store was lost | The kernel writes the whole page, and the client asked for credit for the hole in it | After a refusal, the client compares the pages with the file, and halves the refused part at an unchanged byte. Splitting by probes instead failed for 600 records, and for two allocated ranges |
| `fallocate` of those stored bytes | `EDQUOT`, a regression of [the rounding to pages](allocated-writes-at-quota.md) | The rest of the page did not fit | After a refusal, it is repeated with the exact range, and with probes if it lies between earlier allocations |

**Tests.** `commands/test_stored_bytes_at_limit.py`.

**Cost.** At the limit, such a store takes a read, and up to two admissions for each changed record.
