# `init` gave the first two hosts no failure domain

- **Found by:** an independent model tester. With one `init` per host, the failure of the first host made 4 to 6 of 3,000
  files unreadable, after the health `ok`.
- **Cause:** `init` wrote the host as the failure domain only once it knew three hosts, and never changes existing files.
- **Fix:** it always writes the host. The exception is a trial cluster whose nodes, including the services, all have one
  loopback address; no other machine can join that. Rewriting earlier files would not reach the copies on the servers.
- **Test:** `tests/regressions/servers/test_init_omits_host_domains.py`.
- **Cost:** `server add` is refused on fewer than three hosts, until the operator sets racks. Existing clusters need the
  changelog's upgrade step.
