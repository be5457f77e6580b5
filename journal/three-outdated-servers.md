# Three outdated servers continued an outdated map

**Found by:** a model developer, by reading.

**Symptom:** One rack was stopped, and the others stored more files. All map members returned on disks from before, and
that rack started first. The files read as zeros.

**Cause:** The service acted on its map until a server disproved it. Three servers suffice to activate every group.

**Fix:** A leader that has followed no other since its start commits nothing until enough servers have shown that they
have no newer map. The rule is that of `restore map`. It needs no stored field and no new message. Letting only the
groups with a missing member wait was rejected by reasoning: the other groups would raise the revision and the activation
epoch, and the two histories could no longer be ordered.

**Test:** `tests/regressions/old_state/test_three_outdated_servers_start_first.py`.

**Cost:** If the map service restarts while three servers are missing, or fewer than three run, the whole cluster waits for
them or for `server continue-without`. That command trusts the members' disks.
