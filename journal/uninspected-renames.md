# Uninspected renames of one name succeeded twice

**Found by** the model developer of [the fix for inspected calls](concurrent-renames.md); it was a known issue.

**Symptoms.** From outside their mounts' PID namespaces, three workers renamed the same 500 files, and 197 were renamed more than
once. A rename onto a directory that another mount had just moved made that directory appear empty.

**Cause.** Both checks needed the caller's system call to recognize the lookups of a `rename`.

**Fix.** The mount keeps the last uninspected lookup of each inode.

- If a thread finds an inode under a second name within 10 s, and they are not hard links, the lookup gets `ESTALE`. The kernel repeats
  the call: a `rename` then misses its source, and any other call succeeds.
- The kernel repeats only once, so a refusal expires all earlier lookups. Otherwise a path with two moved components would fail.
- A `rename` or `rmdir` names the directory that the last lookup has found at its target.

That check misses some renames. A mount that can [probe the directory's lock](uninspected-rename-onto-cached-name.md) does not use it.

**Tests.** The uninspected cases in `test_rename_succeeds_twice.py` and `test_rename_hides_other_directory.py`, in `tests/regressions/client`.

**Cost.** Two copies of a name for each inode that such a caller has looked up, and a repeated call after a move. Not measured.
