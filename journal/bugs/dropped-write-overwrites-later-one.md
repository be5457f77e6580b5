# A dropped write replaced another client's later, saved write

**Found by** a model developer. [An earlier attempt](abandoned-calls.md#a-dropped-library-call-took-effect-after-another-clients-later-call) failed, and the behaviour was then documented as correct.

**Symptom.** A library write to a shared file waited behind a range lock, and its future was dropped. Another client wrote and saved the same
bytes. The first write then replaced them. A hole punch and a truncation could do the same.

**Cause.** Without a lease, only the primary orders a write, and it accepted a request however late. A committed truncation cut the writes that reached the servers before it did.

**Fix.** From feature version 5, each attempt of such a write or punch has a deadline on its primary's clock, and the drop blocks until the
acknowledgement or that deadline. This wait needs no task, so it cannot deadlock as the earlier attempt did. The write then makes one more
attempt with an expired deadline, and gets its deduplicated result or a refusal. Simply abandoning it would leave its effect unknown, and the size uncommitted.

A truncation must finish once it is committed, so it cannot expire. It now demands the exclusive lease, for which later writes wait.

A mount's calls are unchanged: it answers a killed caller only when the call is settled.

**Tests.** `cancelled_shared_write_keeps_a_later_write_of_another_client`, which was an expected failure before `7f6d7294` removed it,
and the scenario `dropped_calls_before_later_writes`. A test of real clients that dropped truncations at 40 different times passed without the fix
too, and was removed: the leader's fence must also be late.

**Cost.** It affects only unbuffered writes of the library, and was not measured.

- The first write to each primary takes one more round trip for its time, and so does one after about 50 s.
- A write that waits longer than its deadline is sent again. The timeout starts at 0.5 s, doubles for that server, and falls by 1/64 with each acknowledgement.
- A drop blocks for up to that timeout.

## The same client's `get_attributes` preceded a dropped write

A model tester got the size 100 after a dropped write, and 200 a moment later. The calls of `Client` waited only for dropped changes of names and
attributes. `get_attributes`, `lookup` and `resolve_path` now ask again if their result is a file with a dropped change, once that is settled. Waiting for the dropped
changes of all files would let one unavailable server block every call. The test is `attributes_include_a_cancelled_append`.
