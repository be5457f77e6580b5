# Revoking single credentials

## Problem

A certificate named only a role and the cluster, and was valid for ever. After `server remove`, the server's
configuration file still mounted the file system and overwrote a file. Servers leave a site every week, and the only
remedy was a new authority and new files on every machine. The certificates of 0.1.0 had to stay valid, and had to become
revocable too.

## Options

Only the chosen option was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Certificates that expire and are renewed | The authority's key would have to be online, a wrong clock would lock nodes out, and 0.1.0's certificates never expire |
| X.509 revocation lists | Each change needs the authority's key, which `server remove` does not have. rustls checks them only in the handshake |
| A list of the permitted credentials | `init` works without a running cluster, and no list of 0.1.0's credentials exists |
| A table in the map, with a revocation mark | Chosen. Storage servers already follow the map, and `restore map` rebuilds it from them, so it recovers revocations that are newer than the backup |

## Decisions

- The ID is a hash of the public key, not the usual fingerprint of the certificate. If (r, s) is a valid ECDSA signature,
  so is (r, -s), so a holder could change the certificate's fingerprint. 64 bits are enough, because only the authority
  chooses keys.
- Recording at registration is not enough. In a rolling upgrade every server registers at feature version 1, whose state
  has no table. A heartbeat therefore records the credential too, and `server remove` reads the files beside the
  operator's for a server that has not run since.
- A row lists the IDs of the servers that use it. With names alone, removing a replaced disk, or one of two servers
  whose files were copied from each other, would stop a running server.
- A metadata member can start while the map service is down. Waiting for the table would make one service depend on the
  other, and starting without it would accept revoked credentials. Members therefore save the revoked IDs in a file.
- Each connection waits on its own one-shot channel. A check per request would leave idle connections and pending
  replies open, and one shared channel would put a process-wide lock into every poll.
- The refusal is a value in the `Hello`, not a TLS alert. In TLS 1.3 the caller sends its `Hello` before it learns the
  verdict, and a server that closes with unread data sends a reset, which can discard the alert.
