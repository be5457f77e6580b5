# A linked io_uring operation was taken for its thread's unrelated call

**Found by** an independent model tester.

**Symptom.** A linked `O_DIRECT` write of 1 MiB of zeros destroyed 3 MiB of saved data beyond its end, while its thread was
blocked in a `read` of a pipe with a new 4 MiB buffer. A linked read returned bytes from before a write.

**Cause.** The kernel issues a linked operation from task work, so `/proc/TID/syscall` shows the thread's last call. The mount
compared only a length and 256 bytes with that call, and then wrote its buffer.

**Fix.** The call must have the request's direction and contain its offset. Before the mount relies on more than the request
itself shows, the descriptor must refer to the request's inode, and the request must have the length of the call's first. A
finished write can match all of that, so the thread's `write_bytes` must also have risen by the call's length. Any other
request is handled as uninspected.

**Tests.** `tests/regressions/io_uring/test_request_taken_for_other_call.py`, and the unit tests of `data_call.rs` and
`write_counter.rs`.

**Cost.** One or two more reads of `/proc` for each call of about 1 MiB or more. Not measured.
