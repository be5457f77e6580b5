# A page read makes a `sendfile` into a shared file return a short count (open)

**Found by** a model tester.

**Symptom.** Beside a page read on the same mount, a `sendfile` with an unaligned source offset returns early after 2.3 s.

**Cause, from the code.** The protection of the last filling's block holds a `Range` guard. The page read needs the exclusive lease, and
waits with its page locked. The next filling waits for that page.

**Fix, not tried.** End the protection as soon as a page read of the file is held.

**Test.** `client/test_copy_waits_for_own_page_read.py`, as an expected failure.
