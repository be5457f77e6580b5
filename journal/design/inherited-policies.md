# Inherited policies

## Problem

A setting of a directory must apply to everything below it, also after renames and hard links. A file stays coded only while all of its names are under
that setting. Storage servers know only data IDs, and a file did not record its directories.

## Options

| Option | Result |
|---|---|
| Copy the setting, or a project ID, into each new inode | Setting a policy and moving a tree need a scan, during which answers are wrong. Peers refuse renames across the boundary with `EXDEV`, which makes `mv` copy the data |
| Put the redundancy into each write's descriptor | A later rename or link could not change it |
| Record the directories of each file's names, and walk upward | Chosen. Setting a policy or moving a tree changes one inode. It costs about 11 bytes per file, and no work per create |

## Design

- A policy has one optional field per setting, and the nearest directory that has the field decides. Priority and purge are further fields.
- An inode counts its names per directory, for up to 64 directories. A name from before feature version 4, or beyond that limit, is not counted. The file then has
  the safest setting. A count is never too high, so removing an uncounted name cannot make a file coded.
- Servers ask for the data IDs that they hold, and ask again when `policy_revision` has changed. A create, or a rename within one policy, leaves it as it is.
