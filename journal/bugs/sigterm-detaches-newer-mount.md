# `SIGTERM` of a detached mount removed the newer mount at its path

**Found by** a model tester.

**Symptom.** After `umount -l` and a new mount, the end of the former process detached the new one. Later files went to the local directory.

**Cause.** The process unmounted by path, and checked only that its own connection was alive.

**Fix.** It unmounts only if the path has its own device number, which no other file system can have while the connection lives.

**What remains.** The check and the unmount are two calls. Unmounting through `/proc/self/fd` was not chosen, because a mount can run with
the `/proc` of another PID namespace, and `fusermount3` takes only a path.

**Test.** `client/test_end_of_mount.py`.

**Cost.** None.
