# Uninspected renames onto an existing name succeeded twice

**Found by** the model developer of [uninspected-renames.md](uninspected-renames.md); it was a known issue.

**Symptom.** Three workers outside their mounts' PID namespaces created a target, and renamed one source onto it. More than one call
succeeded for 134 of 500 files.

**Cause.** After a refused lookup of a cached name, the kernel repeats the lookup, and otherwise the call. The mount must refuse the first
repetition and accept the second, and guessed which one it had. Each refusal also ended the checks of all other renames.

**Fix.** A rename holds its directories' locks throughout. When a lookup finds an inode under a second name, the mount looks up a missing
name in that directory itself. If that gets the lock, no rename is running, and the lookup succeeds. While it is blocked, the lookup
gets `ESTALE`. A request that holds the lock is the same proof.

With only the probe, 2 of 25,200 calls on moved names in busy directories returned `ESTALE`, probably because the repetition took the
lock first. A name that the kernel has never received is therefore refused only once.

**What remains.**

- Such a call can get `ESTALE` if its repetition meets a second race. With two mounts that renamed one file back and forth, that
  was 25 to 34 of about 2,200 calls, against 23 to 25 of about 3,100 before. The successes of the two directions now balance.
- A file with several links that is renamed back within one such call [counts as linked twice](probes-refuse-other-calls.md).
- The probe opens the directory by its handle, which needs root with `CAP_DAC_READ_SEARCH`. Other mounts keep the earlier check.

**Tests.** `test_rename_succeeds_twice.py`, whose case without that capability is an expected failure, and
`uninspected_calls_on_moved_names`.

**Cost.** One probe for each uninspected lookup of a second name within 10 s. The renames above were about 30% slower, on a busy machine.
