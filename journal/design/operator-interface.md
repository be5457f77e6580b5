# Configuration, local clusters and the operator's commands

## One file per process

**Problem.** A node needs addresses, a certificate, a key and the authority's certificate. Operators add 10 to 20 servers
a week, and each extra file is another mode or path to get wrong.

**Options.** A TOML file that names three PEM files is the convention. Embedding the PEM text makes the TOML a secret, but
leaves one `install -m 600` per machine, and lets `/etc/fstab` and `epochfs locate` find a cluster from a mount's source
alone. The second was chosen. Neither has a cost that could be measured.

**Wrong guess.** The first `authority.pem` had the certificate before the key. The key's parser reads only the first PEM
section, so a cluster could be created and never extended. The first `local add-server` found it.

**Edited files.** 54 variants of two files (line endings, byte order mark, spacing, quoting, letter case, pasted
characters) produced no misread value. `STORAGE` and `TEXT` were refused, and are now accepted. The other refusals are
invalid TOML or invalid sizes, and name the cause.

## Addresses and processes of a local cluster

**Problem.** A stopped node must get its address back, while other clusters start on the same machine.

| Option | Why it fails |
|---|---|
| Port 0 | The kernel gives the port to an outgoing connection while the node is stopped |
| A free port below 32768 | Another cluster probes it while the node is stopped, and takes it |
| A machine-wide registry of ports | Needs a directory that all users can write, and leaks after `rm -r` |
| **A random address in 127.0.0.0/8, and ports below 32768** | Needs two equal draws among 16 million addresses |

These were reasoned, not measured. A node's process is identified by PID, start time and boot ID, and signalled through a
pidfd. `kill -9` followed at once by `local start` needs one more rule: a process with a pending SIGKILL still holds its
port and its directory lock, so `local start` waits for it instead of reporting it as running.

**Wrong guess.** Mounts first had their own `mount-N.toml` beside the mount points, so the shell pattern `mount-*` matched
files. They now share `client.toml`.

## A wrong data directory

A test started a storage server on a map member's directory. The server formatted a store beside the Raft log and ran. Each
directory now has an empty marker file whose name holds the role and the cluster ID, and a directory with other files and
no marker is refused. The name carries the data so that creation is atomic and there are no contents to corrupt.

## `ok-to-stop` directly after a stop

The first rolling-restart test waited until the map showed the stopped server as down, and passed. The loop in the manual
does not wait. With SIGSTOP on one of four idle servers, `ok-to-stop` for a second one answered yes, because the detector
needs 0.6 s of silence. The leader now waits 1.2 s before it answers, so any server that had stopped when the request
arrived counts as down. A 300-server restart takes 6 minutes longer.

## Accuracy of the estimates

6 servers with 2 GiB of files; add 2 and drain 1, limited to 24 MiB/s per server, with two 512 MiB checkpoints meanwhile;
one run. `--dry-run` predicted 37 s, and the migration took 41 s. At 10 s, a quarter of the way, the ETA was 33 s with
30.4 s left, and it stayed within 2.7 s of the truth from there on. In the first 6 s the remaining bytes read 1.0 GiB
instead of 1.7 GiB.

## Disk use in a loop of writes and deletions

The test passed on 32 cores at first, and failed when pinned to 2. With 64 MiB live and 64 MiB per cycle, one server's
directory grew steadily from 131 to 402 MiB over 18 cycles. Nothing leaked: the store's pool of free segments was creeping
towards its limit of 1 GiB, as each reused file grew to a full segment. The store now removes the pool after 15 s without
a write, and the unchanged test passes. An uninterrupted loop can still fill the pool to its limit.

## Estimates of a change

A dry run said 58 minutes for a change of 27 s, and an ETA said 9 s with 44 s to go. The code had two causes for each kind of
error. The dry run reused the mean rate of the last migration, even a limited one, or the peak rate of light writes. The ETA
divided the sum of the backlogs by the sum of the rates, also across a change of the limit.

Measured on 12 servers with disks of 20 MiB/s and 1.5 GiB of coded data, in seconds:

| Change | Dry run from the peak sample; actual | From the mean of unthrottled samples; actual |
|---|---|---|
| First drain, estimated from the checkpoint's peak rate (now half of it) | 16; 31 | 28; 31 |
| Add one server | 9; 19 | 24; 20 |
| Second drain | 4; 13 | 6; 11 |

Each is one run of a development build on a busy machine, polled every 2 s.

The peak of one server's one-second samples is mostly noise. A drain's percentage first counted the groups that had left the
server. It jumped to 80% at once, because empty groups leave first. It now counts bytes.
