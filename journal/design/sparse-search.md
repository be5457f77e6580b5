# Skipping holes

## Problem

`SEEK_DATA` probed each 4 MiB of a hole. `cp` of a file with 3 bytes after a hole of 256 GiB took 6.4 s (`benchmarks/measure_reads.py --only cp`).

## Options

| Option | Result |
|---|---|
| The metadata service records the written ranges | Not built. Writes would need commits, and a lost commit would make `cp` lose data |
| Ask which groups store the file, and probe only those | Not built. A file with a few thousand pieces is in every group |
| Each primary returns the lowest offset of its groups' extents | Chosen. That `cp` takes 0.05 s |

The query has the fences of a size query, and goes to every server. A search therefore first probes as many pieces as there are servers, and doubles
that number after a query that skips nothing. A primary with gaps or lost data returns the start offset, and a query that fails or takes 2 s counts
as the same, so the probes decide. The results are those of the probes alone.

**Tests.** The scenario `seeks_during_changes` fails in 3 of its first 5 seeds without `CompleteHoleSearch`.
