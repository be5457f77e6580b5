# After a large job died, its files stayed blocked for minutes

**Found by** a model tester.

**Symptom.** Eight mounts died with 768,000 saved files open. Their eviction stopped the metadata service for 17 s. The trims then ran at 800 per
second, so `stat`, `rm` and `open` of the last files would have waited for 16 minutes. The health was `ok`.

**Cause.** One apply released all files of up to 1,024 sessions. The leader trimmed one batch of 128 files at a time, in inode order, whoever waited.
Each batch asked every server about all of its groups.

**Fix.** One commit releases at most 1,024 files, and awaited files go first in both steps. `stat` and a removal need no trim, and one search covers
4,096 files. A session that closed cleanly with many open files had the same long apply, and has the same bound.
[The design](../design/dead-clients.md#releases-and-trims) has the measurements.

**Failed attempt.** A model tester found that the delay of the other trims made writes fail with `EDQUOT` for 10 s: a sparse file counted with its whole size, and was not
measured before its trim. A trim changes nothing below the size, so such a file is now measured at once.

**Tests.** `test_trims_after_eviction.py` and `test_quota_before_trim.py` in `tests/regressions/overload`; the scenario `eviction_with_many_files`, which fails without `AwaitedFilesFirst`; the unit tests
`each_step_releases_a_bounded_number_of_files_and_first_the_awaited_ones` and `file_without_a_holder_has_its_size_and_is_deleted_before_its_trim`.

**Cost.** A trim that nobody waits for can start 10 s later, and its file's unsaved bytes occupy space until then. An evicted session's quota credits end
with its last file. All but the order of the trims needs feature version 5.
