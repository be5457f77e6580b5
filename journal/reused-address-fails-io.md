# A reused address failed a mount's reads and writes

- **Found by:** an independent model tester. After a server was drained and removed, another cluster's node took its
  address. A mount with an old map got `EIO`, and lost its buffered writes.
- **Cause:** the client took a failed handshake, or a peer that does not serve the method, as a final refusal of the
  request. The peer was only chosen from an old map.
- **Fix:** such a peer counts as unreachable, so the client tries the other members and fetches the map. A handshake
  record that the network has damaged counts as a broken connection. A revoked credential stays final.
- **Test:** `tests/regressions/servers/test_reused_address_fails_io.py`.
- **Cost:** a client whose credential belongs to none of its map's servers now waits instead of failing.
