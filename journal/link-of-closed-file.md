# `link` returned `ENOENT` for an existing file that was not open

**Found by** an independent model tester.

**Symptom.** Three threads of one mount linked one file and removed their links. About 4% of the `link` calls failed.

**Cause.** The kernel decrements its link count at the reply to a removal, also if it has already adopted the lower count. The mount
ordered such replies only for open files.

**Fix.** It also orders a closed file's reply whose count is below the highest one that the kernel has received. For a file that has had
several links, `GETATTR` no longer takes the shortcuts through the lookup's result or a lease. Ordering only the replies with a
count of 1 left 1% of the calls failing. The mount cannot see when a caller outside its PID namespace has applied a reply, so the race is
only narrower for such callers.

**Test.** The regression case `link_of_closed_file_returns_enoent`. Its uninspected form is an expected failure.

**Cost.** One more query for each `stat` or `open` of a file with several links. Not measured.
