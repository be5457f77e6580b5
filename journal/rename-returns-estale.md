# `rename` returned `ESTALE` beside renames on another mount

**Found by** an independent tester of the fix in [concurrent-renames.md](concurrent-renames.md).

**Symptom.** Two mounts renamed one file between two names, and 1 to 2% of the calls returned `ESTALE`.

**Causes.** The mount answers a race with `ESTALE`, and the kernel repeats a call only once. Also, the refused lookup stayed in
the table, so the source's lookup in the thread's next call was compared with it, and was refused as if it were a target.

**Fix.** A refused lookup is recorded as absent. If the repetition meets the same race, and the call's first path ends in the
source's name, the target's lookup gets `ENOENT`. The kernel then sends the request, and the metadata service decides.
The first attempt had only this second part, and left 0.5 to 1% of the calls failing.

**Test.** The regression case `rename_returns_estale`.

**Cost.** One read of the caller's path for each such race.
