# A command fails while only its link to the leader is down

It is what remains of [the same bug of mounts](leader-link-evicts-mount.md). It is not fixed, and I built no attempt. The
command fails without an effect, and works from another machine.

| Option | Why not |
|---|---|
| A follower forwards the request | Any holder of a server's credential could then act as an administrator |
| The command asks a follower to take the leadership | Each `status` from a badly connected machine could cause an election |
| A follower tunnels the command's TLS connection | It is safe, but needs a new kind of connection in the transport |

`tests/regressions/services/test_command_without_leader_link.py` shows it, as an expected failure.
