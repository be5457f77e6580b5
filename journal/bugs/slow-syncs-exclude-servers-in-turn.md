# Servers with equally slow disks were excluded in turn

**Found by** a developer; see [slow nodes](slow-nodes.md#the-first-write-of-a-new-cluster-failed-on-a-saturated-disk).

**Symptom.** While every sync took up to 20 s, servers were excluded as `stalled` and readmitted every few seconds, for 100 epochs.

**Cause.** The timeout followed the pool's stalls only up to 10 s. Whenever fewer than half of the servers had such a stall, those were excluded, in favour of others that were no faster.

**Fix.** A stall excludes nobody until it is four times as long as those that half of the pool has recently ended.

**Test.** `stalls_that_most_servers_have_exclude_nobody`, on the detector alone. I did not repeat the run with real processes. A write that needs 38 such syncs in sequence still takes minutes.

**Cost.** After such a period, a hung disk is found later, by up to 120 s. That time halves every 15 s.
