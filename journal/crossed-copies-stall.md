# Two mounts that copied between shared files waited for each other

**Found by** an independent model tester, as a regression of [the range locks of `sendfile`](sendfile-deadlock.md). No release has it.

**Symptom.** One mount copied from A to B at an unaligned offset, and another one from B to A. Single calls took 5 to 10 s.

**Cause.** Each kept its target's block locked while its kernel read the next pages of the source, which the other one had locked.

**Fix.** Reads into the page cache ignore range locks, like the writes of pages. The kernel chooses their ranges, so they were never atomic per block.

**Test.** `conditional_writes::page_transfers_ignore_a_range_lock` of the client library.
