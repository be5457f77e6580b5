# An open under a recalled `LeaseGuard` deadlocked its holder

**Found by** a model tester.

**Symptom.** A library client held a guard, another client's open recalled it, and the holder opened the file by its path. Neither open returned.

**Cause.** An open by name always asked for a new handle, which conflicts with the waiting open, and so waits for the guard.

**Fix.** While the client has any guard, such an open looks the name up first, and shares a handle if that file has a guard. An open for
reading may then share the handle for writing. A mount's opens are unchanged, because none of them delays the drop of its guards.

**Test.** `holder_of_a_recalled_guard_can_open_the_file_again`. The same tester's panics of `hold_range` and `lock_stored_range`, for a reversed
range and one near 2^64, have `invalid_ranges_are_refused`.

**Cost.** One lookup for each open by name while a guard exists. A file that has shared the handle for writing keeps it open.
