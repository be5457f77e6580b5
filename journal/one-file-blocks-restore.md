# One file made every run of `restore namespace` fail

**Found by** an independent model tester.

**Symptom.** If a file with 65,000 links, or with a path of over 1 MiB, got a hole after the backup, the restore could not finish.

**Causes.** The service links a file into the quarantine directory before it removes a name. A page of the report has at most 1 MiB.

**Fix.** The command removes one name of a file at the link limit first, which needs no change of the replicated operation. The report
has only the start and the end of a path of over 512 KiB, and its inode ID.

**Tests.** The regression case `one_file_blocks_restore` for the path, and `only_a_file_at_the_link_limit_loses_a_name_before_its_quarantine`.
The tester's case with 65,000 real links passed once. It is not kept, because it took over 5 minutes on a busy machine.

**Cost.** The report omits the middle of such a path.
