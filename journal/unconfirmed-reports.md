# Three failures that were seen once

**Found by** developers' own runs, whose records were not kept. None recurred in these attempts, at or shortly after 61e4811 and
at a load average above 100. Nothing was changed.

| Report | Attempt | Result | Likely cause |
|---|---|---|---|
| [A file shorter than its model in a full pool](fault-test.md#a-second-recorder) | 7,865 sequential writes, appends, truncations and truncating opens on three mounts, half of them beside another open descriptor. A random mount read the file after each | All 5,732 successful calls matched the model. The 2,133 with `ENOSPC` kept the saved size, and the saved bytes outside their range | The model counted a failed write. 1,585 of the 1,608 writes that succeeded and whose `fsync` failed left the file shorter than they would have made it, which the guarantees allow |
| [A mixed block](write-calls.md) | Two mounts overwrote 3 MiB from unaligned buffers 2,310 times, and a third read it 2,869 times. Then 1,693 writes and 2,296 reads, with the writers outside their mounts' PID namespaces | No mixed block | The timeout of 200 ms or the size test of a first version. Both were replaced |
| [`concurrent_appends_keep_every_line`](lost-writes.md#the-append-test-that-failed-once) | 100 runs | No failure | A size query on a map without active groups. `appends_that_start_before_the_groups_are_active_keep_every_line` tests its fix |
