# `locate --damaged` listed an intact file

**Found by:** the simulator, in `unrepairable_block` with coding on (1 of 12 seeds).

**Symptom:** After a restart of the servers, an intact coded file was listed beside the corrupt one.

**Cause:** Inferred from the code: a holder counted as unreachable after one failed call, also on a connection from
before its restart.

**Fix:** The call is repeated once.

**Test:** `unrepairable_block_with_coding`.

**Cost:** None.
