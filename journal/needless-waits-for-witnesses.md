# The map service waited for servers without need

**Found by:** an independent model tester, who checked the [wait after a restart](three-outdated-servers.md).

| Symptom | Cause | Fix |
|---|---|---|
| After a sequential shutdown, 7 of 8 servers did not confirm the map | Servers that were down and in no group did not count | Every answer counts |
| The restart of the leader alone stopped the service while a server was down | It was elected again, and only followers adopted a confirmation | The leader asks its followers |
| `locate --damaged` listed nothing during the wait | No server is marked down then | It fails, and `ok-to-stop` refuses |

**Test:** `tests/regressions/services/test_waits_for_witnesses.py`.

**Cost:** None.
