# A repeated `Client::close` returned `Ok` after a lost write

**Found by** a model tester.

**Symptom.** The first call timed out, and its save got `ENOSPC`. The second one succeeded, and the file was empty.

**Cause.** The first call took the session, and its result went to the dropped future. Each later call found no session.

**Fix.** The client keeps the error, and returns it from every later `close`.

**Test.** `close_of_the_client_reports_the_lost_write_of_an_open_file`.

**Cost.** None.
