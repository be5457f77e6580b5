# Pages before `upgrade finish`

## Problem

The kernel has pages only under a lease, and leases move on demand only from feature version 4. During a rolling upgrade, a page read on
an upgraded mount therefore waited until every conflicting mount had closed the file. A job whose ranks map one file and then meet at a
barrier never continued. `5a3ec60` had run it, and the upgrade test had been weakened to avoid the case.

## Options

| Option | Result |
|---|---|
| Start demands once all metadata members understand them | The log and the rows would need version 4, so no member could return to `5a3ec60`. An old mount that opens the file later needs a lease of the old kind again. Above all, clients are remounted last and over days, so the usual case, old and new mounts in one job, would still wait. Rejected by reasoning |
| Name the blocking mount in `status` | The job still hangs |
| Bring back the ten modules of `5a3ec60` | They are the cause of the known losses that the leases removed |
| Let a *watch* stand in for the lease | Chosen. The state machine of the pages stays as it is, and takes another mount's save for a recall |

## Design

Both releases announce each save, and wait for the other mounts' confirmations. A watch subscribes to the next announcement, and the
confirmation waits until the watch is released, which is after all pages are written and dropped. The watch also holds the guard of the `Uncached`
lease, so the first demand after `upgrade finish` recalls it like any other.

A watch excludes no writer, which needs three more rules:

- **Only changed bytes are written.** Each run of them is a range of a request, so no lock and no merging of gaps is needed.
- **Growth outdates the pages.** The last page has zeros where another mount has appended, so the kernel's size must not rise before they are dropped.
- **No direct change runs under a watch.** `fallocate` and synchronous writes wait for the other mounts' confirmations, and a recall waits for
  running changes. Two mounts would wait for each other.

A truncation cannot follow the last rule, because the kernel has already stopped writing pages. The `GETXATTR` before it ends the watch, which
leaves the case of a page fault between the two. It fails with `EINTR` after 5 s, as in `5a3ec60`.

The watch ends after 50 ms, as pages of shared files did in that release. The same limit bounds the copies, which had needed a limit of 256 MiB.
