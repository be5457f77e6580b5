# One corrupt block stopped the repair of its group

An independent model tester corrupted a block of a last copy. All newer data of its group kept one copy, because every
round of the backfill ended at that block.

A batch that every source refuses as corrupt is now fetched block by block. Only the versions of the blocks without a valid
copy stay in the gaps.

Test: `test_corrupt_block_stops_repair`. Each later round asks for those blocks again.
