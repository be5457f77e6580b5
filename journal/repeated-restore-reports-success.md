# A repeated restore succeeded without restoring

An independent model tester renamed a restored file, and ran `restore namespace` again. It succeeded and changed nothing,
because every part of the last backup counted as a repetition.

The leader now refuses the first part once a session has opened, or `release-data` has run, since that restore. The command
still prints the stored list, because the run that finished may have been interrupted before it did so.

`tests/regressions/restore/test_repeated_restore_reports_success.py` shows it.
