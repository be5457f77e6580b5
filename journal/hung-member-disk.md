# A member with a hung disk stayed `current`

An independent model tester made the disk of a service leader hang. The followers committed without it, and the health stayed
`ok`. A follower with a hung disk answered heartbeats, and was not reported either.

A member now reports a write to its log that has lasted 5 s. `member list` shows `disk hangs`, and the health is `degraded`.
The missing entries count from the longest log instead of the leader's. A member reports nothing while it has nothing to write.

Test: `test_hung_member_disk_is_not_reported`. It costs one reading of the clock per write.
