# A write cleared the setuid bit after its data, and root always kept it

**Found by** a model reviewer.

**Symptom.** Between a write and its reply, a setuid program had the writer's bytes and still its bit. A preloaded write, `fallocate` or
`copy_file_range` of user 0 without `CAP_FSETID` kept the bit, and that of another user with the capability cleared it.

**Cause.** The mount cleared the bits after the write. Where the request has no flag for that, it tested the user ID.

**Fix.** Each write clears them first, and again afterwards if they were set meanwhile. Without a flag, the mount reads the caller's capabilities, but only if the file has such a bit.

**Test.** `test_setuid_bit_is_cleared_before_the_write_unless_the_caller_has_cap_fsetid`.

**Cost.** Root's first preloaded write, `fallocate` or copy of an open file queries its mode, as other users' did.
