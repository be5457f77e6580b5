# After `SIGTERM` of a mount, a partial checkpoint was committed

**Found by** a model tester.

**Symptom.** A node shut down while a rank wrote, and its write got `EIO`. `checkpoint commit --keep-last 1` accepted the partial file, and removed the complete checkpoint.

**Cause.** Only an eviction marked the files that were open for writing. Once `SIGTERM` saved all writes, the session ended without one.

**Fix.** At `SIGTERM`, the close of the client first reports a lost write for each such file. If the service does not answer, the session times out, and the eviction marks them.

**Failed attempt.** Recording the loss for the next ordinary commit kept the mount from ending, because that commit needs the lock of a call that can wait for a paused mount.

**Tests.** `test_checkpoint_lacks_no_write_that_sigterm_has_interrupted`.

**Cost.** One commit for each such file.
