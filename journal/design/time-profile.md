# Where the main job's time goes

## Questions that one machine cannot answer

On one machine, all servers and mounts share 32 cores, one memory bus and a loopback device without queues. It cannot show:

1. Where the time of a checkpoint goes with 300 servers and 6,000 mounts, whose millions of connections do not fit there,
   in each layout, and during a replacement of 20 servers.
2. Whether throughput grows with the servers at 20 mounts each, and which fraction of plain TCP it reaches.
3. What a replacement and a power loss cost over a network.

The first needs the largest cluster available. The others need at most 48 servers, each on its own machine.
