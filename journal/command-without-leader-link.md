# A command failed while only its link to the leader was down

- **Found by:** a developer, as the remainder of [the same bug of mounts](leader-link-evicts-mount.md).
- **Symptom:** each command timed out, although it reached all followers.
- **Cause:** followers do not forward an administrator's requests.
- **Fix:** the follower that has named the leader copies the bytes of the command's TLS connection. The leader authenticates the
  command itself. Only an administrator can open such a tunnel, and only to the follower's leader.
- **Test:** `tests/regressions/services/test_command_without_leader_link.py`.
- **Cost:** a connection over a link that drops packets starts 500 ms late. A command can notice a dead leader up to 3 s later,
  if that follower is silent too. Followers of earlier releases open no tunnels.

| Rejected | Why |
|---|---|
| A follower forwards the request | Any holder of a server's credential could then act as an administrator |
| The command asks a follower to take the leadership | Each `status` from a badly connected machine could cause an election |
