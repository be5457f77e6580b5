# Congestion replaces coded writes with three copies (open)

**Found by** a model tester.

**Symptom.** 200 clients wrote to 24 servers whose links had 20 Mbit/s and a short queue. 11 to 30% of the data was coded, and the servers received
4.7 to 5.7 bytes for each byte, where plain TCP needs 1.3. Healthy servers were excluded in 7 of 12 runs.

**Cause.** A put that waits for a retransmission gets no valid queue report, and two such puts abandon coding, which triples that write's load. The same
losses make pings late and servers look slow, and each verdict costs several epochs, which refuse the puts in flight.

**State.** No fix has landed; see [the plan](../design/overload.md).

**Test.** `tests/regressions/overload/test_congested_checkpoint.py`, an expected failure. It shows the copies with 96 clients; 32 stayed coded.
