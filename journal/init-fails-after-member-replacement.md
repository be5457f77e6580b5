# `init` failed after the documented replacement of a member

**Found by** an independent model tester.

**Symptom.** After the `[cluster]` table of all files was updated, `init` refused the replaced member's file.

**Cause.** The procedure in [operations.md](../docs/operations.md) omitted the deletion of that file.

**Fix.** It has that step. The code is unchanged, so there is no cost.

**Test.** None fails without it. The regression harness's `replace_member` follows the corrected procedure.
