# A slow copy changed the members in a test of old disks

- **Found by:** CI. `skipped_member_restores_the_saved_data_after_a_continuation_from_incomplete_members` timed out after
  120 s, because `status` never offered `continue-without storage-2`.
- **Cause:** a defect of the test. It pauses a server while it copies its directory. If that takes long, the server is
  marked down and the draining servers take its groups. `status` then rightly names `storage-0 storage-1 storage-2`. A
  script that forces the long pause gives this result; CI's own interleaving is not confirmed.
- **Fix:** the set-up checks that the epoch has not changed between its first copy and its crash. Otherwise it starts
  again on a new cluster, before anything is asserted. The assertions and timeouts are unchanged.
- **Cost:** none in the product.
