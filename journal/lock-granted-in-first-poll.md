# A test assumed that a lock request outlasts its first poll

- **Found by:** a developer who ran the library's tests with random pauses of their process: 1 of 15 runs.
- **Symptom:** `cancelled_request_leaves_no_lock` failed at `is_pending()`.
- **Cause:** a defect of the test. The request runs in a task on another thread, which can get the grant while the caller is preempted.
- **Fix:** the test unlocks and repeats until it has dropped a pending request. Its final assertion is unchanged.
- **Cost:** none in the product.
