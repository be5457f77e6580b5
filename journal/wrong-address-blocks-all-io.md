# A new server with a wrong address blocked all I/O for 90 s

- **Found by:** an independent model tester. The files of two new servers were exchanged, or a host name led to another
  server. After `server add`, reads and writes blocked for 90 s with the health `ok`, and the servers then alternated
  between down and up.
- **Cause:** the coordinator ignored the other server's refusal of a tail until its timeout. A heartbeat then cleared the
  result of the map leader's probe.
- **Fix:** a refused tail starts a ping. If a peer and the map leader both find another program at the address, the server
  is down, despite its heartbeats, until a probe has another result. A probe of every new server by the leader alone was
  rejected: one wrong name table on the leader's machine would stop the pool.
- **Test:** `tests/regressions/servers/test_wrong_address_blocks_all_io.py`, and
  `server_with_a_wrong_address_stays_down_until_it_answers_a_probe` in `map-service`.
- **Cost:** the leader probes such a server four times a second. `status` calls it down, and does not name the cause.
