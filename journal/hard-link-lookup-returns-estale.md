# Uninspected calls on a hard-linked file failed with `ESTALE`

**Found by** an independent model tester, as a regression of [the check of uninspected renames](uninspected-renames.md). No release has it.

**Symptom.** While a file was written, 1 to 8% of the `stat` and `open` calls on its two names failed.

**Cause.** The check took two names for hard links only if both lookups had the same change time, which each write changes.

**Fix.** It suffices that the first name still refers to the inode.

**Test.** `tests/regressions/client/test_hard_link_lookup_returns_estale.py`.
