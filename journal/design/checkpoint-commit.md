# The commit of a checkpoint

## Problem

Jobs mark a complete checkpoint with a file and prune old ones with `rm -r`. A crash between those steps, a rank whose buffered write was lost, or a
pruning script with a wrong pattern leaves a restart with a partial checkpoint or none. The check of 768,000 files cannot run inside one commit, which
would block the service for a second, but nothing may change between the check and the seal.

## Design

```text
client                              replicated state
BeginCheckpointCheck  ----------->  has a check of the tree; each change in the tree removes it
ScanCheckpoint, 8 at a time ----->  (queries)
PassCheckpointCheck   ----------->  stores the totals, if the check still exists
CommitCheckpoint      ----------->  seals, replaces `latest` and detaches old trees, if it still exists
```

The hook that refuses changes of immutable inodes also cancels checks. It finds the tree through the inode's recorded directories and a cache of their
ancestors, and does nothing while the namespace has no seal and no check.

## Options

Unless a figure is given, they were compared on paper, and only the chosen one was built.

| Question | Option | Result |
|---|---|---|
| Between the check and the seal | Freeze the tree, and unfreeze it after a refusal | A commit that came too early would fail the ranks that are still writing, and a crash would leave the tree frozen |
| | Counters of writers, losses and links in each directory | The check would be free, but every open and close of every file would update its ancestors |
| | A check that each change cancels | Chosen. It is replicated, so the scan continues under the next leader |
| The seal | A flag in each inode | 768,000 rows in one commit |
| | A flag in the root | Chosen. A file that outlives the tree because it is open gets its own flag then, because its readers may cache it |
| Who drives the scan? | The leader | A request ends after 2 s, so it would need a table of running scans |
| | The client, with stateless pages | Chosen. Ranges of name hashes let it scan one directory in parallel |
| Who may remove a checkpoint? | Whoever could `rm -r` it | `--keep-last` would scan each older tree, and a sweep could stop halfway |
| | Its owner, as a whole | Chosen. The commit checks that the owner controls each entry. It is one comparison per sibling |
| The slowest node | A writer's ID in each inode | 8 more bytes per file |
| | The last save per directory, in each member's memory | Chosen. It costs one insertion into a hash table per save |

## Cases that the first design missed

- After `remove-tree` of the last checkpoint, `latest` would have referred to the next, partial directory of that name. The removal now moves the link.
- A backup has the checkpoints that later commits have removed. The restore would have left their files out and kept the seal.
- A detached subdirectory still names its former parent. Its sweep would have cancelled the check, or been refused by the seal.
- A write that failed without a lease was known only to its client. Commits now report it.

An eviction marks each file that the session has open for writing, even if all of its writes were saved: its ranks may not have finished. My first version marked
only the files under a lease, which missed a node that crashed before its first write to a shared file.
