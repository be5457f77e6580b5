# The file of a killed create appeared after its process had exited

**Found by** the model developer of [abandoned-calls.md](abandoned-calls.md); it was a known issue.

**Symptom.** Another mount missed the file after the creator's exit, and found it up to 0.5 s later.

**Cause.** A deferred create started its commit with the reply to `CREATE`. A process that was killed before the following `GETATTR`
had no request outstanding, so the kernel let it exit.

**Fix.** The commit starts within that `GETATTR`, whose reply waits until the call is settled. If the kernel releases the file
instead, the create is never sent.

**Test.** The regression case `killed_create`.

**Cost.** A deferred commit starts one FUSE round trip later. Not measured.
