# The replay of small changes of large rows ended a metadata member

An independent model tester changed an 8-byte attribute of files with 260 KB of attributes 12,880 times. At every start,
the member then grew to 6.2 GB and exited, because one journal record exceeded redb's limit of 3 GiB.

Each change added the whole row to the record, and the replay of a log was one record. Pending changes now keep only the
last value of each row once they exceed 1 MiB, and are stored as records of 16 MiB. No format changes, so an affected log
replays. The same case needed 237 MiB at its start (one run).

Tests: `test_replay_exceeds_record_limit`, and those in `rows/pending_changes.rs`. Large transactions copy their
changes about once more; that is not measured.
