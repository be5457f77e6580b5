# Immutable files

## Problem

The kernel's cache can tear a block that is being written, so a mount reads every file with direct I/O. A file that nobody can write has no such risk.
FUSE cannot set `S_IMMUTABLE` on the kernel's inode, and another mount's kernel would not learn of it anyway.

## Options

All were compared on paper; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Who enforces it? | Each mount, from cached attributes | An open on one mount races with the flag on another. Rejected |
| | The service, in the commit of each change | Chosen. The change has read the inode already, so the check is one comparison |
| A file that is open for writing | Let that descriptor continue, as ext4 did until Linux 5.3 | The file would not be immutable |
| | Fail its later writes | Writes that have returned would be lost, and a mapping cannot be stopped |
| | Refuse the flag | Chosen, with `ETXTBSY` as for fs-verity. A pending trim counts as a writer |
| `close` returns before the mount releases its handle | Ask the holder | It may not have read the kernel's `RELEASE` yet |
| | Repeat the request for 3 s | Chosen. The timeout only decides when to report the refusal |
| `remove-tree` skips the files of a writable directory | Count the immutable entries of each directory | A file from before version 4 does not record its directories |
| | Read all entries while any inode has the flag | Chosen. A cluster that does not use the flag pays nothing |
