# One failed link to the metadata leader evicted a mount

- **Found by:** an independent model tester. The mount reached all four followers, but lost its unsaved writes and its locks.
- **Cause:** followers only redirected, so every request needed the direct link.
- **Fix:** if a follower names a leader that the caller has failed to reach, the caller asks it to forward the request. The
  leader checks the caller's role and credential again. Forwarding only renewals was rejected: a blocked mount would keep
  its locks. Administrators' methods are not forwarded, because a follower has the role of a storage server, which must not
  be able to confer more. `status` names a leader that has had forwarded requests of one credential for 15 s.
- **Test:** `test_leader_link_evicts_mount.py` in `tests/regressions`, the simulator's
  `client_cut_off_from_the_metadata_leader`, and `forwarding.rs` in `transport`.
- **Cost:** one more hop while the link is down, and one failed forward per retry during an election; not measured.
