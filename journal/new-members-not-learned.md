# Running processes did not learn new service members

- **Found by:** an independent model tester. After four followers had been replaced, the crash of the leader disconnected
  every mount or storage server for good. So did the crash of the one member that a mount's file listed.
- **Cause:** `ServiceClient` learned addresses only from redirects, and a stable leader sends none.
- **Fix:** every `ServiceClient` asks its leader for the members at once, and then every 3 s.
- **Test:** `test_new_members_not_learned.py` in `tests/regressions`, and
  `client_of_a_stable_leader_learns_the_other_members` in `transport`.
- **Cost:** one small request per connection to a leader every 3 s; not measured.
