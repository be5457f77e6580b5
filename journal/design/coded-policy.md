# Servers ask which files stay coded

## Problem

Under `--redundancy coded`, a file keeps its fragments only while all of its names are under that policy. Servers know data IDs and no names, and a
drain must still end with three copies of every other file.

| Option | Verdict |
|---|---|
| The writer marks the descriptor | Rejected. A policy applies to existing files, and a rename or a link ends it |
| The metadata service pushes changes | Rejected. Renaming a directory changes any number of files, in unknown groups |
| Each primary asks, and asks again when a revision changes | Chosen. A cluster without a policy costs one empty request per primary and second |

## Freshness

The poll alone is not enough. In `rename_out_of_the_policy_during_a_drain`, 6 of 6 seeds moved a renamed file's fragments on an old answer, and so
ended the drain without three copies. Each conversion for age or a drain, and each move, therefore asks first. A primary's requests share one batch.
Without any policy, an answer from the current epoch and the last 2 s suffices, because a drain starts an epoch.

At first a repair never asked, because redundancy must not wait for the metadata service. In 2 of 20 seeds of `data_that_stays_coded`, the primary
failed with a holder, and its successor, which knew no policy, converted everything for a pending `coding convert`. A repair whose plan depends on the
policy now asks too, and continues with the last answer after 2 s.

The poll has at most 2,048 files a second. By arithmetic, 2 PB in files of 312 MB put 1.6 million files on each of 300 primaries, which then need
13 minutes to notice a rename out of the policy. Each rename across a policy's boundary starts such a pass. A list of the changed directories' files
would avoid that, and was not built.

## Exceptions

Without a spare failure domain, a drain converts, because it could not finish otherwise. If spares exist and are full, it waits, because three copies
need more space. In a pool that reserves three copies, `df` counts fragments as free, so a write that needs their space still converts them.
