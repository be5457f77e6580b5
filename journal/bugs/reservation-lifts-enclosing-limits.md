# One unused byte of a reservation lifted the enclosing limits

**Found by** a model tester.

**Symptom.** Under a limit of 16 MiB, a nested tree with a reservation of 1 MiB accepted an `fallocate` or a rename of 128 MiB. It also accepted any number of files.

**Cause.** The enclosing limits were dropped while one reserved byte was unused, whatever the request's size.

**Fix.** From feature version 5, they are dropped only for a request that fits into the unused part. A larger one must fit as a whole, which is the result of
splitting it at the reservation's end. Credits already ended there. A reservation covers one file for each 4 KiB, because a tree that cannot create a file cannot use it.

**Tests.** `reservation_lifts_the_enclosing_limits_only_for_what_it_covers`, and `commands/test_quota_accounting.py`.

**Cost.** A reserved tree of smaller files meets an enclosing file limit.
