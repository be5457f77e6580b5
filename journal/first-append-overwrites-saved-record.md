# A file's first unidentified append overwrote another mount's saved record

**Found by** an independent model tester.

**Symptom.** A program writes a header and then appends with `RWF_APPEND`, through one ring. Another mount appends and saves.
13 of 300 files then lacked a saved record, and 26 with `IOSQE_ASYNC`. Two appends in one `io_submit` damaged 5 to 7.

**Cause.** Until the mount watches a file's size, it takes a write at a former size for a plain one unless the caller's entries
say otherwise. They said nothing if the ring also had a finished plain write, or if a worker thread sent the request. AIO was not searched.

**Fix.** Any entry with `RWF_APPEND` that can have caused the request makes it a conditional write, which replaces no data.
So does such an AIO operation, and any caller that cannot be inspected and has inherited its descriptor; that last case has no test.

**Test.** `tests/regressions/io_uring/test_first_append_overwrites_saved_record.py`.

**Cost.** One more search of the caller's rings for each open of a shared file, at most. The first write through such an inherited
descriptor [could get `EINTR`](inherited-write-returns-eintr.md) if it replaces data that another mount has appended since the open.
