# A slow copy changed the members in a test of old disks

- **Found by:** CI. `skipped_member_restores_the_saved_data_after_a_continuation_from_incomplete_members` timed out after
  120 s, because `status` never offered `continue-without storage-2`.
- **Cause:** a defect of the test. It pauses a server while it copies its directory. If that takes long, the server is
  marked down and the draining servers take its groups. `status` then rightly names `storage-0 storage-1 storage-2`. A
  script that forces the long pause gives this result; CI's own interleaving is not confirmed.
- **Fix:** the set-up pauses the map service from its first copy until its crash, so that no copy is too slow. The
  assertions and timeouts are unchanged. A first fix repeated the set-up on a new cluster instead.
- **Test of that interleaving:** `old_disks_of_incomplete_members_wait_for_the_servers_that_replaced_one` keeps the map service
  running and the server paused. It requires the longer list, a refusal to continue without them, and the saved data afterwards.
- **Cost:** none in the product.
