# The first uninspected write through an inherited descriptor got `EINTR`

**Found by** an independent model tester, as a regression of [the check of a first append](first-append-overwrites-saved-record.md).

**Symptom.** A launcher opened a file, and passed it to a process outside the mount's PID namespace. Its write at offset 0 failed, after another mount had added data.

**Cause.** The launcher could be inspected, so its open started no watch of the size. The offset 0 therefore remained that of a possible append.

**Fix.** Once any process outside its PID namespace has looked up a name or read attributes, the mount watches the size from every open for writing.

**Test.** `inherited_descriptor_writes_header`, with saved and with unsaved data.

**Cost.** On such a mount, the files of inspected callers have [the cost of a watch](rwf-append-at-stale-size.md) too.

**Still open.** The error remains for a descriptor from before that first call (`descriptor_from_before_the_first_uninspected_call`, an expected failure), and
for a process that the mount may not trace. Watching every file on every mount would end it, at a round trip for each extending write to a shared file.
