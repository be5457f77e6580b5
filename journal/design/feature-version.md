# One feature version for the cluster

Mounts and nodes of 0.1.0 must keep running through a rolling upgrade. postcard has no field names, and 0.1.0 rejects a
message with trailing bytes, so any new field in a map, a heartbeat or a Raft command would break them.

| Option | Result |
|---|---|
| A second copy of each changed type | Not built. One field in a server's row would duplicate the map, its deltas and the status |
| New fields in a trailer | Not built. Old members ignore trailing bytes of stored values, so their state would silently diverge |
| A self-describing encoding | Not built. The old encoding would still be needed for old peers and stored data |
| `since_v2` on each new field | Chosen |

A connection uses the version that its handshake negotiates. The services' logs and rows use the cluster's version, and a
value of version 2 starts with an overlong varint, so stored data needs no migration. serde passes no context to a field,
so the version is a thread-local value. A request that is queued before the handshake ends is encoded in both versions.

The cost: plain postcard includes the new fields, so stored values must use `encode_stored`. Fixes that need a new message
stay off until `epochfs upgrade finish`. `tests/upgrade/run` tests the upgrade with both executables.
