# Opens that waited for a paused mount blocked all other opens

**Found by** an independent model tester; it remained after [exhausted-slots.md](exhausted-slots.md).

**Symptom.** While opens of 520 files waited for a paused mount, the open of an unrelated file waited too.

**Cause.** A waiting open keeps its slot, which has the result for its repetition, and opens had 512 slots.

**Fix.** From feature version 3, a session has 8,192 slots. A mutation of any kind that has been in flight for 0.5 s exchanges its
kind's permit for one of 7,168 others. That limit remains, because a server stops reading a connection at 16,384 unanswered requests.

**Test.** The regression case `blocked_opens`. The library test `open_returns_beside_8000_waiting_opens` is an expected failure.

**Cost.** One timer for each mutation, and up to 8 times as many slot rows for a session whose requests have waited. Not measured.
