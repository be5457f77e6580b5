# A page's write undid another mount's short pieces

**Found by** repeated runs of `test_saved_writes_between_many_stores`, in 5 of 120.

**Cause.** A page with many gaps between its stores [is compared with the file](mapped-store-undoes-remote-write.md), and written
as a whole where they agree. Another mount could write between those two steps.

**Fix.** Each write of a shared file's pages locks its range on the storage servers. The lock's holder can wait for these pages, so
after 2 s the mount goes on without it, and writes only the changed bytes. Always doing that would cost an extent for each stored word.

**Test.** `kernel_cache/test_short_pieces_are_undone.py` lost 20 of 577 and 49 of 471 pieces without the fix.

**Cost.** Three more round trips for each such write. A mount that stops during one blocks its range for up to 10 s.
A tester found that a synchronous copy into the same block waited 2 s for each dirty page. The writes in the 2 s after a timeout now
take no lock, so it waits once (`test_sync_copy_waits_for_own_lock`, an expected failure).

**What remains.** A piece can still be undone if the locked write takes over 10 s, if another mapping has had that timeout, or if the
group's servers change during it.
