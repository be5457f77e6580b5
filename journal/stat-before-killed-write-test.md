# A test's process could block before the call under test

- **Found by:** a developer, after a change that made the test wait until its paused servers had stopped.
- **Symptom:** `write_to_a_shared_file_does_not_take_effect_after_the_end_of_its_process` timed out after 120 s.
- **Cause:** a defect of the test. Its process called `stat` every 0.1 s until it was told to write. A `stat` of a shared file waits for
  the storage servers, so one that began after their pause kept the process from its write.
- **Fix:** the process makes no call while it waits. The assertions are unchanged. Tests that need a stopped node use `pause_node`,
  which waits for all its threads: they keep running until one of them has handled `SIGSTOP`.
- **Cost:** none in the product.
