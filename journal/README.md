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
- [Overload: what remains, and a plan](design/overload.md)
- [One kind of reservation for the whole pool (not built)](design/pool-wide-reservations.md)
- [Damped verdicts, and few epochs](design/damped-verdicts.md)
- [Dead clients](design/dead-clients.md)
- [Servers schedule their links](design/link-grants.md)
- [Overload of the metadata service](design/metadata-overload.md)
- [Opens of a file that thousands of ranks write](design/shared-opens.md)
- [Saves of a shared file by each of 128 ranks](design/shared-saves.md)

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

## Single bugs

- [`disk add` made a filled pool full (open before `upgrade finish`)](bugs/added-capacity-raises-the-reserve.md)
- [An added disk got no copy of the index until the next write](bugs/added-disk-gets-no-index.md)
- [A server forgot its added disks, and formatted itself](bugs/added-disks-forgotten.md)
- [Writes into allocated or stored bytes got `EDQUOT`](bugs/allocated-writes-at-quota.md)
- [An `RWF_APPEND` landed at the former end after another mount's truncation](bugs/append-after-delayed-write.md)
- [A leaked authority could not be replaced](bugs/authority-cannot-be-replaced.md)
- [One blocked write kept `SIGTERM` from saving any file](bugs/blocked-write-prevents-saves-at-sigterm.md)
- [A server's capacity ignored added disks](bugs/capacity-ignores-added-disks.md)
- [Queries and commands misjudged their caller](bugs/commands-misjudge-their-caller.md)
- [Two counts around a commit were wrong](bugs/commit-miscounts.md)
- [The commit of hard-linked files stopped the metadata service](bugs/commit-of-hard-links.md)
- [A metadata leader with a full link began to serve again and again](bugs/congested-leader-restarts.md)
- [Congestion replaces coded writes with three copies](bugs/congestion-replicates-writes.md)
- [`coding convert --wait` trusted an old policy](bugs/convert-wait-uses-old-policy.md)
- [The test of the safeguard `CopyEvidence` passed only by chance](bugs/copy-evidence-detected-by-chance.md)
- [A credit for a directory without a quota made members diverge, and could abort them all](bugs/credit-before-quota-diverges.md)
- [A cut-off primary was never excluded in a quiet pool](bugs/cut-off-primary-in-quiet-pool.md)
- [One user's deep directory made backups unrestorable, and broke the status page](bugs/deep-directories-exceed-replies.md)
- [An `O_DIRECT` read into a shared mapping is lost: no fix found](bugs/direct-read-into-mapping.md)
- [`disk drain --wait` succeeded with data left](bugs/disk-drain-returns-early.md)
- [The remedies for a failed disk lacked `--config`](bugs/disk-remedies-lack-config.md)
- [The drain of a returned store ended without three copies](bugs/drain-ends-still-coded.md)
- [The preview of a drain showed a fill of 0%](bugs/drain-preview-omits-coded-data.md)
- [A dropped write replaced another client's later, saved write](bugs/dropped-write-overwrites-later-one.md)
- [`status` named no restore for an emptied majority](bugs/emptied-majority-has-no-remedy.md)
- [An emptied member counted as current](bugs/emptied-member-counts-as-current.md)
- [A server that restarted empty stopped its own repair, and all writes](bugs/emptied-server-reserves-copies.md)
- [An emptied map service accepted revoked credentials](bugs/empty-map-accepts-revoked-credentials.md)
- [An empty server refused its second start](bugs/empty-server-refuses-second-start.md)
- [An eviction released the allocation of an empty file](bugs/eviction-releases-allocation.md)
- [A server that was short of descriptors exited at its first read](bugs/first-read-without-descriptors.md)
- [A running former member made all mounts hang](bugs/former-member-cancels-long-poll.md)
- [A former member made processes forget the current ones](bugs/former-member-hides-current-ones.md)
- [A growing `fallocate` or truncation cleared valid pages, and could deadlock](bugs/growth-clears-pages.md)
- [A library truncation that grew a file raced with another client's append](bugs/growth-under-returned-range-lease.md)
- [A poll that waited for a slow commit evicted its running client](bugs/held-poll-evicts-client.md)
- [The failure of an idle server's only disk was not detected](bugs/idle-only-disk-fails-unnoticed.md)
- [A checkpoint that root had made immutable was removed](bugs/immutable-checkpoint-removed.md)
- [Issued files contained the authority's private key](bugs/issued-files-contain-authority-key.md)
- [A killed caller's change could take effect for 4 s](bugs/killed-change-has-long-deadline.md)
- [After a killed `mount --replace`, saves waited for 30 s](bugs/killed-successor-blocks-saves.md)
- [A disk that was mounted after the start was not read](bugs/late-disk-not-read.md)
- [Readable fragments of late disks are reported as damaged (open)](bugs/late-disks-in-a-filled-pool.md)
- [Each leader change restarted a dead mount's timeout](bugs/leader-change-restarts-timeout.md)
- [A server replaced its store after a restore of an older map backup](bugs/map-restore-forgets-added-disks.md)
- [`cp` and `tar --sparse` copied a mapped file as zeros](bugs/mapped-stores-copied-as-zeros.md)
- [The metadata members diverged, and saved files vanished at a leader change](bugs/members-diverge-at-quota-removal.md)
- [A metadata queue of over 4 s stopped all progress](bugs/metadata-queue-stops-progress.md)
- [`discard-lost-data` destroyed intact files, and a restore returned zeros](bugs/missing-payloads-counted-as-loss.md)
- [The move of a directory with a hard link took a file out of its quota](bugs/moved-link-leaves-quota.md)
- [A new map leader approved a removal that left only a hung copy](bugs/new-map-leader-misses-stall.md)
- [A replacement made `status` report missing fragments](bugs/new-primary-reports-missing-fragments.md)
- [A write after `coding convert` was converted too](bugs/new-write-converted-by-old-request.md)
- [No alert fired for a health that the metadata service lowered](bugs/no-alert-for-metadata-health.md)
- [One user could exhaust the purge rules](bugs/one-user-exhausts-purge-rules.md)
- [An open under a recalled `LeaseGuard` deadlocked its holder](bugs/open-under-guard-deadlocks.md)
- [`locate --damaged` listed intact files as lost](bugs/outdated-corruption-report.md)
- [An outdated disk displaces a late one if the map service lacks the server's position (open)](bugs/outdated-disk-after-map-outage.md)
- [A start without the current disk let an outdated one displace it](bugs/outdated-disk-displaces-current-disk.md)
- [Overload excluded healthy servers, and kept changing the map](bugs/overload-excludes-healthy-servers.md)
- [Overwrites of coded data got `ENOSPC` although they fitted](bugs/overwrites-get-enospc.md)
- [An overwrite at a limit waited for the measurements of all quotas](bugs/overwrites-wait-for-measurements.md)
- [At a quota's limit, calls on a partly stored page got `EDQUOT`](bugs/partial-pages-at-quota.md)
- [`SIGKILL` and `pthread_cancel` did not end a preloaded `pwrite`](bugs/preloaded-write-ignores-signals.md)
- [A purge removed files whose reads had changed no access time](bugs/purge-misses-reads.md)
- [A purge trusted wall clocks](bugs/purge-trusts-wall-clocks.md)
- [Puts that wait for two minutes become three copies](bugs/put-queue-collapses.md)
- [A scripted move of all members disconnected running processes](bugs/quick-move-disconnects-processes.md)
- [A read returned the first part of a write within one block](bugs/read-cuts-extending-write.md)
- [One read error at a start destroyed a member's last commit](bugs/read-error-undoes-database-commit.md)
- [Read errors at a start made members erase their journals](bugs/read-errors-erase-journals.md)
- [Reads that wait in a long queue are repeated](bugs/read-queue-collapses.md)
- [Reading a checkpoint made its duration almost 0](bugs/read-resets-checkpoint-duration.md)
- [Calls under a quota hung while another process kept writing](bugs/recalled-credits-starve-writers.md)
- [The status page lost its checkpoints when the members restarted](bugs/recent-checkpoints-lost-at-restart.md)
- [A refused write changes bytes beyond its count (open)](bugs/refused-write-changes-later-stripe.md)
- [A refused `fallocate` had already zeroed its range](bugs/refused-zero-range.md)
- [`remove --lost` advised giving up intact data](bugs/remove-lost-advised-data-loss.md)
- [A removed tree reappeared](bugs/removed-tree-reappears.md)
- [`rename` gets `ESTALE` after another mount has moved its directories (open)](bugs/rename-of-moved-directories.md)
- [A mount whose requests stall is not evicted, and blocks other mounts (open)](bugs/renewals-keep-a-stalled-mount.md)
- [Running clients were evicted behind a metadata queue](bugs/renewals-wait-behind-requests.md)
- [A repeated `Client::close` returned `Ok` after a lost write](bugs/repeated-client-close-hides-loss.md)
- [`mount --replace` was refused beside continuous mapped stores](bugs/replacement-refused-beside-mapped-stores.md)
- [`mount --replace` stalled a writer until its whole buffer was saved](bugs/replacement-stalls-writer.md)
- [One mount that could not reach a grantor stopped all writers](bugs/replacement-waits-for-cut-off-mount.md)
- [`mount --replace` deadlocked if it inherited a file of the mount](bugs/replacement-waits-for-own-descriptor.md)
- [A rename that lowered the usage got `EDQUOT`](bugs/replacing-rename-gets-edquot.md)
- [A requested conversion used up the repair reserve](bugs/requested-conversion-takes-reserve.md)
- [One unused byte of a reservation lifted the enclosing limits](bugs/reservation-lifts-enclosing-limits.md)
- [Reservations of copies overfilled the servers after a change of the pool](bugs/reservations-overfill-servers.md)
- [A write within a reservation waited for a request of another tree](bugs/reserved-writes-wait-for-other-trees.md)
- [A restore disabled `--priority high`](bugs/restore-disables-priority.md)
- [After a failed `upgrade finish`, a restore dropped ACLs](bugs/restore-drops-newer-fields.md)
- [A restore brought back a checkpoint that was being removed](bugs/restore-returns-removed-checkpoint.md)
- [A restore returned the deleted files of a detached tree as zeros](bugs/restore-skips-detached-trees.md)
- [After a restore, `checkpoint commit` accepted cut files](bugs/restored-partial-checkpoint-commits.md)
- [A deleted, closed file kept its quota](bugs/retained-file-keeps-quota.md)
- [The remains of a removed tree escaped their quotas](bugs/returned-tree-escapes-quota.md)
- [A file that was rewritten after its node's failure was still refused](bugs/rewritten-file-is-refused.md)
- [A saturated server's reports hide a link that drops large packets](bugs/saturated-server-hides-failed-link.md)
- [A save at `SIGTERM` beside a paused mount is not announced (open)](bugs/save-at-sigterm-is-not-announced.md)
- [Saves of a shared file waited for a dead mount (partly open)](bugs/saves-wait-for-dead-mount.md)
- [The measurement of a scattered file ended after 2,048 records](bugs/scattered-file-measured-in-part.md)
- [A page read makes a `sendfile` into a shared file return a short count (open)](bugs/sendfile-waits-for-own-page-read.md)
- [A write cleared the setuid bit after its data, and root always kept it](bugs/set-id-bits-cleared-late.md)
- [A shared checkpoint with 128 ranks per mount took 5.8 times the network's time](bugs/shared-checkpoint-of-many-ranks.md)
- [A shared reply gave the kernel an old mode](bugs/shared-reply-restores-old-mode.md)
- [A checkpoint that a quota had cut short replaced the good one](bugs/short-checkpoint-replaces-good-one.md)
- [A short write prevents `mount --replace` while its descriptor stays open (open)](bugs/short-write-prevents-replacement.md)
- [`SIGTERM` beside a paused mount left the session to time out](bugs/sigterm-beside-paused-mount.md)
- [`SIGTERM` of a detached mount removed the newer mount at its path](bugs/sigterm-detaches-newer-mount.md)
- [A mount that got `SIGTERM` discarded writes that had returned](bugs/sigterm-discards-returned-writes.md)
- [After `SIGTERM` of a mount, a partial checkpoint was committed](bugs/sigterm-leaves-partial-checkpoint.md)
- [`SIGTERM` saved nothing while a mapped file waited for a paused mount](bugs/sigterm-waits-for-mapped-file.md)
- [Reads stay on slow connections, which pass as an overload (open)](bugs/slow-connections-pass-as-overload.md)
- [Servers with equally slow disks were excluded in turn](bugs/slow-syncs-exclude-servers-in-turn.md)
- [Small writes still congest the servers' links (open)](bugs/small-writes-congest-links.md)
- [Two snapshots of a clean shutdown lost changes while two members were missing](bugs/snapshots-beside-two-missing-members.md)
- [Overwritten and truncated bytes of a sparse file consumed quota](bugs/sparse-overwrites-consume-quota.md)
- [A mount whose requests stalled blocked other mounts without a limit](bugs/stalled-requests-beside-renewals.md)
- [Approvals counted hung servers that the detector did not exclude](bugs/stalled-servers-without-substitutes.md)
- [The group counts of `status` include the copies of a stalled server that is not excluded (open)](bugs/status-counts-stalled-copies.md)
- [An idle status page did not learn new members](bugs/status-page-misses-new-members.md)
- [A short stop of the only spare converted data under the policy `coded`](bugs/stopped-spare-converts-data.md)
- [A store on an added disk is replaced when the map service has no current record (open)](bugs/store-replaced-without-a-record.md)
- [A successor that runs out of descriptors after its commit ends the mount (open)](bugs/successor-fails-after-commit.md)
- [`syncfs` missed stores to a mapping](bugs/syncfs-misses-mapped-stores.md)
- [`syncfs` returned 0 without the writes of a killed process](bugs/syncfs-skips-released-files.md)
- [A refusal in a background task restarted the metadata leader without a log line](bugs/task-refusal-restarts-leader.md)
- [Users removed what `rm -r` could not](bugs/tree-commands-exceed-rm.md)
- [The trial of one backup deleted or converted data that another one needed](bugs/trial-restore-changes-data.md)
- [After a large job died, its files stayed blocked for minutes](bugs/trims-block-files-after-eviction.md)
- [A truncation by path stopped the mount beside opens of the file](bugs/truncation-beside-opens-deadlocks.md)
- [One apply did unbounded work for allocated pieces and nested quotas](bugs/unbounded-quota-and-piece-applies.md)
- [An unreadable sector in the file `probe` excluded a healthy server](bugs/unreadable-probe-sector-excludes-server.md)
- [An unreadable torn frame kept storage servers from starting](bugs/unreadable-torn-frame-stops-servers.md)
- [An unreadable torn sector kept all members from starting](bugs/unreadable-torn-sector-stops-members.md)
- [Hung servers and failed disks counted as copies](bugs/unusable-copies-counted.md)
- [`upgrade finish` accepted metadata members that had diverged](bugs/upgrade-finish-accepts-diverged-members.md)
- [A user could cancel another's check of a checkpoint](bugs/user-cancels-foreign-checks.md)
- [`verify` counted repairs that were not stored](bugs/verify-counts-unstored-repairs.md)
- [A waiting `mount --replace` kept closed files open](bugs/waiting-successor-keeps-files-open.md)
- [Writes stored more than they reported](bugs/writes-exceed-their-count.md)
- [After a metadata outage, a growing `FALLOC_FL_ZERO_RANGE` gives a reader `SIGBUS` (open)](bugs/zero-range-beside-size-fence.md)
