# A damaged `map` file hid that a directory was a copy

**Found by:** a model reviewer.

**Symptom:** None was seen. `server continue-without` would have trusted a copied directory whose `map` file was damaged.

**Cause:** Each delta has a checksum, and a changed identity counts as a copy. But a file without a valid delta was treated as
missing, which dropped the result of that comparison.

**Fix:** The result is kept, and an unreadable file counts as a copy. The identity stays the inode number and the creation time.

**Test:** `damaged_map_file_does_not_pass_as_the_original` in `crates/storage/src/map_offer.rs`.

**Cost:** After a crash, a server with an unreadable `map` file cannot continue a group alone.
