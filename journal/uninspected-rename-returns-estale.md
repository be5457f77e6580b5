# Uninspected renames of a contended file returned `ESTALE`

**Found by** the model developer of [the lock probe](uninspected-rename-onto-cached-name.md); it was a known issue. It is now rarer, and still open.

**Symptom.** Two mounts renamed one file back and forth. 88 and 95 of about 4,600 calls returned `ESTALE`.

**Cause.** The mount refuses a lookup that can be a rename's target with its source's inode. The kernel repeats the call once, and met the race again.

**Change.** If the file has changed again within 2 s after a refusal, the lookup waits up to 250 ms for its name to vanish. `ENOENT` is then true for any call.
Four runs gave 0, 0, 1 and 4 failures in 5,000 to 5,900 calls.

**Why it stays open.** If the name stays, no reply is right for every caller. The inode makes a rename succeed twice, and `ENOENT` is false for an `unlink`,
a `mkdir` or the source of a rename, whose requests are the same. Only `ESTALE` is never a wrong answer.

**Test.** `uninspected_rename_returns_estale`, an expected failure.

**Cost.** That wait, during which the caller holds its directory's lock.
