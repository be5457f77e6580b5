# `Client::close` succeeded after the loss of writes

**Found by** an independent model tester.

**Symptom.** After 200 MiB were written to a pool of 128 MiB, `Client::close` returned `Ok`, and the file had 8 to 44 MiB.

**Cause.** It reported only the losses during the call, and ignored the files of a session that had been replaced.

**Fix.** Each handle records the inode's error count at its open. `close` fails if a handle for writing, of the current or an
evicted session, has lost a write since.

**Tests.** `losses::close_of_the_client_reports_the_lost_write_of_an_open_file` and
`sessions::close_reports_the_lost_writes_of_a_replaced_session`.

**Cost.** None.
