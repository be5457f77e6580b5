# A growing `fallocate` or truncation cleared valid pages, and could deadlock

**Found by** a run of the whole test suite, and then by the model kernel.

**Symptom.** `fallocate`, a `sendfile` on the same mount and another mount's `ftruncate` hung together in 2 of 90 runs, and in 2 of 150 with release 0.4.0.
Once the model kernel behaved like Linux 7.3, six of about 1,000 seeds also loaded zeros in place of another mount's data, or lost a store.
No run on the real kernel has shown those zeros.

**Cause.** After the reply, Linux 7.3 clears its pages from its former size to the new one, and waits for their reads. Without a lease, that former size
can be outdated, so the range has data. The mount served such a read, and the kernel then zeroed the page. Or it held the read for a size that the call itself blocked.

**Fix.** A null store raises the kernel's size before the reply, so the kernel sees no growth, and clears nothing. A truncation with cached pages omits it:
the kernel then has the file's size, and must still clear the stores beyond the end.

**Failed attempts.** Counting the growth as a hole punch removed most deadlocks, and remains for a raise that fails. Moving the reservation of the last page into
the change did nothing. Serving more reads beside the punch would have ended the deadlock, and left the zeros.

**Tests.** `kernel_cache/test_growing_fallocate_waits_for_held_read.py`, and `growth_that_clears_other_mounts_data_is_detected` of the simulator.

**Cost.** Two notifications of the kernel for each growing call.

**Open.** With the fix, the scenario `growth_on_model_kernels` still reports wrong data in about 1 of 280 seeds. In the one that I read, a store just after a truncation
was missing after a second truncation and two allocations on other clients. I do not know whether the product, the model or its checker is wrong. It has no expected-failure test.
