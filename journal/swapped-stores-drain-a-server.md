# Swapped directories drained a server and exchanged two racks

- **Found by:** an independent model tester. Two stopped servers got each other's directories. Both started, one was
  drained, and each counted as being in the other's rack, without a diagnosis.
- **Cause:** a known store under another server's name superseded that server.
- **Fix:** the leader refuses a known store under the name of another server that is in service. A replaced store may
  still return under its own name.
- **Test:** `tests/regressions/servers/test_swapped_stores_drain_a_server.py`.
- **Cost:** none.
