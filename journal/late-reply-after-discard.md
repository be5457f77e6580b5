# An append replaced a saved write after `discard-lost-data`

The developers had predicted it. A proxy that holds a reply now reproduces it. A writer answered the command's query for its
end offset, and only then received a lost server's reply that its append was saved. Another mount had meanwhile appended at
the same offset, and both `fsync` calls succeeded.

The query is now a notification of its own, after which the client accepts no acknowledgement of an earlier attempt. It repeats
the write in the group's new configuration. This needs feature version 3, and costs a read lock for each write request.

| Rejected | Why |
|---|---|
| Report the end offsets of unacknowledged writes too | The size would include writes that have not taken effect |
| Discard the replies at every size query | Frequent queries would starve the writes |

`tests/regressions/restore/test_late_reply_after_discard.py` shows it.
