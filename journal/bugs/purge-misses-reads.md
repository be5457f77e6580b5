# A purge removed files whose reads had changed no access time

**Found by** a model tester, among the documented limits.

**Symptom.** Files that were read only with `O_NOATIME`, on a `noatime` mount, or within a second of their mount's death were removed as unused.

**Cause.** The only evidence of a read was the access time, which a mount reports later, and only if its own clock and options say so.

**Fix.** The service derives uses from what it knows anyway. The end of a file's last handle is a use, also at an eviction. Small files are opened without a
handle under a retention lease, whose return now names them. If the lease ends with its session, the directory is stamped instead. A purge recalls the directory,
waits for its retention leases, and removes nothing under one. That replaces the collection of reads from all sessions, and its window of a second.

**Rejected.** Reporting all reads like access times still loses a dying mount's last batch. Stamping the directory at each return would keep all of its files
while one is in use.

**Test.** `test_each_read_is_a_use`, `each_open_is_a_use_without_the_report_of_a_read`, and the scenario `purge_beside_readers` without `DeferredOpenUse`.

**Cost.** While any rule exists, a last close reads the inode, and writes it at most every 10 minutes. An open without a read counts as a use.
A lease is returned early after 4,096 files.
