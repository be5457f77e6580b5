# Congestion replaces coded writes with three copies

**Found by** a model tester.

**Symptom.** 200 clients wrote to 24 servers whose links had 20 Mbit/s and a short queue. 11 to 30% of the data was coded, and the servers received
4.7 to 5.7 bytes for each byte, where plain TCP needs 1.3. Healthy servers were excluded in 7 of 12 runs.

**Cause.** All clients sent at once. A put that waited for a retransmission got no valid queue report, and two such puts abandoned coding, which tripled that
write's load. The same losses made pings late and servers look slow, and each verdict cost several epochs, which refused the puts in flight.

**Fix.** Payloads wait in their senders for [the server's grant](../design/link-grants.md). A write leaves a holder without a spare only if that makes no progress
while the others answer, and refused commits count only within one epoch. The design has the failed attempts and the costs.

**Tests.** `tests/regressions/overload/test_congested_checkpoint.py`, and the simulator's `checkpoints_on_saturated_links`, which fails without `LinkScheduling`.
