# `rename` returns `ESTALE` beside renames on another mount (open)

**Found by** an independent tester of the fix in [concurrent-renames.md](concurrent-renames.md).

**Symptom.** Two mounts rename one file between two names, and 1 to 2% of the calls return `ESTALE`. They change nothing.

**Cause.** The mount answers a race with `ESTALE`, so that the kernel repeats the call. The kernel does that only once.

**Not fixed.** A negative reply to the target's lookup would make the kernel send the request. But the mount cannot tell that
lookup from the source's lookup in the thread's next call with the same arguments, which would get a false `ENOENT`. This was
not tried. The former behaviour, in which two renames of one file both succeeded, was worse.

**Test.** The regression case `rename_returns_estale`, an expected failure.
