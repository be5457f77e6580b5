# One user's deep directory made backups unrestorable, and broke the status page

**Found by** a model tester.

**Symptom.** With a file below 262,400 directories, `restore namespace` failed with "no leader of the metadata service answered". With 100 commits
below 3,000 directories, the status page did so too. No log had a line.

**Cause.** Replies had whole paths, and exceeded the 64 MiB of a message. The command took the failure for that of a follower, and repeated the request.

**Fix.** A path is built from its end, and `/[directory ID]` replaces what exceeds its limit, so it stays unique and takes bounded time.
A limit on the depth would not have helped the stored namespaces. Two other replies could grow too long: a part of a backup now ends before
the record that exceeds its target, and the list of clients has at most 32 MiB of job statistics. The sender logs an oversized reply, and a
command prints that error.

**Tests.** `paths_in_replies_are_bounded_and_distinct_at_any_depth`, `largest_inodes_fit_into_the_parts_of_a_backup`,
`reports_of_10_000_clients_with_the_longest_names_fit_into_a_message` and `operator_learns_that_the_reply_of_the_leader_is_too_large`.

**Cost.** None.
