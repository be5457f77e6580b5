# A shared reply gave the kernel an old mode

**Found by:** a model tester, who checked the [shared replies](../design/shared-opens.md). No release had this bug.

**Symptom:** While ranks opened a file that had writers, another user's `open` or `access` used the mode from before a `chmod` that had returned: 26 to 43 times in 40 s.

**Cause:** I had checked only that a reply is current for the call that gets it. But the kernel keeps one mode for all callers, and takes the reply to its latest request for the newest.

**Fix:** A reply is used again only if the mount has sent no change of any permissions since its query began, and it has the permissions of the inode's last reply.

**Failed attempt:** That alone failed in 1 of 20 runs. A repeated reply also makes the kernel discard a concurrent one with the new mode, and the mount corrects that only until
one adoption of the inode's mode has failed. From then on, no reply for that inode is repeated. 40 runs then passed.

**Test:** `test_permission_checks_use_the_mode_of_the_last_chmod`, which failed in 1 of 4 runs without the fix. It uses a new file for each `chmod`.

**Cost:** A change of any file's mode makes the waiting opens of that mount send one more query.
