# A killed or cancelled call took effect after later calls

**Found by** independent model testers.

## Symptoms

| Trigger | Effect |
|---|---|
| A job is killed in `open(O_TRUNC)` or `unlink` during an election, and restarted | The file that it then saved was empty or missing, in up to 10 of 20 rounds |
| A library call times out, and is repeated | The same, in 12 to 14 of 15 rounds |
| A lock holder is killed in `pwrite` behind a full write buffer | Its write replaced the next holder's saved record |
| The future of `append`, `set_size` or `punch_hole` is dropped | It overwrote or erased a later saved write |
| A process is killed in `F_SETLK` | It got the lock after its exit, and kept it |
| The future of `set_lock` is dropped after a close and a reopen | A lock from before the close returned |
| A file with a `flock` is closed and reopened during an election | `LOCK_NB` failed on the closed descriptor's lock |

## Cause

The operation continued in a task of its own after its caller had gone, with its own backoff, and nothing ordered it with later
calls. The mount answered a killed caller at once, so the kernel released its locks and let the process exit.

## Options

| Option | Result |
|---|---|
| Later calls of the same client wait for the abandoned one | Prototyped. It does not protect a job that restarts on another mount, and page I/O must be exempt to avoid deadlocks |
| A killed process waits for its call's result | Correct, but no process that is changing a name could be killed while the cluster is unavailable. It remains the behaviour before feature version 3 |
| Stop repeating the request | Not enough: a copy can be in a socket buffer of a frozen leader, or behind a partition |
| Stop, and give each request a deadline | Chosen |

## Fix

Each call has a `CallToken`. A kill, or the drop of a future, *withdraws* it: the changes that it has not started fail. The
mount answers the killed caller once the call is *settled*, and the library's later calls wait for the same.

- A change of names, attributes or sizes is a `MutateBefore`. The leader proposes it only before a deadline on its own clock,
  0.5 s ahead, so no clocks are compared. After the deadline it is in the log before every later request, or never. The client
  then learns which with an empty request in the same slot.
- A buffered write checks the token under the lease lock, which orders it.
- A write or hole punch that was sent to the storage servers without buffering is settled by its acknowledgement. Storage
  servers have no deadline, so its process cannot exit while they are unavailable. An append that has started is written whole.
- The clearing of a setuid bit, and a retained tail of a call that has returned, are never withdrawn.
- A killed lock request is dropped, which makes the library undo it. A lock request waits for the client's running unlocks
  of that file. The last close of a file releases its recorded locks explicitly.

## What remains

[A later fix](dropped-call-overtakes-other-client.md) orders a dropped future with the calls of other clients.

[Killed creates](killed-create.md) and [closed locks](closed-flock-on-other-mount.md) have their own fixes.

## Tests

`killed_calls` in `mount_semantics`, `cancellation` in the library's tests, and the regression cases of `abandoned_calls`.

## Cost

The first change after a change of the leader, or after about 50 s without one, needs one more round trip for the leader's
time. Each read and write of the library runs in its own task. Neither was measured.
