# Telling holes from lost data in a restore

## Problem

A namespace backup has sizes and no contents. A storage server returns zeros wherever it has no data, so a file that was
shrunk, punched or partly deleted after the backup came back with its old size and zeros in it. The first restore compared
a file's stored bytes with `allocated_bytes`. That is only an upper limit, so it listed intact sparse files, missed files
that had also grown, and left the zeros readable.

## Options

| Option | Outcome |
|---|---|
| Treat every tombstone below the size as a loss | Rejected: it damages intact files that had a hole before the backup |
| Compare the groups' generation with the backup's | Rejected: a hole punch changes no generation |
| Record every file's holes in the backup | Rejected: the size is unbounded for strided files |
| Record each group's last version, and the groups of each file | Chosen. It costs one run of groups for most files |
| Return `EIO` for exactly the lost ranges | Not built. Every read and write would carry a list of ranges for a case that follows a disaster |
| Cut a file at its first lost byte, always | Rejected: it destroys the saved data after a punched hole. Such a file moves to `lost+found-ID` |

The versions are read before the snapshot of the namespace, so no later tombstone can pass as an old one. The files'
groups are read after it, so they include everything that the snapshot has. The leader withholds deletions in between;
otherwise a file that is deleted right after the snapshot would look like one big hole.

## Found on the way

- Growing a restored file revealed the bytes that had been appended after the backup. They are now discarded at the first
  open for writing. Discarding them at the restore would punish an operator who picks an old backup first.
- A server drops copies of the data IDs that it has recently deleted. A restore can revive such an ID, for a file that was
  empty at the backup, so the server now forgets them when the deletion log is discontinuous.
- Every simulator seed reached `deletion: log entries skipped`. Nothing leaked: a new server asked for position 0, and the
  log starts at a value derived from the clock. A new server now asks for the end of the log. The real case, a log that has
  dropped entries, needed 4 million deletions and had never been simulated; half of the seeds now keep two entries.
