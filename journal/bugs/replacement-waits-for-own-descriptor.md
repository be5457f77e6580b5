# `mount --replace` deadlocked if it inherited a file of the mount

**Found by** a model tester.

**Symptom.** With `2>/scratch/upgrade.log`, or under `flock /scratch/lock`, the former process exited and no call was answered any more.

**Cause.** The watchdog's thread closes its copies of all descriptors before the readers start. Each close of the mount's own file waited for a
`FUSE_FLUSH` that nothing read. Starting the readers first would not suffice: a log line could still wait for the pause that its writer must end.

**Fix.** Before it introduces itself, the successor closes each inherited descriptor of the mount. The background process gets its standard
error through a pipe. A standard descriptor, the executable or a library in the mount is refused.

**Test.** `replacement/test_inherited_descriptors.py`.

**Cost.** None.
