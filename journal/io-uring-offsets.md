# io_uring on a kernel that does not advance its offsets

**Found by** CI, when its kernel changed to 7.3.0-fc-v793, and by an independent model tester.

**Symptoms.** A read that reached the end of the file filled its buffer with repeated bytes. A synchronous `O_DIRECT` write
to a shared file returned its full count, and stored later parts of its buffer at the first offset. Operations at the offset
-1 overwrote each other.

**Cause.** For an asynchronous `kiocb`, `fuse_direct_read_iter` and `fuse_direct_write_iter` call `fuse_direct_IO`, which
leaves `ki_pos` unchanged. io_uring repeats the rest of a short operation from `ki_pos`, and stores it as the descriptor's
offset. Older sources take that branch only with `O_DIRECT`.

**Fix.** At its start, the mount reads an unlisted file of its own through io_uring, with and without `O_DIRECT`, and looks at
the descriptor's offset. With the defect:

- It remembers each short reply, and fails the request that has the length of the remainder and an offset at which the
  operation can have started. io_uring then returns the count of the first attempt. An error is also correct for a new call,
  whereas a count of 0 would be a false end of the file.
- It fails a request with `EINVAL` if the caller's submission queue has an entry with the offset -1 for that file.

| Rejected | Reason |
|---|---|
| Refuse to mount | Programs without io_uring are unaffected |
| Answer `FUSE_POLL`, which precedes each attempt of an operation | With a test server, each write without `O_DIRECT` caused 255 polls and took 4 ms. The mount uses only the first poll, as proof that io_uring may be in use |
| Advance the descriptor's offset from the mount | io_uring overwrites it when the operation completes |
| `FUSE_ASYNC_DIO` | The requests of one write would arrive concurrently, and the offset -1 would stay wrong |

**Still open on such a kernel.** No request shows its operation, so the mount can miss the offset -1 of a caller that it may not
trace. It can also miss the repetition of a vector of more than 128 segments, and that of a read of more than 1 MiB whose batch
has a second read of the descriptor at the same offset. A fixed kernel is the only complete remedy.

**Tests.** In `tests/regressions/io_uring`: `short_read`, `short_read_of_split_operation`, `sync_write_is_corrupt` and
`offset_does_not_advance`. Also `saved_reads::io_uring_is_current_after_a_save`, and the unit tests of `repetitions.rs`.

**Cost.** Not measured. With the defect, and once any file of the mount was polled, each read and write request inspects its
caller's descriptor. An io_uring request at a recently used offset also reads the caller's memory map.
