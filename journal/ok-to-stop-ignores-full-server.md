# `ok-to-stop` approved a stop after which all writes failed

- **Found by:** an independent model tester. The only other server of the rack was full. After the approved stop, 20 of 20
  writes got `ENOSPC`.
- **Cause:** the check counted a group with three members as writable, also with a full one.
- **Fix:** it refuses if a group without a full member would get one. After a crash of that server, writes still get
  `ENOSPC`: copies go to three racks, and the third has no space.
- **Test:** `tests/regressions/servers/test_ok_to_stop_ignores_full_server.py`.
- **Cost:** one more refusal.
