# After `SIGTERM` of a mount, a partial checkpoint was committed

**Found by** a model tester.

**Symptom.** A node shut down while a rank wrote, and its write got `EIO`. `checkpoint commit --keep-last 1` accepted the partial file, and removed the complete checkpoint.

**Cause.** Only an eviction marked the files that were open for writing. Once `SIGTERM` saved all writes, the session ended without one.

**Fix.** From `SIGTERM` on, each such file reports a lost write, at its release or at the close of the client. After `umount -f`, so does one whose last call was no `close`. If the service does not answer, the session times out, and the eviction marks them.

**Failed attempts.** One list of the files at the signal missed later opens, programs that died of `SIGBUS` before the close of the client, and `umount -f`.
Recording the loss for the next ordinary commit kept the mount from ending, because that commit needs the lock of a call that can wait for a paused mount.

**Tests.** `client/test_interrupted_writers.py`.

**Cost.** One commit for each such file.

**Open.** After `umount -f`, a file passes as closed if a duplicate of its descriptor was closed after its last write, as by a child process. An ordinary unmount
can drop a closed file's release, so an unreleased file proves nothing. `test_forced_unmount_interrupts_all_writers` has that case as an expected failure.
