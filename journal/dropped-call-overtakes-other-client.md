# A dropped library call took effect after another client's later call

**Found by** the model developer of [the withdrawal of calls](abandoned-calls.md); it was a known issue.

**Symptom.** A `set_xattr` was delayed in the network, and its future was dropped. It then replaced the value that another client had set after the drop.

**Cause.** The request stayed valid until its deadline, 0.5 s after it was sent. Only the same client's later calls waited for that.

**Fix.** The drop blocks its thread until the reply or the deadline, as a killed process waits before its exit. The wait needs no task, so
it also ends on a runtime with one thread. Nothing else can order the calls: if the drop returns earlier, the service can receive the
same messages as in a run without the drop, in which it must apply the request.

**Test.** `cancelled_change_keeps_a_later_change_of_another_client`. The simulator's drops do not block, because its time would stand still.

**Cost.** A drop during such a request blocks for a round trip. On a runtime with one thread, or if the service does not answer, it
blocks for up to 0.5 s. That limit doubles each time that the leader has received the request too late.

**Still open.** A dropped write, hole punch or truncation of a shared file can take effect on the storage servers after another client's later write.
The expected failure is `cancelled_shared_write_keeps_a_later_write_of_another_client`.

| Option | Why it fails |
|---|---|
| Block until the servers answer | Tried and undone. The expected failure passed, but 64 tasks whose writes timed out behind a range lock of 10 s had not ended after 45 s. The tasks that finish the requests need the blocked threads, which is a deadlock. No timeout could end a call while a server is down |
| The same with `block_in_place` | Not built. It panics on a runtime with one thread and in a `LocalSet`. The library would need a runtime of its own for all its tasks |
| A deadline for each storage request | It would cover a write of one piece, and needs each server's clock in the protocol. It was not built. A started append and a committed truncation must finish, so they cannot expire |
