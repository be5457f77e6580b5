# A hole punch missed bytes that were appended before it took effect

**Found by** the simulator, in 6 of 120 seeds of `appends_beside_size_changes`.

**Symptom.** A read returned two records. After a concurrent punch of both, the first was zeros and the second was intact.

**Cause.** The client limited the hole to the size that it had queried before the request.

**Fix.** Without the exclusive lease, it limits the hole to the end of the last stripe. Later stripes have separate requests anyway.

**Test.** That scenario.

**Cost.** None is known.
