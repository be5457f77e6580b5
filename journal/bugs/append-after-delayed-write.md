# An `RWF_APPEND` landed at the former end after another mount's truncation

**Found by** a model tester.

**Symptom.** A process on a busy processor appended records while another mount truncated the file to 0. Later records followed 101,000 zeros, or overwrote
the other mount's appends. All calls succeeded.

**Cause.** The caller woke after the kernel's size had been lowered, and raised it to the end of its write. The mount's upper bound of that size omitted this end,
so it took the next request for a `pwrite` without inspecting the caller.

**Fix.** The expected sizes include the end of a write whose call may not have returned. Accepting every size of the history instead would have made
uninspected overwrites at a former size fail with `EINTR`.

**Tests.** `client/test_append_lands_at_former_end.py`.
