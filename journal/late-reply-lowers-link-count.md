# `link` still failed with `ENOENT` on a busy machine

A developer's run of `link_fails_for_existing_file` failed in 1 of 3 runs at a load average of about 150.

A reply [waits for the running removals](forced-sizes.md) if its link count is below that of the last reply. A delayed reply from
before a `link` lowered that reference, so a reply during the next `unlink` did not wait.

The reference now falls only through a query that started after the last reply with the higher count. `link_counts.rs` has a unit test.
