# Explicit creation of a cluster

## Problem

Five empty members formed a map service and formatted it. After a loss of its state, it knew no revocation until a storage
server offered its map, so a revoked credential could query it, configure it and register servers. Three mechanisms
narrowed that: a guard of member changes, a guard of `credential revoke`, and for services of one or two members a delay
and three waiting storage servers as witnesses.

## Proof of the authority

| Option | Result |
|---|---|
| A signature in the request | It needs a nonce against replay, and a second verification path |
| The administrator's credential | It may be the revoked one |
| **A fourth role, issued for one run of the command** | TLS already proves it. No file holds it, so there is nothing to revoke |

## What becomes explicit

| Option | Result |
|---|---|
| The Raft group and the map | An emptied service has no leader, so servers cannot offer their maps, and `status` cannot tell a loss from a new cluster. `restore map` must form the group with an administrator's credential anyway |
| **The map; the group only below three members** | A group without a map serves nothing, so forming it is harmless. One or two members may have been extended to five, so they wait for the command |
| `server add` creates the cluster if `authority.pem` is beside its file | It would keep old scripts working, but an operator who adds a server to an emptied map would create a cluster. Rejected |

One filter in the router refuses every method outside a short list, so a later method is refused by default. The first
version still let `coding show` and `migration wait` answer from the empty status, which the regression case caught. The
administrative library now treats that status as an error, except for `status` itself.

A creation by mistake is refused while servers offer a map. If none runs, it succeeds, and `restore map` still works until
the new map has a group in use. `local up` creates the cluster only while none of its servers has been added.

## Revocations in offers

The leader adopted an offer's revocations before it checked the sender, and closed their connections for good. Checking
the sender first is not enough: a revoked server can be the first to offer, and name the valid ones. The leader now keeps
each sender's list, and drops the sender that most others name until no conflict remains. It closes connections only once
three senders remain. This fails if more revoked servers collude than valid ones run.

## Limit

Empty members cannot refuse a revoked credential in the Raft requests that form a service, because nothing that they can
reach knows the revocation. The resulting members are visible in `member list`.

The metadata members [do know it](../bugs/empty-map-accepts-revoked-credentials.md), so this limit now applies only while most of them are down too.
