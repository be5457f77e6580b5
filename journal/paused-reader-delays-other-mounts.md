# Paused readers delayed other mounts' reads

An independent model tester paused four mounts while they read. Another mount's reads then took 8 to 18 s: unsent replies
held the servers' whole read budget, and the paused mounts' requests were ahead in its queue.

A session now gets more of the budget only while it holds less than half of what is free, and only its first read waits in
the common queue. If reads wait all the same, stalled connections are closed after 2 to 4 s instead of 8 to 10 s.

Tests: `test_paused_reader_delays_other_mounts`, and the one in `read_budget.rs`. One session can use at most a third of
the budget, about 45 MiB per server by default. The effect on throughput is not measured.
