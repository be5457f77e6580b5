# Planning, and the distribution of the map

## Planner

A hash such as CRUSH needs no table, but leaves the fullest of 300 servers 25% above the mean, and a checkpoint waits for
that server. The planner keeps a table instead: exact quotas, one sweep that spaces each server's gains and losses evenly
over the groups, and augmenting paths for what the sweep leaves. The fullest server is at 1.001x, and a change of 66 of
1,000 servers is planned and committed in 33 to 56 ms.

I expected "moves equal the sum of the servers' gains" to hold always. It does not with racks: if the new server shares a
rack with another member of a drained server's group, that group needs a second move (3,764 against 3,277 in one test).

Consecutive groups get disjoint servers only in pools of 12 or more. With 6, that rule would leave just two sets of members.

## Where clients get a new map

| Source | Clients that asked the map service | Interrupted checkpoints, 4.5 to 4.8 s when quiet |
|---|---|---|
| Refusals and storage servers (default) | 0 of 300; at most 10 of 6,000 | 4.4 to 5.2 s |
| The map service (`set_always_asks_map_service`) | 300 of 300 | 5.2, 5.3, 7.0 s |

The comparison is weak: five members serve 300 clients easily, and one run before the queue changes showed no difference at
all. With 6,000 clients and 300 servers, one drain made all of them ask, 12,401 times at the leader, instead of none. The
checkpoint still took 8.3 s against 8.2 s: a delta is small, and by then a handshake was cheap.

A client whose request is overdue polls a storage server, and during a checkpoint that is every client. It changed its
source, with a TLS handshake, every 1.5 s: 6,300 closed connections on one client machine. It now does so every 5 s.

## Epochs per change

The leader collects activations for one epoch. With a fixed 25 ms, a change took 5 to 13 epochs with 15 servers, but
111 with 300, and 572,000 requests were refused in that run. The wait now grows with the server count, to 190 ms at 320.
The first activation of all groups on 300 servers then took 11 and 12 epochs instead of 57; a change under load was not
measured again.

## Restore

My first plan was to load a backup and raise the epoch. That destroys data: a server discards whatever its group's row does
not account for, and any restart since the backup changes rows. The restore therefore takes the group table from the
running storage servers. The price is that it cannot help once they have restarted too. Persisting the map on the servers
would remove that limit.

## An empty disk under a known name

Declaring the old store lost would be the obvious reading, but three servers that boot before their disks are mounted would
then lose data for good. The old store is drained instead, under the name `NAME~ID`, and takes its name back if it returns.
