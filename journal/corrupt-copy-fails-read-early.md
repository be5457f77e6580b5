# A corrupt copy turned a short outage into an immediate EIO

An independent model tester flipped one bit of one copy, and restarted the two other servers. A read failed after 0.1 s,
because the repair reported servers that were down or silent like corrupt ones.

The server now answers `DataUnreachable` unless every holder has answered, so the client waits for up to 60 s.

Test: `test_corrupt_copy_fails_read_early`. The read of a block that is corrupt everywhere takes those 60 s to fail while
one of its servers is down.
