# One apply did unbounded work for allocated pieces and nested quotas

**Found by** a model tester.

**Symptom.** From reading: a deletion removed all pieces of its file under the state's lock, and each new quota or moved tree read the ancestors of all sibling quotas. No stall was measured.

**Cause.** Applies are bounded by their encoded bytes, which say nothing about that work.

**Fix.** From feature version 5, deleted or replaced contents with over 16 pieces leave them to commits of 1,024 each. A changed tree is searched for its own quotas
if that reads fewer entries than there are siblings. Otherwise each ancestor is read once.

**Tests.** `deletion_and_truncation_to_zero_remove_many_pieces_in_steps`, `change_of_a_small_tree_reads_no_sibling_quota`, and `commands/test_quota_accounting.py`.

**Cost.** The reserved space of such a file is free a few commits after its deletion.

**Still open.** A hole punch, an `fallocate` and a truncation that keeps the contents are linear in the pieces of their range; `hole_punch_removes_a_bounded_number_of_pieces` is an
expected failure. The move of a large tree among many quotas is linear in those.
