# Nothing reported a server that could not reach the metadata service

- **Found by:** an independent model tester. The server freed no deleted data, and the health was `ok`.
- **Cause:** the server retried without a limit, and no other node knew of that.
- **Fix:** the metadata leader lists the servers that are up and have not announced themselves for 20 s. `status` names them,
  and the health is `degraded`.
- **Test:** `test_unreported_link_keeps_deleted_data.py` in `tests/regressions`, and the simulator's
  `server_cut_off_from_the_metadata_service`.
- **Cost:** that of the [announcements](map-outage-blocks-shared-files.md).
