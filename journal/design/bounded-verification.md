# Bounded verification

## Problem

A reply to `verify` listed every file of 96 groups. With 36,000 files in each, as in a pool of 2.48 PB, it had 72.7 MB, above
the limit of 64 MiB, and healthy groups were reported as unreadable. All fragments also passed through the command's process.
A backup's survey had the same shape, with shorter entries.

## Options

| Option | Result |
|---|---|
| Fewer groups in a request | It moves the limit, and 1.8 billion digests still cross one link |
| Pages of files | Bounded, but the same traffic, and the three copies' pages are read at different times |
| One summary for each copy (chosen) | About 30 bytes for a group of any size. Only copies that differ list their files, to name one |

The first pass no longer asks the metadata service about each stored file. That matters only if copies differ, so the repetition does it.

Primaries fetch their groups' fragments, eight extents at a time. Each fragment still crosses the network once, because
only the complete set shows wrong parity. Servers of the previous release cannot, so the command does it until `upgrade finish`.

A backup needs each file's groups, so it cannot use summaries. Its batches start with one group, and the length of each
listing sizes the next batch. That needs no new message, because files are spread evenly over the groups.

The result had one entry in memory for each file. Groups arrive in ascending order, so a file's run of groups is complete as soon
as one group lacks it, and goes to a temporary file. The format stays the same, because its decoder accepts the runs in any order. A new
format with a section for each group would also bound a restore, but older releases could not read it, and it would repeat each
file in each of its groups.
