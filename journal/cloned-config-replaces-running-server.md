# A copy of a server's file replaced that server

- **Found by:** an independent model tester. A second machine started with the file of a running server. The healthy
  server was drained, and I/O blocked for 90 s.
- **Cause:** a registration assumed that only one process can listen on an address. A node with a host name listens on
  every interface, on any machine.
- **Fix:** the leader first pings the server that is up at that address, and refuses the registration if it answers. A
  server that is paused at that moment is still replaced, and the copy is then excluded as in
  [wrong-address-blocks-all-io.md](wrong-address-blocks-all-io.md).
- **Test:** `tests/regressions/servers/test_cloned_config_replaces_running_server.py`.
- **Cost:** a server that restarts after a crash, before it is marked down, waits for the probe's timeout of 0.5 s.
