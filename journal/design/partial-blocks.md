# Two ways in which a part of a block became visible

## A read during `copy_file_range`

**Symptom.** `test_read_during_sendfile` failed once in CI, with two mixed blocks.

**Cause.** A task watches each [protected block](request-boundaries.md), and ends the protection when the caller's count of write
calls has changed. The next request aborts that task, but an abort takes effect only at an `await`. A task that was preempted
while it read `/proc` went on to end the protection *at its file offset*, which by then belonged to the thread's next call. The
[first fix](../bugs/split-calls.md#a-read-during-a-sendfile-saw-a-part-of-a-block) had had the same fault, and the rewrite of split calls brought it back.

**Fix.** Each protection has an ID, and its task can end only that one.

| 40 s of that test's copies, twice, at a load of over 300 | Calls | Mixed blocks |
|---|---|---|
| Before | 53,500 | 61 |
| After | 31,000 | 0 |

**Wrong guesses.** The refused `FUSE_COPY_FILE_RANGE` before each copy ends a protection, but only that of a finished call.
`sendfile` had the same fault, and had been lucky.

**The timeout.** It was not the cause, but it also gave a wrong answer: after 2 s, a read saw the block's first part, and the call
then returned its full count. The wait must end, because the next filling can need a lease whose recall waits for the protection.
That filling is now refused. The call returns the short count that the read has seen.

**Left.** A user over `fs.pipe-user-pages-soft` gets pipes of two pages, whose fillings the mount takes for ordinary writes. That follows
from the kernel's source, and has no test. Recognizing them would inspect the caller of every write of 4 to 8 KiB.

## A killed write at an aligned offset

**Cause.** `fuse_get_user_pages` pins the caller's buffer. A page that is absent, or shared since a `fork`, takes the slow path of
`get_user_pages`, which stops at a fatal signal. `fuse_direct_io` gives up only if it has no page at all, and otherwise queues a shorter
request. `request_wait_answer` withdraws that a moment later, unless a thread of the mount has read it. In 1,702 random kills, 3
left a mixed block, and each ended exactly at a page boundary of the caller's memory. Any write can be cut in this way, also
an append of a few bytes.

| Option | Outcome |
|---|---|
| Wait for `FUSE_INTERRUPT` | Rejected. The kernel sends it only once the caller has reached its wait, so its absence proves nothing |
| Compare the length with `/proc/TID/syscall` | 2.3 µs, but it needs ptrace access and a sleeping caller, and vectors need a read of its memory |
| **Refuse the request if `/proc/TID/stat` shows a pending `SIGKILL`** | Chosen. 4.0 µs through a cached descriptor. The signal precedes the request and stays pending until the reply, so the check is exact |

Only appends and requests that end inside a block are checked. A thread outside the mount's PID namespace cannot be.

**Test.** `test_killed_write_sends_pinned_pages` stops the call with a userfaultfd, and failed in 6 of 6 runs before the fix. Its first
version gave the mount real-time priority on the writer's core, and never failed, because this kernel does not preempt system calls. Other
requests must keep a thread of the mount awake instead.
