# Journal

Each entry describes the code at the time of its writing, with the attempts that failed. The [manual](../README.md#documentation)
describes the present, and [known issues](../docs/users/known-issues.md) lists the bugs that are still open.

## Design decisions

- [Access times](design/access-times.md)
- [POSIX ACLs](design/acls.md)
- [Analysis reads, measured](design/analysis-reads.md)
- [Opens of large files without commits (reverted)](design/announced-opens.md)
- [A member reserves a group before it copies any of it](design/backfill-reservations.md)
- [The baseline, and the targets against it](design/baseline.md)
- [Bounded verification](design/bounded-verification.md)
- [Immutable files through the kernel's cache (reverted)](design/cached-reads.md)
- [Cached data across `close`](design/cached-versions.md)
- [The client's write order and retries](design/client-writes.md)
- [Conversion and release of coded extents](design/coded-conversion.md)
- [Servers ask which files stay coded](design/coded-policy.md)
- [Reads of coded extents](design/coded-reads.md)
- [What the map service knows about coded data](design/coded-reports.md)
- [Checking coded writes against the disks](design/coded-write-verification.md)
- [Coded writes: parity first, copies later](design/coded-writes.md)
- [Owners of state, and directories](design/code-structure.md)
- [The latency of a metadata commit](design/commit-latency.md)
- [Only positive evidence marks a directory as a copy](design/copy-detection.md)
- [Revoking single credentials](design/credential-revocation.md)
- [Continuing after the loss of all copies](design/data-loss.md)
- [A crash undid `unlink` calls that had returned](design/deferred-removals.md)
- [Assumptions about dependencies](design/dependency-assumptions.md)
- [Directory leases](design/directory-leases.md)
- [Explicit creation of a cluster](design/explicit-creation.md)
- [A disk fails alone](design/failed-disks.md)
- [Failure detection under overload](design/failure-detection.md)
- [A congested network is no failure](design/congestion.md)
- [Sharing a server between mounts](design/fair-sharing.md)
- [Priorities](design/priorities.md)
- [The fault test on real processes](design/fault-test.md)
- [One feature version for the cluster](design/feature-version.md)
- [The order of writes and explicit times](design/file-times.md)
- [Rebuild the fragment, not the extent](design/fragment-rebuild.md)
- [Fewer wake-ups for each fragment](design/gathered-fragments.md)
- [What limits a checkpoint on one machine, and the put window](design/put-window.md)
- [Inherited policies](design/inherited-policies.md)
- [Load by job and user](design/job-statistics.md)
- [The kernel's size of a file](design/kernel-size.md)
- [Leases that move on demand](design/leases-on-demand.md)
- [The size and time of a file whose writes are not committed](design/lost-writes.md)
- [Maintenance: planned stops without repair](design/maintenance.md)
- [Whole requests with 128 writers on one mount](design/many-writers.md)
- [Planning, and the distribution of the map](design/map-distribution.md)
- [What the map service's log carries](design/map-updates.md)
- [Restarts of a service with old disks](design/member-restarts.md)
- [Full disks of the services' members](design/member-space.md)
- [Metadata: leases per handle, slots, and IDs after a restore](design/metadata-leases.md)
- [Metadata: a journaled write-back cache over redb](design/metadata-storage.md)
- [Metadata throughput](design/metadata-throughput.md)
- [Old disks of metadata members lost saved files](design/metadata-witness.md)
- [Migration pacing, and the queue of client writes](design/migration-pacing.md)
- [A model of the kernel for the simulator](design/model-kernel.md)
- [Commands through a mount](design/mount-commands.md)
- [Replacing a mount's process](design/mount-replacement.md)
- [Round trips per system call](design/mount-round-trips.md)
- [Telling holes from lost data in a restore](design/namespace-restore.md)
- [Node IDs](design/node-ids.md)
- [Old disks and directories of storage servers](design/old-disks.md)
- [One previous release](design/one-previous-release.md)
- [Configuration, local clusters and the operator's commands](design/operator-interface.md)
- [Pages before `upgrade finish`](design/pages-before-upgrade-finish.md)
- [Pages only under a lease](design/pages-under-leases.md)
- [Two ways in which a part of a block became visible](design/partial-blocks.md)
- [Failed links and dead clients](design/partial-partitions.md)
- [Encrypting file data without copies](design/payload-encryption.md)
- [The protocol model](design/protocol-model.md)
- [Queue reports and grants](design/queue-reports.md)
- [The Raft crate](design/raft.md)
- [Read path](design/read-path.md)
- [Removing a tree in one commit](design/remove-tree.md)
- [Immutable files](design/immutable-files.md)
- [The commit of a checkpoint](design/checkpoint-commit.md)
- [Quotas and reservations](design/quotas.md)
- [Purge](design/purge.md)
- [A replacement beside checkpoints](design/replacement-beside-checkpoints.md)
- [The replication protocol](design/replication-protocol.md)
- [Fan-out against chain replication](design/replication-topology.md)
- [Exact request boundaries, and the protection of a block](design/request-boundaries.md)
- [The size of buffered requests](design/request-size.md)
- [Reserved space](design/reserved-space.md)
- [Invalidating other mounts' kernels at a save](design/save-invalidation.md)
- [Failure detection, and what broke with 6,000 clients](design/scale.md)
- [Claims without prediction](design/server-claims.md)
- [Writes to a shared file](design/shared-writes.md)
- [The restart read of a shared file](design/shared-restart.md)
- [Coding what a mount has, whatever its shape](design/short-coded-writes.md)
- [The simulator](design/simulator.md)
- [The size fence](design/size-fence.md)
- [Consent before a recovery step can lose data](design/skipped-logs.md)
- [Slow connections](design/slow-connections.md)
- [Spares relieve a slow holder](design/slow-holders.md)
- [Creates beside a slow leader](design/slow-leader.md)
- [Admitting writes to a pool that is nearly full](design/space-admission.md)
- [Skipping holes](design/sparse-search.md)
- [Servers whose disks hang](design/stalled-disks.md)
- [The store's layout and I/O](design/store.md)
- [Descriptors with many ranges](design/strided-descriptors.md)
- [`syncfs` and `sync`](design/syncfs.md)
- [One pool for all tests](design/test-pool.md)
- [Where the main job's time goes](design/time-profile.md)
- [Torn writes destroy whole sectors](design/torn-sectors.md)
- [Transport: TLS for control traffic, raw payloads for file data](design/transport.md)
- [The cost of trims, shrinks and size queries](design/trim-cost.md)
- [Small and full servers](design/unequal-servers.md)
- [Coding in a pool that fills](design/unreserved-coding.md)
- [Claims for waiting writers, and the time of shared slabs](design/waiting-writers.md)
- [Writes without the inode lock](design/parallel-writes.md)
- [The cost of one write call](design/write-call-cost.md)
- [Keeping the blocks of one write call whole](design/write-calls.md)
- [Write path: where a checkpoint's processor time goes](design/write-path.md)
- [Telling an uninspected `ftruncate` from the kernel's rollback](design/write-rollbacks.md)
- [A writer beside its readers](design/write-turns.md)

## Bugs, by cause

| File | Cause |
|---|---|
| [Tests that were wrong](bugs/wrong-tests.md) | The test's own assumptions failed, or the failure was seen only once. |
| [The order of appends](bugs/append-order.md) | The end of a shared file was decided in one place, and changed in another before the append took effect. |
| [Calls that the mount cannot inspect](bugs/uninspected-calls.md) | A FUSE request does not say which call it belongs to, so the mount had to guess. |
| [Calls that arrive as several requests](bugs/split-calls.md) | The kernel splits a call, and another call ran between its parts. |
| [Pages in the kernel's cache](bugs/kernel-pages.md) | The kernel kept, wrote or dropped pages of a file that another mount was changing. |
| [Mounts that were evicted, stopped or unmounted](bugs/ended-sessions.md) | A kernel or a client kept serving its caches after its session had ended. |
| [Killed and cancelled calls](bugs/abandoned-calls.md) | A call's effect outlived its caller, or a waiting call kept a resource that others needed. |
| [File locks](bugs/locks.md) | The release or grant of a lock was not ordered with a close, a kill or another wait. |
| [Permissions, links and attributes](bugs/attributes.md) | A check or a report used an attribute that was outdated or unavailable. |
| [Copied and rolled-back directories](bugs/rolled-back-disks.md) | A node with old state passed as current. |
| [Emptied and replaced services](bugs/emptied-services.md) | A service without its state, or one that had been replaced, acted as the authority. |
| [Restores of backups](bugs/restores.md) | A backup described a state that the storage servers and the mounts had left. |
| [Damaged and discarded data](bugs/damaged-data.md) | Damage was not reported, blocked a repair, or was confused with intact data. |
| [Full disks](bugs/full-disks.md) | The step that frees space needed space itself, or a decision used an outdated report of it. |
| [Failed links and wrong addresses](bugs/failed-links.md) | Two healthy nodes could not reach each other, and nothing took another path. |
| [Slow disks and overloaded nodes](bugs/slow-nodes.md) | A node was alive, but answered too late or had exhausted a resource. |
| [Members, credentials and upgrades](bugs/membership.md) | A change of a service's members, credentials or version reached only some of the processes. |
| [Repair priorities, reports and commands](bugs/reports.md) | A count of copies, an estimate or a command's check did not match the cluster's state. |
